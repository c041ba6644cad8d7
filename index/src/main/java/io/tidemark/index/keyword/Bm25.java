package io.tidemark.index.keyword;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.proto.Statistics;
import java.util.Arrays;

/** The scoring formula of docs/scoring.md for one query, and its quantized upper bound. Not thread-safe. */
final class Bm25 {
    static final int MAX_IMPACT = 255;

    private static final double K1 = 1.2;
    private static final double B = 0.75;

    private final double[] idfs;
    private final double averageLength;
    private final int[] frequencies;
    private final TermVector vector = new TermVector();

    Bm25(Statistics statistics) {
        long documentCount = statistics.getDocumentCount();
        averageLength = (double) statistics.getTotalLength() / (double) documentCount;
        idfs = new double[statistics.getDocumentFrequenciesCount()];
        frequencies = new int[idfs.length];
        for (int term = 0; term < idfs.length; term++) {
            long frequency = statistics.getDocumentFrequencies(term);
            checkArgument(
                    frequency >= 0 && frequency <= documentCount,
                    "Document frequency %s is outside [0, document_count = %s]",
                    frequency,
                    documentCount);
            idfs[term] = StrictMath.log(1 + ((double) (documentCount - frequency) + 0.5) / ((double) frequency + 0.5));
        }
    }

    static float computeLengthNorm(int length, float inverseAverageLength) {
        return (float) (K1 * (1 - B)) + (float) (K1 * B) * inverseAverageLength * (float) length;
    }

    /** Returns {@code frequency / (frequency + lengthNorm)}, rounded up to a multiple of 1 / 255: 1 to 255. */
    static int computeImpact(float frequency, float lengthNorm) {
        return Math.min(MAX_IMPACT, (int) (MAX_IMPACT * frequency / (frequency + lengthNorm)) + 1);
    }

    double getIdf(int term) {
        return idfs[term];
    }

    double getAverageLength() {
        return averageLength;
    }

    /** Returns the indexes of the query's terms by descending idf. */
    int[] sortTermsByIdf() {
        long[] keys = new long[idfs.length];
        Arrays.setAll(keys, term -> ((long) -Float.floatToIntBits((float) idfs[term]) << Integer.SIZE) | term);
        Arrays.sort(keys);
        int[] terms = new int[keys.length];
        Arrays.setAll(terms, rank -> (int) keys[rank]);
        return terms;
    }

    /** Returns the exact score. The order of the operations is part of the public contract. */
    float scoreRow(BlockTerms terms, int row) {
        terms.block.readTermVector(row, vector);
        terms.findFrequencies(vector, frequencies);
        int length = vector.computeLength();
        double lengthNorm = K1 * ((1 - B) + B * length / averageLength);
        double score = 0;
        for (int term = 0; term < idfs.length; term++) {
            int frequency = frequencies[term];
            if (frequency != 0) {
                score += idfs[term] * frequency / (frequency + lengthNorm);
            }
        }
        return (float) score;
    }
}
