package io.tidemark.index.filter;

import org.apache.lucene.util.BitUtil;

/**
 * A direct-mapped cache from the bytes of a short serialized attribute to the id of its only term. Most attributes
 * repeat, and a hit saves parsing, encoding and hashing. Not thread-safe.
 */
final class AttributeTermCache {
    static final int MAX_ATTRIBUTE_BYTES = 32;

    private static final int WORD_COUNT = MAX_ATTRIBUTE_BYTES / Long.BYTES;
    private static final int MAX_SLOT_COUNT = 4096;

    /** An attribute includes its length, so padding it with zeros is not ambiguous, and none is all zeros. */
    private final long[] words;

    private final int[] termIds;
    private final long[] key = new long[WORD_COUNT];
    private int slot;

    AttributeTermCache(int rowCount) {
        termIds = new int[Math.min(MAX_SLOT_COUNT, 4 * Integer.highestOneBit(rowCount))];
        words = new long[WORD_COUNT * termIds.length];
    }

    /** Returns the term id, or -1. {@code bytes} has {@link #MAX_ATTRIBUTE_BYTES} from {@code start}. */
    int findTermId(byte[] bytes, int start, int length) {
        long hash = 0;
        for (int index = 0; index < WORD_COUNT; index++) {
            // Two shifts, because one of 64 bits would have no effect.
            int halfShift = Byte.SIZE / 2 * Math.max(0, Math.min(Long.BYTES, length - Long.BYTES * index));
            key[index] =
                    (long) BitUtil.VH_LE_LONG.get(bytes, start + Long.BYTES * index) & ~(-1L << halfShift << halfShift);
            hash = (Long.rotateLeft(hash, 29) ^ key[index]) * 0x9E3779B97F4A7C15L;
        }
        slot = (int) (((hash >>> Integer.SIZE) * termIds.length) >>> Integer.SIZE);
        long difference = 0;
        for (int index = 0; index < WORD_COUNT; index++) {
            difference |= key[index] ^ words[WORD_COUNT * slot + index];
        }
        return difference == 0 ? termIds[slot] : -1;
    }

    /** Stores the result for the attribute of the last {@link #findTermId} call. */
    void putTermId(int termId) {
        System.arraycopy(key, 0, words, WORD_COUNT * slot, WORD_COUNT);
        termIds[slot] = termId;
    }
}
