package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.index.filter.RowSet;
import io.tidemark.index.io.Columns;
import io.tidemark.text.Bm25Formula;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one block that match a query with conditions. The index has no positions, so a row that has all tokens of
 * a phrase is <i>unverified</i> until {@link #verifyRow} reads its text. Not thread-safe.
 */
final class BlockMatches {
    final BlockTerms terms;
    /** The visible rows that pass the filter and, unless they are unverified, the conditions. */
    final FixedBitSet rows;
    /** The rows that have a query term, whether they match or not. */
    final FixedBitSet termRows;
    /** The rows for which the prefix clause holds, whether they match or not. */
    final FixedBitSet prefixRows;

    private final FixedBitSet unverifiedRows;
    private final IntPredicate sourceRowVerifier;

    BlockMatches(
            BlockTerms terms,
            FixedBitSet rows,
            FixedBitSet termRows,
            FixedBitSet prefixRows,
            FixedBitSet unverifiedRows,
            IntPredicate sourceRowVerifier) {
        this.terms = terms;
        this.rows = rows;
        this.termRows = termRows;
        this.prefixRows = prefixRows;
        this.unverifiedRows = unverifiedRows;
        this.sourceRowVerifier = sourceRowVerifier;
    }

    boolean hasUnverifiedRows() {
        return !unverifiedRows.scanIsEmpty();
    }

    /** Returns true if the row matches. Otherwise it is removed from {@link #rows}. */
    boolean verifyRow(int row) {
        if (unverifiedRows.getAndClear(row) && !sourceRowVerifier.test(terms.block.toSourceRow(row))) {
            rows.clear(row);
        }
        return rows.get(row);
    }

    void verifyAllRows() {
        RowSet.visitBits(unverifiedRows, row -> {
            verifyRow(row);
            return true;
        });
    }

    double getPrefixScore(int row) {
        return prefixRows.get(row) ? Bm25Formula.PREFIX_SCORE : 0;
    }

    RowSet toRowSet() {
        return new RowSet(terms.block.rows, rows, terms.block::toSourceRow);
    }

    /**
     * Visits the {@code candidates} that can follow {@code afterId}. Once {@code visitor} returns false, it skips those
     * that are known to have a higher id.
     */
    void visitById(FixedBitSet candidates, @Nullable ByteString afterId, IntPredicate visitor) {
        Block block = terms.block;
        boolean isInIdOrder = block instanceof SegmentBlock;
        IntPredicate isAfter = row -> afterId == null || block.rows.compareId(block.toSourceRow(row), afterId) > 0;
        if (isInIdOrder && afterId != null) {
            candidates.clear(0, Columns.findFirst(0, terms.rowCount, isAfter));
        }
        RowSet.visitBits(candidates, row -> !isAfter.test(row) || visitor.test(row) || !isInIdOrder);
    }
}
