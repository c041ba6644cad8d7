package io.tidemark.index.keyword;

/** Receives the exactly scored rows of a scan, and tells it which scores can matter. Not thread-safe. */
sealed interface ScoredRowSink permits TopHitSink, SignatureSink {
    /** Returns about how many of the best rows this sink needs. */
    int getDepth();

    /** A row with a lower score need not be offered. */
    float getMinimumScore();

    /** Returns true if the row is known to be unneeded without reading its id. */
    boolean isRejected(Block block, int row, float score);

    void offerRow(QueryBlock block, int row, float score);

    /** Returns true if no row of {@code block} that scores at most {@code maxScore} is needed. */
    boolean isOutranked(SegmentBlock block, float maxScore);
}
