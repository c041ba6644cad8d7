package io.tidemark.index.vector;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.VectorRequest;

/** Computes scores and levels for one query vector. One thread uses it. */
sealed interface QueryScorer permits EmbeddingScorer, FloatScorer {
    int MIN_LEVEL = Byte.MIN_VALUE;
    int END_LEVEL = Byte.MAX_VALUE + 1;

    static QueryScorer createScorer(VectorRequest request) {
        ByteString floatVector = request.getFloatVector();
        return floatVector.isEmpty()
                ? new EmbeddingScorer(request.getVector().toByteArray(), request.hasFilter())
                : new FloatScorer(FloatTable.parseVector(floatVector));
    }

    /** Collections up to this estimated document count are searched exactly. */
    int getMaxExactDocumentCount();

    /** Returns the number of blocks whose vectors stay cached while the queries of a batch score them. */
    int getExactWindowBlockCount();

    /** Scales the number of candidates that a first scan collects. It affects only the cost. */
    double getCandidateFactor();

    /** Returns the level that a row with {@code score} reaches unless its estimate errs by more than {@code margin}. */
    int computeMinimumLevel(float score, Margin margin);

    /** @param usesLists whether a row's level also depends on its inverted list */
    BlockLayout createLayout(SourceRows source, boolean usesLists);

    /**
     * Keeps the buffer's rows that score at least {@code minimumScore}, and writes their exact {@code scores}. A zero
     * vector has no score, and is removed.
     */
    void scoreRows(SourceRows source, float minimumScore, RowBuffer buffer);

    /** The allowed error of an estimate. The values determine results; journal/vector-lane.md has their tuning. */
    enum Margin {
        /** At the collection's hundredth score. */
        NARROW,
        /** At the collection's tenth score. */
        WIDE,
        /** At each score below the leading hits. */
        DEEP
    }
}
