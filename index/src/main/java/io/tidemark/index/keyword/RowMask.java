package io.tidemark.index.keyword;

import org.jspecify.annotations.Nullable;

/**
 * One bit for each row of a block, within a larger bitmap.
 *
 * @param words null if every row is set
 */
@SuppressWarnings("ArrayRecordComponent")
record RowMask(long @Nullable [] words, int firstBit, int rowCount) {
    /** Returns 1 or 0. */
    int getBit(int row) {
        int bit = firstBit + row;
        return words == null ? 1 : (int) (words[bit >>> 6] >>> bit) & 1;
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
