package io.tidemark.index.keyword.scan;

import com.google.common.primitives.Ints;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds the rows that tie with a given one, by intersecting bitmaps. Thousands of copies of one text pass every bound, and
 * looking up each copy in each term would cost far more.
 */
final class TiedRows {
    private TiedRows() {}

    /** Returns the end of the rows of a sorted range that are as long as {@code row}. */
    static int findLengthEnd(Block block, LengthRange range, int row) {
        int length = block.getLength(row);
        return Columns.findFirst(row, range.getEndRow(), later -> block.getLength(later) > length);
    }

    /**
     * Returns a bitmap, from the range's first row, of rows in (row, endRow) that have the same frequencies of the query's
     * terms as {@code row}.
     */
    static long[] findLaterRows(BlockTerms terms, LengthRange range, int row, int endRow) {
        FixedBitSet tiedRows = new FixedBitSet(range.rowCount());
        int[] frequencies = terms.findFrequencies(row);
        if (row + 1 < endRow && Ints.max(frequencies) < Postings.SATURATED_FREQUENCY) {
            tiedRows.set(row + 1 - range.startRow(), endRow - range.startRow());
            long[] scratch = new long[range.getWordCount()];
            for (int term = 0; term < frequencies.length; term++) {
                Postings postings = terms.postings()[term];
                if (postings != null && postings.getMaxFrequency(range) > 0) {
                    postings.retainFrequency(range, frequencies[term], tiedRows.getBits(), scratch);
                }
            }
        }
        return tiedRows.getBits();
    }
}
