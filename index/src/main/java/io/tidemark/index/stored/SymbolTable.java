package io.tidemark.index.stored;

import java.security.SecureRandom;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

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
    private int maxSize = MAX_SIZE;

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
    private int findSymbol(long low, long high) {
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

    /** Sets {@code indexes[i]} to the index of symbol {@code i}, or to {@code ~i} if it is new and the table is full. */
    void addSymbols(long[] lowWords, long[] highWords, int count, int[] indexes) {
        // The first two loops have no branch, so their cache misses overlap. They find a symbol in its first slot.
        int mask = slots.length - 1;
        for (int i = 0; i < count; i++) {
            indexes[i] = slots[(int) (computeHash(lowWords[i], highWords[i]) >>> Integer.SIZE) & mask];
        }
        for (int i = 0; i < count; i++) {
            int index = (indexes[i] & MAX_SIZE) - 1;
            int entry = index & ~(index >> 31);
            long difference = (getLowWord(entry) ^ lowWords[i]) | (getHighWord(entry) ^ highWords[i]);
            indexes[i] = index | (int) ((difference | -difference) >> 63);
        }
        for (int i = 0; i < count; i++) {
            if (indexes[i] < 0) {
                int index = findSymbol(lowWords[i], highWords[i]);
                indexes[i] = index >= 0 ? index : size == maxSize ? ~i : appendSymbol(lowWords[i], highWords[i]);
            }
        }
    }

    /** Makes the table full at its current size. */
    void freezeSymbols() {
        maxSize = size;
    }

    /** Requires a new symbol, and returns its index. */
    int appendSymbol(long low, long high) {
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
