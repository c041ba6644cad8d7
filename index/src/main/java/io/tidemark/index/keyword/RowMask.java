package io.tidemark.index.keyword;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One bit for each row of a block, within a larger bitmap.
 *
 * @param words null if every row is set
 */
@SuppressWarnings("ArrayRecordComponent")
record RowMask(long @Nullable [] words, int firstBit, int rowCount) {
    private static final long[] EMPTY_WORDS = new long[Block.MAX_ROW_COUNT / Long.SIZE + 2];
    private static final int ROWS_PER_CACHE_LINE = 512;

    /** Retains the candidates in [start, end) whose row is set, and returns their new end. */
    int retainCandidates(int[] candidates, int start, int end) {
        long[] bits = words;
        if (bits == null) {
            return end;
        }
        prefetchWords(bits, end - start);
        int newEnd = start;
        for (int i = start; i < end; i++) {
            int candidate = candidates[i];
            int bit = firstBit + ImpactKernels.getRow(candidate);
            candidates[newEnd] = candidate;
            newEnd += (int) (bits[bit >>> 6] >>> bit) & 1;
        }
        return newEnd;
    }

    /** The same as {@link #retainCandidates}, but faster if few rows are set. */
    int retainFewCandidates(int[] candidates, int start, int end) {
        long[] bits = words;
        if (bits == null) {
            return end;
        }
        prefetchWords(bits, end - start);
        int newEnd = start;
        for (int i = start; i < end; i++) {
            int bit = firstBit + ImpactKernels.getRow(candidates[i]);
            if (((bits[bit >>> 6] >>> bit) & 1) != 0) {
                candidates[newEnd++] = candidates[i];
            }
        }
        return newEnd;
    }

    /** Loading the block's words in order is faster than missing most of their cache lines at random. */
    private void prefetchWords(long[] bits, int testCount) {
        if (testCount * ROWS_PER_CACHE_LINE > rowCount) {
            long sum = 0;
            for (int word = firstBit >>> 6; word < (firstBit + rowCount) >>> 6; word += Long.BYTES) {
                sum += bits[word];
            }
            ScanBuffers.getForThread().prefetchResult = sum;
        }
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

    /** Returns true if all words that overlap the block are 0. */
    boolean hasOnlyEmptyWords() {
        int start = firstBit >>> 6;
        int end = Math.ceilDiv(firstBit + rowCount, Long.SIZE);
        return words != null && Arrays.equals(words, start, end, EMPTY_WORDS, 0, end - start);
    }

    /** Counts the set rows in one of every {@code stride} words, and returns their share. */
    double sampleShare(int stride) {
        int setCount = 0;
        int sampledCount = 0;
        for (int startRow = 0; startRow < rowCount; startRow += stride * Long.SIZE) {
            setCount += Long.bitCount(getWord(startRow));
            sampledCount += Math.min(Long.SIZE, rowCount - startRow);
        }
        return (double) setCount / sampledCount;
    }
}
