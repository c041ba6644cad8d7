package io.tidemark.index.keyword.condition;

import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.scan.BlockFilter;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Converts bitmaps of a block's rows to bitmaps of their ranks. */
final class RankSets {
    /** Testing one row against a filter costs about as much as this many rows of the filter's bitmap. */
    private static final int BITMAP_ROWS_PER_TEST = 64;

    private RankSets() {}

    /** Returns the ranks of those of {@code rows} that pass {@code filter}. */
    static FixedBitSet findRanks(Block block, FixedBitSet rows, @Nullable BlockFilter filter) {
        int rowCount = rows.cardinality();
        FixedBitSet ranks;
        if (rowCount <= rows.length() / 2) {
            ranks = convertRows(block, rows);
        } else {
            FixedBitSet otherRows = rows.clone();
            otherRows.flip(0, rows.length());
            ranks = convertRows(block, otherRows);
            ranks.flip(0, rows.length());
        }
        if (filter != null && rowCount > 0) {
            if (block.hasSourceRowsInIdOrder() && rowCount > rows.length() / BITMAP_ROWS_PER_TEST) {
                ranks.and(filter.getMatches().getBits());
            } else {
                retainMatches(block, ranks.getBits(), filter.getMatches());
            }
        }
        return ranks;
    }

    private static FixedBitSet convertRows(Block block, FixedBitSet rows) {
        FixedBitSet ranks = new FixedBitSet(rows.length());
        long[] words = rows.getBits();
        for (int index = 0; index < words.length; index++) {
            for (long bits = words[index]; bits != 0; bits &= bits - 1) {
                ranks.set(block.toRank(Long.SIZE * index + Long.numberOfTrailingZeros(bits)));
            }
        }
        return ranks;
    }

    private static void retainMatches(Block block, long[] rankWords, RowMatches matches) {
        for (int index = 0; index < rankWords.length; index++) {
            for (long bits = rankWords[index]; bits != 0; bits &= bits - 1) {
                if (!matches.test(block.getSourceRowAtRank(Long.SIZE * index + Long.numberOfTrailingZeros(bits)))) {
                    rankWords[index] ^= Long.lowestOneBit(bits);
                }
            }
        }
    }
}
