package io.tidemark.index.stored;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import java.security.SecureRandom;

/**
 * Numbers distinct symbols in insertion order. A symbol is two little-endian words: its bytes, zeros, and its length in the
 * last byte. Not thread-safe.
 */
final class SymbolTable {
    static final int MAX_SYMBOL_BYTES = 15;
    static final int ENTRY_BYTES = 16;
    static final int LENGTH_SHIFT = 56;
    static final int MAX_SIZE = (1 << 19) - 1;

    // Random, so that no client can choose colliding words. No result depends on them.
    private static final long LOW_SEED = new SecureRandom().nextLong();
    private static final long HIGH_SEED = new SecureRandom().nextLong() | Long.MIN_VALUE;

    private long[] words;

    /** Hash bits above the symbol's index plus one, or zero. At most half are used. */
    private int[] slots;

    private int size;

    SymbolTable(int expectedSize) {
        words = new long[2 * BitUtil.nextHighestPowerOfTwo(Math.max(1, expectedSize))];
        slots = new int[words.length];
    }

    int size() {
        return size;
    }

    long getLowWord(int index) {
        return words[2 * index];
    }

    long getHighWord(int index) {
        return words[2 * index + 1];
    }

    static int getLength(long highWord) {
        return (int) (highWord >>> LENGTH_SHIFT);
    }

    /** Returns the symbol's index, or the complement of the empty slot where it belongs. */
    int findSymbol(long low, long high) {
        long hash = computeHash(low, high);
        int mask = slots.length - 1;
        for (int slot = (int) (hash >>> Integer.SIZE) & mask; ; slot = (slot + 1) & mask) {
            int entry = slots[slot];
            int index = (entry & MAX_SIZE) - 1;
            if (entry == 0) {
                return ~slot;
            }
            if (((entry ^ (int) hash) & ~MAX_SIZE) == 0 && getLowWord(index) == low && getHighWord(index) == high) {
                return index;
            }
        }
    }

    /** Returns the symbol's index, or a negative number if it is new and the table has {@link #MAX_SIZE} symbols. */
    int addSymbol(long low, long high) {
        int index = findSymbol(low, high);
        return index >= 0 || size == MAX_SIZE ? index : appendSymbol(low, high);
    }

    private int appendSymbol(long low, long high) {
        if (2 * size == words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
            slots = new int[words.length];
            for (int index = 0; index < size; index++) {
                fillSlot(index);
            }
        }
        words[2 * size] = low;
        words[2 * size + 1] = high;
        fillSlot(size);
        return size++;
    }

    private void fillSlot(int index) {
        long low = getLowWord(index);
        long high = getHighWord(index);
        slots[~findSymbol(low, high)] = ((int) computeHash(low, high) & ~MAX_SIZE) | (index + 1);
    }

    private static long computeHash(long low, long high) {
        long left = low ^ LOW_SEED;
        long right = high ^ HIGH_SEED;
        return Math.multiplyHigh(left, right) ^ (left * right);
    }
}
