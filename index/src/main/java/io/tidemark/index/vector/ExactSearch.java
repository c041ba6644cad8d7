package io.tidemark.index.vector;

import io.tidemark.index.spi.Rows.RowRange;

/** Scores every match of one source. */
record ExactSearch(SourceRows source, QueryScorer scorer, HitCollector hits, RowBuffer buffer) implements SourceSearch {
    private record ScanKey(VectorIndex index, RowRange range) {}

    @Override
    public Object getScanKey() {
        return new ScanKey(source.getIndex(), source.getRange());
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
        return scorer.getExactWindowBlockCount();
    }

    @Override
    public void searchBlocks(int firstBlock, int endBlock) {
        source.listRows(firstBlock, endBlock, buffer);
        scorer.scoreRows(source, hits.getMinimumScore(), buffer);
        for (int i = 0; i < buffer.count; i++) {
            // False for NaN.
            if (buffer.scores[i] >= hits.getMinimumScore() && source.isMatch(buffer.rows[i])) {
                hits.offerHit(buffer.scores[i], source, buffer.rows[i]);
            }
        }
    }
}
