package io.tidemark.verifier.reference;

import java.util.List;

/** The BM25 statistics of one query at one snapshot. {@code documentFrequencies} is parallel to the query's terms. */
record QueryStatistics(long documentCount, double averageLength, List<Long> documentFrequencies) {
    double[] computeIdfs() {
        return documentFrequencies.stream()
                .mapToDouble(count -> StrictMath.log(1 + (documentCount - count + 0.5) / (count + 0.5)))
                .toArray();
    }

    double scoreTerm(double idf, int frequency, int length) {
        return idf * frequency / (frequency + 1.2 * (0.25 + 0.75 * length / averageLength));
    }
}
