package io.tidemark.index.vector.search;

import io.tidemark.api.Limits;
import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;

/**
 * Which levels and lists a partition must score for the collection's top 10 and top 100. It depends only on the partition's live document
 * count and the collection's settings. Margins are in standard deviations of an estimate's error, so each is a miss rate that holds for any
 * data. journal/vector-rule.md has their effect on recall.
 */
final class SearchRule {
    static final int TOP_RANK = 10;
    /** The default rank window. */
    static final int WINDOW_RANK = 100;
    /** A partition's score at a lower rank varies too much to estimate the collection's. */
    static final int SAMPLE_RANK = 8;

    /** Below the leading hits, each row has this margin for its level and for its list. */
    private static final double DEEP_MARGIN = 2.3;

    private static final Margins FLAT_LEVEL_MARGINS = new Margins(2.0, 1.2);
    /** Lists save more time for each missed hit than levels do, so levels must then miss fewer. */
    private static final Margins LISTED_LEVEL_MARGINS = new Margins(2.4, 1.7);

    private static final Margins EMBEDDING_LIST_MARGINS = new Margins(1.8, 1.5);
    /** Extrapolated scores are too low, which is a margin by itself. */
    private static final Margins EXTRAPOLATED_LIST_MARGINS = new Margins(1.65, 1.35);
    /** The hits of a learned vector are in few lists, so their misses do not average out within a query. */
    private static final Margins CLIENT_LIST_MARGINS = new Margins(1.9, 1.45);
    /** An estimate from {@link #SAMPLE_RANK} varies by about this much of a list margin, which must not cause a second scan. */
    private static final double LIST_MARGIN_TOLERANCE = 0.26;

    /** Learned vectors have no predictable scores, so their first lists are only the nearest 2%, which serve to estimate the scores. */
    private static final double CLIENT_PRIOR_SCORE = 0.85;

    // These find a partition's own best hits, however small its expected share of a page is. Learned vectors have
    // denser scores.
    private static final int EMBEDDING_MIN_SCORED_COUNT = 2 * TOP_RANK;
    private static final int CLIENT_MIN_SCORED_COUNT = 4 * TOP_RANK;

    private static final int MAX_EXACT_DOCUMENT_COUNT = 50_000;
    private static final int MAX_EXACT_COMPONENT_COUNT = 4_000_000;

    /** With at most one match in this many documents, scoring every match costs less than scanning lists. */
    private static final int MIN_DOCUMENTS_PER_EXACT_MATCH = 600;

    private final VectorSpace space;
    private final double collectionSize;
    private final int partitionCount;
    private final boolean usesLists;
    private final Margins levelMargins;
    private final double topShift;
    private final double windowShift;
    private final int firstListScore;

    private record Margins(double top, double window) {}

    /** Estimates of the collection's scores at {@link #TOP_RANK} and {@link #WINDOW_RANK}. */
    record Scores(double top, double window) {}

    SearchRule(VectorSpace space, long documentCount, int partitionCount, boolean usesLists) {
        this.space = space;
        this.partitionCount = partitionCount;
        this.usesLists = usesLists;
        collectionSize = (double) documentCount * partitionCount;
        levelMargins = usesLists ? LISTED_LEVEL_MARGINS : FLAT_LEVEL_MARGINS;
        topShift = computeShift(TOP_RANK);
        windowShift = computeShift(WINDOW_RANK);
        firstListScore =
                usesLists ? computeListScore(computePriorScores((double) documentCount, 0), 0) : ListScores.MIN_SCORE;
    }

