package io.tidemark.query.proof;

import io.tidemark.api.KeywordRequests;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.text.Bm25Formula;

/**
 * A search of one partition, from which a root estimates the collection's statistics and a score floor. The estimates decide
 * only the cost; {@link CandidateProof} decides whether the answer is exact. See journal/one-wide-round.md.
 */
public final class KeywordProbe {
    /** Bounds the signatures in a response. */
    private static final int MAX_TERM_COUNT = 512;

    /** Lets the proof separate a tie at the floor from the rows below it. */
    private static final double MIN_MARGIN = 0.01;

    private static final double MAX_MARGIN = 0.5;
    private static final double ERROR_STANDARD_DEVIATIONS = 3;

    private KeywordProbe() {}

    /** Returns true if {@link CandidateProof} covers {@code request}. */
    public static boolean isSupported(KeywordRequest request) {
        return !KeywordRequests.computesAllMatches(request)
                && !request.hasAfter()
                && request.getTermsCount() <= MAX_TERM_COUNT;
    }

    public static ReaderRequest createProbe(KeywordRequest request, int partitionCount) {
        return ReaderRequest.newBuilder()
                .setIsProbe(true)
                .setKeyword(request.toBuilder()
                        .setReturnsStatistics(true)
                        .setHitCount(RankDepth.computeProbeRank(request.getHitCount(), partitionCount)))
                .build();
    }

    /** Returns the request for the candidates of all partitions. */
    public static KeywordRequest createCandidateRequest(KeywordRequest request, Hits probe, int partitionCount) {
        Statistics sample = probe.getStatistics();
        Statistics.Builder estimate = Statistics.newBuilder()
                .setDocumentCount(Math.max(1, sample.getDocumentCount()) * partitionCount)
                .setTotalLength(Math.max(1, sample.getTotalLength()) * partitionCount);
        double idfSum = 0;
        double idfErrorSum = 0;
        for (int term = 0; term < request.getTermsCount(); term++) {
            long frequency = term < sample.getDocumentFrequenciesCount() ? sample.getDocumentFrequencies(term) : 0;
            // A term that is rare in the sample may be unique. Too high an idf only adds candidates; too low a one
            // fails the proof.
            estimate.addDocumentFrequencies(frequency <= 1 ? 1 : frequency * partitionCount);
            if (frequency > 1) {
                idfSum += Bm25Formula.computeIdf(sample.getDocumentCount(), frequency);
                idfErrorSum += Math.sqrt(1.0 / frequency - 1.0 / sample.getDocumentCount());
            }
        }
        double lengthError = ERROR_STANDARD_DEVIATIONS / Math.sqrt(sample.getDocumentCount() + 1.0);
        double idfError =
                request.getTermsCount() > 1 && idfSum > 0 ? ERROR_STANDARD_DEVIATIONS * idfErrorSum / idfSum : 0;
        double margin = Math.min(MAX_MARGIN, MIN_MARGIN + lengthError + idfError);
        return request.toBuilder()
                .clearReturnsStatistics()
                .setStatistics(estimate)
                .setFloor(ScoreFloor.newBuilder()
                        .setScore((float) computeFloor(probe, request.getHitCount(), partitionCount, margin))
                        .setMargin((float) margin))
                .build();
    }

    /** The floor is below the probe's last hit, and {@code margin} below the score that the last top hit is expected to have. */
    private static double computeFloor(Hits probe, int hitCount, int partitionCount, double margin) {
        int rank = RankDepth.computeProbeRank(hitCount, partitionCount);
        if (probe.getScoresCount() < rank) {
            return 0;
        }
        float expectedScore = probe.getScores(Math.ceilDiv(hitCount, partitionCount) - 1);
        return Math.min((1 - MIN_MARGIN) * probe.getScores(rank - 1), (1 - margin) * expectedScore);
    }
}
