package io.tidemark.index.keyword;

/** One block that a query searches. */
record QueryBlock(BlockTerms terms, SourceFilter filter) {
    /** Returns an estimate of how many of the block's first {@code rowCount} rows pass the filter. */
    double estimateRows(int rowCount) {
        return rowCount * filter.getMatchingShare();
    }
}
