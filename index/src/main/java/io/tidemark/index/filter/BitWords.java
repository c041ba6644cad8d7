package io.tidemark.index.filter;

/** Moves words between bitmaps whose bit 0 stands for different rows. */
final class BitWords {
    private BitWords() {}

    /** Returns the bits of word {@code wordIndex} that are in [startBit, endBit), which must overlap or be within it. */
    static long computeRangeMask(int wordIndex, int startBit, int endBit) {
        int firstBit = Long.SIZE * wordIndex;
        return (-1L << Math.max(0, startBit - firstBit)) & (-1L >>> Math.max(0, firstBit + Long.SIZE - endBit));
    }

    /** ORs {@code word} into {@code words} at {@code firstBit}, which can be negative. Its set bits must land in the array. */
    static void orWord(long[] words, int firstBit, long word) {
        int index = firstBit >> 6;
        if (index >= 0) {
            words[index] |= word << firstBit;
        }
        if ((firstBit & (Long.SIZE - 1)) != 0 && index + 1 < words.length) {
            words[index + 1] |= word >>> -firstBit;
        }
    }
}
