package io.tidemark.benchmarks.fairness;

import java.util.Locale;

/** What the flooding clients send. Each sends its next request as soon as the previous one is answered or refused. */
enum FloodKind {
    NONE(0),
    FOUR_FACET_CLIENTS(4),
    FACETS(128),
    PHRASES(128),
    EXACT(128),
    /** Queries of 8,192 distinct tokens. */
    LONG_QUERIES(128),
    /** Batches of 256 facet and phrase searches over eight collections, with the longest timeout. */
    SLOW_BATCHES(1),
    /** Batches of 14 MB of phrases, with the longest timeout. */
    PHRASE_BATCHES(1),
    /** Write requests of 1,000 new documents. */
    IMPORT(8);

    final int clientCount;

    FloodKind(int clientCount) {
        this.clientCount = clientCount;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