    boolean isExact() {
        return collectionSize <= MAX_EXACT_DOCUMENT_COUNT
                && collectionSize * space.clientDimensionCount() <= MAX_EXACT_COMPONENT_COUNT;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    double getDocumentCount() {
        return collectionSize / partitionCount;
    }

    double getWindowLevelMargin() {
        return levelMargins.window();
    }

    /** A partition that uses lists searches a filter with up to this many live matches exactly. */
    int getMaxExactMatchCount() {
        return (int) (getDocumentCount() / MIN_DOCUMENTS_PER_EXACT_MATCH);
    }

    boolean usesLists() {
        return usesLists;
    }

    /** Returns true if the partition's {@link #SAMPLE_RANK} is expected below the collection's {@link #WINDOW_RANK}. */
    boolean isExtrapolating() {
        return (long) SAMPLE_RANK * partitionCount > WINDOW_RANK;
    }

    /** Returns the partition's rank whose score estimates, or is below, the collection's at {@code collectionRank}. */
    int getPartitionRank(int collectionRank) {
        return isExtrapolating() ? SAMPLE_RANK : Math.ceilDiv(collectionRank, partitionCount);
    }

    /** Returns the number of leading hits, which covers what a broker asks of one partition for a default query. */
    int getLeadingHitCount() {
        return computeShareBound(WINDOW_RANK, 4) + 3;
    }

    /** Returns the number of matches that must be scored, so that they can fill the partition's share of the largest page. */
    int getMinScoredCount() {
        return Math.max(
                space.isEmbedding() ? EMBEDDING_MIN_SCORED_COUNT : CLIENT_MIN_SCORED_COUNT,
                computeShareBound(Limits.MAX_HIT_COUNT, 6));
    }

    /** Ids hash uniformly, so a partition's part of the collection's top {@code hitCount} is binomial. */
    private int computeShareBound(int hitCount, int standardDeviations) {
        double mean = (double) hitCount / partitionCount;
        return (int) Math.ceil(mean + standardDeviations * Math.sqrt(mean * (1 - 1.0 / partitionCount)));
    }

    /**
     * Estimates the collection's scores from the partition's distinct score at {@link #SAMPLE_RANK}. For random vectors, atanh(score) is
     * normal with variance 1 / componentCount, which gives the distance between two ranks. Clusters make the tail heavier and that
     * distance larger, so the estimates err on the low side, which costs time and not recall.
     */
    Scores extrapolateScores(double sampleScore) {
        // The addition theorem of tanh. A shift is small enough to stand for its own tanh.
        return new Scores(
                (sampleScore + topShift) / (1 + sampleScore * topShift),
                (sampleScore + windowShift) / (1 + sampleScore * windowShift));
    }

    private double computeShift(int collectionRank) {
        if (!isExtrapolating() || isExact()) {
            return 0;
        }
        double sampleQuantile =
                NormalDistribution.computeQuantile((double) SAMPLE_RANK * partitionCount / collectionSize);
        return (NormalDistribution.computeQuantile(collectionRank / collectionSize) - sampleQuantile)
                / Math.sqrt(space.getComponentCount());
    }

    int computeMinimumLevel(QueryCode code, Scores scores) {
        return Math.min(
                code.computeMinimumLevel(scores.top(), levelMargins.top()),
                code.computeMinimumLevel(scores.window(), levelMargins.window()));
    }

    /** Returns the lowest score of the lists that are searched before any row's score is known. */
    int getFirstListScore() {
        return firstListScore;
    }

    /** Returns the lowest list score that {@code scores} require. It is {@link #getFirstListScore} unless that is clearly too high. */
    int computeMinimumListScore(Scores scores) {
        double tolerance = LIST_MARGIN_TOLERANCE * Math.sqrt((double) SAMPLE_RANK / getPartitionRank(WINDOW_RANK));
        return usesLists && computeListScore(scores, tolerance) < firstListScore
                ? computeListScore(scores, 0)
                : firstListScore;
    }

    private int computeListScore(Scores scores, double tolerance) {
        Margins margins = !space.isEmbedding()
                ? CLIENT_LIST_MARGINS
                : isExtrapolating() ? EXTRAPOLATED_LIST_MARGINS : EMBEDDING_LIST_MARGINS;
        return Math.min(
                ListScores.computeMinimumScore(space, scores.top(), margins.top() - tolerance),
                ListScores.computeMinimumScore(space, scores.window(), margins.window() - tolerance));
    }

    /** Hashed embeddings of unrelated texts are random vectors. {@code allowance} is in standard deviations of their scores. */
    Scores computePriorScores(double matchCount, double allowance) {
        if (!space.isEmbedding()) {
            return new Scores(CLIENT_PRIOR_SCORE, CLIENT_PRIOR_SCORE);
        }
        double windowScore = computeRandomScore(WINDOW_RANK, matchCount, allowance);
        return isExtrapolating()
                ? extrapolateScores(windowScore)
                : new Scores(computeRandomScore(TOP_RANK, matchCount, allowance), windowScore);
    }

    private double computeRandomScore(int collectionRank, double matchCount, double allowance) {
        double quantile = NormalDistribution.computeQuantile(getPartitionRank(collectionRank) / matchCount) - allowance;
        // The density of a cosine in n dimensions falls as (1 - cosine^2)^((n - 3) / 2).
        return Math.copySign(
                Math.sqrt(1 - StrictMath.exp(-quantile * quantile / (space.getComponentCount() - 1))), quantile);
    }

    int computeDeepLevel(QueryCode code, float score) {
        return score < getExactEndScore() ? 0 : code.computeMinimumLevel(score, DEEP_MARGIN);
    }

    int computeDeepListScore(float score) {
        return !usesLists || score < getExactEndScore()
                ? ListScores.MIN_SCORE
                : ListScores.computeMinimumScore(space, score, DEEP_MARGIN);
    }

    /** Every row below this score is eligible. Within two standard deviations of a random score, estimates would exclude few rows. */
    float getExactEndScore() {
        return Math.nextUp((float) (2 / Math.sqrt(space.getComponentCount())));
    }
}
