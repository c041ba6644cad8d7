package io.tidemark.index.keyword.scan;

/** Receives the exactly scored rows of a scan, and tells it which scores can matter. Not thread-safe. */
sealed interface ScoredRowSink permits TopHitSink, SignatureSink {
    /** Returns about how many of the best rows this sink needs. */
    int getDepth();

    /** A row with a lower score need not be offered. */
    float getMinimumScore();

    /** Offers row {@code index} of {@code rows}, whose score is positive and at least the minimum. Returns false only if the
     * block's later source rows with the same signature are not needed. */
    boolean offerRow(QueryBlock block, ScoredRows rows, int index);
}
