package io.tidemark.benchmarks.rounds;

import io.tidemark.api.cluster.Role;
import java.util.Locale;

/** A way to find one lane's top hits in many partitions. */
enum Strategy {
    /** The product's keyword lane. */
    PROBE,
    /** A statistics round, and then a search without a floor. */
    STATISTICS,
    /** Outdated statistics, no probe, and each reader's own floor. */
    CACHED,
    /** The product's vector lane. */
    VECTOR;

    Role getRole() {
        return this == VECTOR ? Role.VECTOR_READER : Role.KEYWORD_READER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
