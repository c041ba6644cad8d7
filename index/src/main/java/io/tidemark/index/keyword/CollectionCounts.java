package io.tidemark.index.keyword;

import io.tidemark.api.proto.Statistics;

/** The mutable form of {@link Statistics}, to which each block adds its visible rows. */
final class CollectionCounts {
    final long[] documentFrequencies;
    long documentCount;
    long totalLength;
    /** Stored so that the compiler cannot remove the loads. */
    int prefetchResult;

    CollectionCounts(int termCount) {
        documentFrequencies = new long[termCount];
    }

    Statistics toStatistics() {
        Statistics.Builder statistics =
                Statistics.newBuilder().setDocumentCount(documentCount).setTotalLength(totalLength);
        for (long frequency : documentFrequencies) {
            statistics.addDocumentFrequencies(frequency);
        }
        return statistics.build();
    }
}
