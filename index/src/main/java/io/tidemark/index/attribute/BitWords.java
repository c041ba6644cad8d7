package io.tidemark.index.attribute;

/** Moves words between bitmaps whose bit 0 stands for different rows. */
final class BitWords {
    private BitWords() {}

    /** Returns the bits of word {@code wordIndex} that are in [startBit, endBit), which must overlap or be within it. */
    static long computeRangeMask(int wordIndex, int startBit, int endBit) {
        int firstBit = Long.SIZE * wordIndex;
        return (-1L << Math.max(0, startBit - firstBit)) & (-1L >>> Math.max(0, firstBit + Long.SIZE - endBit));
    }

    /** ORs {@code source[0, count)} into {@code words} at {@code firstBit}, which can be negative. No set bit may fall outside. */
    static void orWords(long[] words, int firstBit, long[] source, int count) {
        int first = firstBit >> 6;
        int shift = firstBit & (Long.SIZE - 1);
        for (int i = Math.max(0, -first); i < count; i++) {
            words[first + i] |= source[i] << shift;
        }
        for (int i = 0, end = shift == 0 ? 0 : Math.min(count, words.length - 1 - first); i < end; i++) {
            words[first + 1 + i] |= source[i] >>> (Long.SIZE - shift);
        }
    }
}
