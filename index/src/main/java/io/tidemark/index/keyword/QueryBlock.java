package io.tidemark.index.keyword;

import io.tidemark.text.Bm25Formula;
import org.apache.lucene.util.FixedBitSet;

/**
 * One block that a query searches.
 *
 * @param matchingShare the estimated share of rows that are selected
 */
record QueryBlock(BlockTerms terms, RowSelection selection, double matchingShare) {
    /** Returns an estimate of how many of {@code rowCount} rows are selected. */
    double estimateRows(int rowCount) {
        return rowCount * matchingShare;
    }

    /** Returns an upper bound, because the row may be unverified. */
    double getPrefixScore(int row) {
        FixedBitSet prefixRows = selection.getPrefixRows();
        return prefixRows != null && prefixRows.get(row) ? Bm25Formula.PREFIX_SCORE : 0;
    }
}
