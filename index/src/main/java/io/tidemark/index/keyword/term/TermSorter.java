package io.tidemark.index.keyword.term;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Sorts a table's terms by their unsigned bytes. It sorts longs that hold 5 bytes of a term and its ordinal,
 * and then each group of ties by its next 5 bytes. A token has no zero byte, so padding sorts as the end of
 * a term does.
 */
public final class TermSorter {
    private static final int KEY_BYTES = 5;
    private static final long ORDINAL_MASK = -1L >>> (Byte.SIZE * KEY_BYTES);

    /** Without AVX-512, the JDK's comparison sort mispredicts several branches for each key. */
    private static final int MIN_RADIX_SORT_SIZE = 96;

    private static final int RADIX = 1 << Byte.SIZE;

    /** The terms of keys [start, end) share their first {@code position} bytes. */
    private record Group(int start, int end, int position) {}

    private TermSorter() {}

    public static int[] sortOrdinals(TermTable table) {
        long[] keys = new long[table.getTermCount()];
        for (int ordinal = 0; ordinal < keys.length; ordinal++) {
            keys[ordinal] = ordinal;
        }
        ArrayDeque<Group> groups = new ArrayDeque<>();
        groups.push(new Group(0, keys.length, 0));
        while (!groups.isEmpty()) {
            Group group = groups.pop();
            readKeys(table, group, keys);
            sortKeys(keys, group.start(), group.end());
            pushTies(keys, group, groups);
        }
        int[] ordinals = new int[keys.length];
        for (int i = 0; i < keys.length; i++) {
            ordinals[i] = (int) (keys[i] & ORDINAL_MASK);
        }
        return ordinals;
    }

    private static void sortKeys(long[] keys, int start, int end) {
        if (end - start < MIN_RADIX_SORT_SIZE) {
            Arrays.sort(keys, start, end);
            return;
        }
        long[] source = Arrays.copyOfRange(keys, start, end);
        long[] target = new long[source.length];
        int[] nextIndexes = new int[RADIX];
        for (int shift = Long.SIZE - Byte.SIZE * KEY_BYTES; shift < Long.SIZE; shift += Byte.SIZE) {
            sortByDigit(source, shift, nextIndexes, target);
            long[] sorted = target;
            target = source;
            source = sorted;
        }
        System.arraycopy(source, 0, keys, start, source.length);
    }

    private static void sortByDigit(long[] source, int shift, int[] nextIndexes, long[] target) {
        Arrays.fill(nextIndexes, 0);
        for (long key : source) {
            nextIndexes[getDigit(key, shift)]++;
        }
        for (int digit = 0, index = 0; digit < RADIX; digit++) {
            int count = nextIndexes[digit];
            nextIndexes[digit] = index;
            index += count;
        }
        for (long key : source) {
            target[nextIndexes[getDigit(key, shift)]++] = key;
        }
    }

    private static int getDigit(long key, int shift) {
        return (int) ((key ^ Long.MIN_VALUE) >>> shift) & (RADIX - 1);
    }

    private static void readKeys(TermTable table, Group group, long[] keys) {
        int word = group.position() / Long.BYTES;
        int shift = Byte.SIZE * (group.position() % Long.BYTES);
        for (int i = group.start(); i < group.end(); i++) {
            int ordinal = (int) (keys[i] & ORDINAL_MASK);
            long bytes = readWord(table, ordinal, word) >>> shift;
            if (shift + Byte.SIZE * KEY_BYTES > Long.SIZE) {
                bytes |= readWord(table, ordinal, word + 1) << -shift;
            }
            keys[i] = ((Long.reverseBytes(bytes) ^ Long.MIN_VALUE) & ~ORDINAL_MASK) | ordinal;
        }
    }

    private static long readWord(TermTable table, int ordinal, int word) {
        return word < TermBatch.countWords(table.getByteCount(ordinal)) ? table.getWord(ordinal, word) : 0;
    }

    private static void pushTies(long[] keys, Group group, ArrayDeque<Group> groups) {
        for (int start = group.start(), end = start + 1; start < group.end(); start = end++) {
            while (end < group.end() && ((keys[end] ^ keys[start]) & ~ORDINAL_MASK) == 0) {
                end++;
            }
            if (end - start > 1) {
                groups.push(new Group(start, end, group.position() + KEY_BYTES));
            }
        }
    }
}
