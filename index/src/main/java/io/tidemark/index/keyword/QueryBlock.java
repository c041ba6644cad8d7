package io.tidemark.index.keyword;

import io.tidemark.text.Bm25Formula;
import org.apache.lucene.util.FixedBitSet;

/** One block that a query searches. */
record QueryBlock(BlockTerms terms, RowSelection selection) {
    /** Returns an estimate of how many of the block's first {@code rowCount} rows are selected. */
    double estimateRows(int rowCount) {
        return rowCount * selection.getMatchingShare();
    }

    double getPrefixScore(int row) {
        FixedBitSet prefixRows = selection.getPrefixRows();
        return prefixRows != null && prefixRows.get(row) ? Bm25Formula.PREFIX_SCORE : 0;
    }
}
