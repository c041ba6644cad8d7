package io.tidemark.index.vector;

/** Consecutive blocks of one source, which one query searches for scores in [minimumScore, endScore). */
record Stripe(SourceSearch source, int firstBlock, int blockCount, float minimumScore, float endScore) {
    static final int MIN_BLOCK_COUNT = 4;
    /** Bounds the delay until a higher minimum score takes effect. */
    static final int MAX_BLOCK_COUNT = 256;
}
