package io.tidemark.index.vector;

/** Scores every match of one source. */
record ExactSearch(SourceRows source, QueryScorer scorer, HitCollector hits, RowBuffer buffer) implements SourceSearch {
    /** With fewer than one match in this many rows, queries seldom read the same vectors. */
    private static final int MAX_SHARED_ROWS_PER_MATCH = 16;

    @Override
    public ScanRange getScanRange() {
        return source.createScanRange(
                source.getEstimatedMatchCount() < source.getRange().getRowCount() / MAX_SHARED_ROWS_PER_MATCH
                        ? source.getEndBlock()
                        : scorer.getExactWindowBlockCount());
    }

    @Override
    public void searchBlocks(int firstBlock, int endBlock) {
        for (int block = firstBlock; block < endBlock; ) {
            block = source.listRows(block, endBlock, buffer);
            scorer.scoreRows(source, hits.getMinimumScore(), buffer);
            buffer.retainRows(i -> source.isMatch(buffer.rows[i]));
            hits.offerHits(source, buffer);
        }
    }
}
