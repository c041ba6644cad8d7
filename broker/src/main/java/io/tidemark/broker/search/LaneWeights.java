package io.tidemark.broker.search;

import org.jspecify.annotations.Nullable;

/** The numerators of reciprocal rank fusion. A lane of weight 0 still runs and reports its ranks, but adds no hit. */
public record LaneWeights(double keyword, double vector) {
    static final LaneWeights EQUAL = new LaneWeights(1, 1);

    /** The built-in embedding is a stand-in for a model, so it only reorders near ties. See journal/default-weights.md. */
    private static final LaneWeights BUILT_IN_EMBEDDING = new LaneWeights(1, 0.02);

    /** The weights that a request names. A null lane keeps its default. */
    public record Overrides(
            @Nullable Double keyword, @Nullable Double vector) {
        public static final Overrides NONE = new Overrides(null, null);

        public LaneWeights applyDefaults(boolean hasClientVector) {
            LaneWeights defaults = hasClientVector ? EQUAL : BUILT_IN_EMBEDDING;
            return new LaneWeights(
                    keyword == null ? defaults.keyword() : keyword, vector == null ? defaults.vector() : vector);
        }
    }
}
