package io.tidemark.index.keyword;

import org.jspecify.annotations.Nullable;

/**
 * One bit for each row of a block, within a larger bitmap.
 *
 * @param words null if every row is set
 */
@SuppressWarnings("ArrayRecordComponent")
record RowMask(long @Nullable [] words, int firstBit, int rowCount) {
    /** Retains those of {@code count} candidates whose row is set, and returns their number. */
    int retainCandidates(int[] candidates, int count) {
        if (words == null) {
            return count;
        }
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int bit = firstBit + (candidates[i] >>> ImpactKernels.SUM_BITS);
            candidates[retainedCount] = candidates[i];
            retainedCount += (int) (words[bit >>> 6] >>> bit) & 1;
        }
        return retainedCount;
    }

    /** Returns the bits of 64 rows from {@code startRow}, a multiple of 64. Those beyond the block are 0. */
    long getWord(int startRow) {
        long word = startRow + Long.SIZE <= rowCount ? -1L : -1L >>> -rowCount;
        if (words != null) {
            int index = (firstBit + startRow) >>> 6;
            long nextWord = index + 1 < words.length ? words[index + 1] : 0;
            word &= (words[index] >>> firstBit) | (nextWord << 1 << ~firstBit);
        }
        return word;
    }
}
