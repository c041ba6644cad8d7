package io.tidemark.broker.search;

import io.tidemark.api.proto.Filter;

/** One summand of the factor by which {@code boosts} multiplies a score. */
public sealed interface Boost {
    /** Halves with each {@code halfLife} between {@code origin} and the closest number of {@code field}. */
    record Decay(String field, double origin, double halfLife, double weight) implements Boost {}

    record Conditional(Filter filter, double weight) implements Boost {}
}
