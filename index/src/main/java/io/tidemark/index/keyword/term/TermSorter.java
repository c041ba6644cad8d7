package io.tidemark.index.keyword.term;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Sorts a table's terms by their unsigned bytes. It sorts longs that hold 5 bytes of a term and its ordinal, which the JDK
 * does with SIMD, and then each group of ties by its next 5 bytes. A token has no zero byte, so padding sorts as the end of
 * a term does.
 */
public final class TermSorter {
    private static final int KEY_BYTES = 5;
    private static final long ORDINAL_MASK = -1L >>> (Byte.SIZE * KEY_BYTES);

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
            Arrays.sort(keys, group.start(), group.end());
            pushTies(keys, group, groups);
        }
        int[] ordinals = new int[keys.length];
        for (int i = 0; i < keys.length; i++) {
            ordinals[i] = (int) (keys[i] & ORDINAL_MASK);
        }
        return ordinals;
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
