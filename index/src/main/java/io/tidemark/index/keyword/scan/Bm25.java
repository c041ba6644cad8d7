package io.tidemark.index.keyword.scan;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tidemark.text.Bm25Formula.B;
import static io.tidemark.text.Bm25Formula.K1;

import io.tidemark.api.proto.Statistics;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.text.Bm25Formula;

/**
 * The scoring formula of docs/scoring.md for one query, and its float32 approximation for bounds. A term scores {@code idf / (1 +
 * norm / frequency)}, where the <i>norm</i> grows linearly with the row's length.
 */
public final class Bm25 {

    final float normPerToken;
    private final double[] idfs;
    private final double averageLength;

    public Bm25(Statistics statistics) {
        long documentCount = statistics.getDocumentCount();
        averageLength = Bm25Formula.computeAverageLength(statistics);
        normPerToken = (float) (K1 * B / averageLength);
        idfs = new double[statistics.getDocumentFrequenciesCount()];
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

    float approximateNorm(float length) {
        return Gains.BASE_NORM + normPerToken * length;
    }

    double computeNorm(int length) {
        return Bm25Formula.computeLengthNorm(length, averageLength);
    }

    int getTermCount() {
        return idfs.length;
    }

    double getIdf(int term) {
        return idfs[term];
    }

    /** Returns an upper bound of every score. */
    float computeMaxScore() {
        double maxScore = Bm25Formula.PREFIX_SCORE;
        for (double idf : idfs) {
            maxScore += idf;
        }
        return (float) maxScore;
    }

    /** Returns the exact score. The order of the operations is part of the public contract. */
    public float scoreRow(BlockTerms terms, int row, double prefixScore) {
        int[] frequencies = terms.findFrequencies(row);
        double norm = computeNorm(terms.getBlock().getLength(row));
        double score = 0;
        for (int term = 0; term < idfs.length; term++) {
            if (frequencies[term] != 0) {
                score += Bm25Formula.computeTermScore(idfs[term], frequencies[term], norm);
            }
        }
        return (float) (score + prefixScore);
    }
}
