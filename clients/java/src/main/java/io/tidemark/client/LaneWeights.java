package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * The numerator of each lane's term in a hybrid score. A null lane keeps its default: 1, or 0.02 for the vector lane of a
 * collection with the built-in embedding.
 */
public record LaneWeights(
        @Nullable Double keyword, @Nullable Double vector) {
    public static final LaneWeights EQUAL = new LaneWeights(1, 1);

    public LaneWeights(double keyword, double vector) {
        this(Double.valueOf(keyword), Double.valueOf(vector));
    }
}
