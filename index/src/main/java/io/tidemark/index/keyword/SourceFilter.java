package io.tidemark.index.keyword;

import io.tidemark.api.proto.Filter;
import io.tidemark.index.spi.Rows;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One query's filter on one source. It tests single candidates until it proves selective, and only then asks for the
 * filter's bit set, which may take a pass over all rows to compute. Not thread-safe.
 */
final class SourceFilter {
    /** Testing one candidate costs about as much as computing the bits of this many rows. */
    private static final int ROWS_PER_TEST = 16;

    private final Rows.@Nullable RowFilter filter;
    private final Rows.RowRange range;
    private final double selectivity;
    private int rejectedCount;

    SourceFilter(Rows rows, long collectionId, @Nullable Filter condition) {
        range = rows.getRange(collectionId);
        filter = condition == null ? null : rows.compileFilter(collectionId, condition);
        selectivity = filter == null ? 1 : Math.min(1, filter.estimateRowCount() / Math.max(1.0, range.getRowCount()));
    }

    /** Returns an upper estimate of the share of rows that match. */
    double getSelectivity() {
        return selectivity;
    }

    boolean testRow(int sourceRow) {
        if (filter == null || filter.test(sourceRow)) {
            return true;
        }
        rejectedCount++;
        return false;
    }

    /** Sets one bit for each row of the block that may match, and clears the rest of the last word. */
    void fillRowMask(BlockTerms terms, long[] rowMask) {
        int wordCount = FixedBitSet.bits2words(terms.rowCount);
        boolean isSelective = selectivity * ROWS_PER_TEST < 1 || rejectedCount > range.getRowCount() / ROWS_PER_TEST;
        FixedBitSet bits = filter != null && isSelective ? filter.getBits() : null;
        if (bits == null) {
            Arrays.fill(rowMask, 0, wordCount, -1L);
            rowMask[wordCount - 1] >>>= -terms.rowCount;
        } else {
            Arrays.fill(rowMask, 0, wordCount, 0);
            int firstBit = terms.block.toSourceRow(0) - range.startRow();
            FixedBitSet.orRange(
                    bits, firstBit, new FixedBitSet(rowMask, rowMask.length * Long.SIZE), 0, terms.rowCount);
        }
    }
}
