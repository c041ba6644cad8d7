package io.tidemark.index.keyword;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tidemark.text.Bm25Formula.B;
import static io.tidemark.text.Bm25Formula.K1;

import com.google.common.primitives.ImmutableIntArray;
import io.tidemark.api.proto.Statistics;
import io.tidemark.text.Bm25Formula;
import java.util.Arrays;

/** The scoring formula of docs/scoring.md for one query, and its quantized upper bound. Not thread-safe. */
final class Bm25 {
    static final int MAX_IMPACT = 255;

    private final double[] idfs;
    private final double averageLength;
    private final int[] frequencies;
    private final TermVector vector = new TermVector();

    Bm25(Statistics statistics) {
        long documentCount = statistics.getDocumentCount();
        averageLength = Bm25Formula.computeAverageLength(statistics);
        idfs = new double[statistics.getDocumentFrequenciesCount()];
        frequencies = new int[idfs.length];
        for (int term = 0; term < idfs.length; term++) {
            long frequency = statistics.getDocumentFrequencies(term);
            checkArgument(
                    frequency >= 0 && frequency <= documentCount,
                    "Document frequency %s is outside [0, document_count = %s]",
                    frequency,
                    documentCount);
            idfs[term] = Bm25Formula.computeIdf(documentCount, frequency);
        }
    }

    static float computeLengthNorm(int length, float inverseAverageLength) {
        return (float) (K1 * (1 - B)) + computeNormPerToken(inverseAverageLength) * (float) length;
    }

    static float computeNormPerToken(float inverseAverageLength) {
        return (float) (K1 * B) * inverseAverageLength;
    }

    /** Returns {@code frequency / (frequency + lengthNorm)}, rounded up to a multiple of 1 / 255: 1 to 255. Part of the segment format. */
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
    float scoreRow(BlockTerms terms, int row, double prefixScore) {
        terms.block.readTermVector(row, vector);
        terms.findFrequencies(vector, frequencies);
        int length = vector.length;
        double lengthNorm = Bm25Formula.computeLengthNorm(length, averageLength);
        double score = 0;
        for (int term = 0; term < idfs.length; term++) {
            int frequency = frequencies[term];
            if (frequency != 0) {
                score += Bm25Formula.computeTermScore(idfs[term], frequency, lengthNorm);
            }
        }
        return (float) (score + prefixScore);
    }

    /** Returns the row's signature, in the form of {@code Candidates.signatures}. */
    ImmutableIntArray readSignature(BlockTerms terms, int row) {
        terms.block.readTermVector(row, vector);
        terms.findFrequencies(vector, frequencies);
        int presentCount = 0;
        for (int frequency : frequencies) {
            presentCount += Integer.signum(frequency);
        }
        ImmutableIntArray.Builder signature = ImmutableIntArray.builder(2 + 2 * presentCount)
                .add(vector.length)
                .add(presentCount);
        for (int term = 0; term < frequencies.length; term++) {
            if (frequencies[term] != 0) {
                signature.add(term).add(frequencies[term]);
            }
        }
        return signature.build();
    }

    /** Returns the exact score of a row that has only one query term. */
    float scoreTerm(int term, int frequency, int length) {
        return (float) Bm25Formula.computeTermScore(
                idfs[term], frequency, Bm25Formula.computeLengthNorm(length, averageLength));
    }
}
