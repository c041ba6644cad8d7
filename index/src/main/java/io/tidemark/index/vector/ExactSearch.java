package io.tidemark.index.vector;

import io.tidemark.index.spi.Rows.RowRange;

/** Scores every match of one source. */
record ExactSearch(SourceRows source, QueryScorer scorer, HitCollector hits, RowBuffer buffer) implements SourceSearch {
    /** With fewer than one match in this many rows, queries seldom read the same vectors. */
    private static final int MAX_SHARED_ROWS_PER_MATCH = 16;

    private record ScanKey(VectorIndex index, RowRange range, int windowBlockCount) {}

    @Override
    public Object getScanKey() {
        return new ScanKey(source.getIndex(), source.getRange(), getWindowBlockCount());
    }

    @Override
    public int getFirstBlock() {
        return source.getFirstBlock();
    }

    @Override
    public int getEndBlock() {
        return source.getEndBlock();
    }

    @Override
    public int getWindowBlockCount() {
        return source.getEstimatedMatchCount() < source.getRange().getRowCount() / MAX_SHARED_ROWS_PER_MATCH
                ? getEndBlock()
                : scorer.getExactWindowBlockCount();
    }

    @Override
    public void searchBlocks(int firstBlock, int endBlock) {
        for (int block = firstBlock; block < endBlock; ) {
            block = source.listRows(block, endBlock, buffer);
            offerRows();
        }
    }

    private void offerRows() {
        scorer.scoreRows(source, hits.getMinimumScore(), buffer);
        for (int i = 0; i < buffer.count; i++) {
            // False for NaN.
            if (buffer.scores[i] >= hits.getMinimumScore() && source.isMatch(buffer.rows[i])) {
                hits.offerHit(buffer.scores[i], source, buffer.rows[i]);
            }
        }
    }
}
