package io.tidemark.broker.search;

/** The numerators of reciprocal rank fusion. */
public record LaneWeights(double keyword, double vector) {
    public static final LaneWeights DEFAULT = new LaneWeights(1, 1);
}
