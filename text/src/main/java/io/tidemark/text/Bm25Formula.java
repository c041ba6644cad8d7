package io.tidemark.text;

import io.tidemark.api.proto.Statistics;

/** The keyword score of docs/scoring.md. The order of the floating-point operations is part of the public contract. */
public final class Bm25Formula {
    public static final double K1 = 1.2;
    public static final double B = 0.75;

    /** Added after all term scores if the query's prefix clause holds. */
    public static final double PREFIX_SCORE = 1.0;

    private Bm25Formula() {}

    /** Returns NaN for an empty collection. */
    public static double computeAverageLength(Statistics statistics) {
        return (double) statistics.getTotalLength() / (double) statistics.getDocumentCount();
    }

    public static double computeIdf(long documentCount, long documentFrequency) {
        return StrictMath.log(
                1 + ((double) (documentCount - documentFrequency) + 0.5) / ((double) documentFrequency + 0.5));
    }

    public static double computeLengthNorm(int length, double averageLength) {
        return K1 * ((1 - B) + B * length / averageLength);
    }

    public static double computeTermScore(double idf, int termFrequency, double lengthNorm) {
        return idf * termFrequency / (termFrequency + lengthNorm);
    }
}
