package io.tidemark.query.proof;

import io.tidemark.api.KeywordRequests;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.merge.RankDepth;

/**
 * A search of one partition, from which a root estimates the collection's statistics and a score floor. The estimates decide
 * only the cost; {@link CandidateProof} decides whether the answer is exact. See journal/one-wide-round.md.
 */
public final class KeywordProbe {
    /** Bounds the signatures in a response. */
    private static final int MAX_TERM_COUNT = 512;

    /** Lets the proof separate a tie at the floor from the rows below it. */
    private static final float FLOOR_MARGIN = 0.005f;

    /** A floor that a reader raises follows the estimated scores, so this must also cover their excess over the exact ones. */
    private static final float RAISED_FLOOR_MARGIN = 0.05f;

    private static final double STANDARD_DEVIATIONS = 1.5;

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

    /**
     * Returns the request for the candidates of all partitions. Its statistics are confidence bounds on the side of higher scores:
     * too high a score only adds candidates, whereas too low a one fails the proof.
     */
    public static KeywordRequest createCandidateRequest(KeywordRequest request, Hits probe, int partitionCount) {
        Statistics sample = probe.getStatistics();
        long documentCount = Math.max(1, sample.getDocumentCount());
        // The standard deviation of document lengths is assumed to equal their mean.
        double lengthFactor = 1 + STANDARD_DEVIATIONS / Math.sqrt((double) documentCount);
        Statistics.Builder estimate = Statistics.newBuilder()
                .setDocumentCount(documentCount * partitionCount)
                .setTotalLength((long) (lengthFactor * Math.max(1, sample.getTotalLength()) * partitionCount));
        for (int term = 0; term < request.getTermsCount(); term++) {
            long frequency = term < sample.getDocumentFrequenciesCount() ? sample.getDocumentFrequencies(term) : 0;
            // The idf of a query's only term scales all scores alike, so its error cannot fail the proof.
            double lowerBound = request.getTermsCount() == 1 ? frequency : computeLowerBound(frequency, documentCount);
            estimate.addDocumentFrequencies((long) (lowerBound * partitionCount));
        }
        int rank = RankDepth.computeProbeRank(request.getHitCount(), partitionCount);
        float floor = probe.getScoresCount() < rank ? 0 : (1 - FLOOR_MARGIN) * probe.getScores(rank - 1);
        return request.toBuilder()
                .clearReturnsStatistics()
                .setStatistics(estimate)
                .setFloor(ScoreFloor.newBuilder().setScore(floor).setMargin(RAISED_FLOOR_MARGIN))
                .build();
    }

    /** Bounds a term's mean frequency in a partition, which is binomial. */
    private static double computeLowerBound(long frequency, long documentCount) {
        double variance = frequency * (1 - (double) frequency / documentCount);
        return Math.max(0, frequency - STANDARD_DEVIATIONS * Math.sqrt(variance));
    }
}
