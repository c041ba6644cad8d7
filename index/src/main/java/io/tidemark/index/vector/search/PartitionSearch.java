package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.work.TaskRunner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one query's <em>leading rows</em> in one partition, all of which are eligible.
 *
 * <ol>
 *   <li>The matches in the rule's first lists are accepted level by level, from the highest, until their scores require no lower level.
 *   <li>If those scores require further lists, the matches of that second band of lists are accepted in the same way.
 * </ol>
 *
 * <p>Both steps depend only on the query and the partition's live matches. A scan collects the levels and lists that are predicted to be
 * required. If more are, another scan collects them, so predictions never change the result.
 */
final class PartitionSearch implements LevelCollector.RowConsumer {
    /** Each further scan of a band aims for this many times the candidates of the previous one. */
    private static final int TARGET_COUNT_FACTOR = 4;

    // A step scores this share of the scan's target, or this many bytes. They bound the rows that are scored and not
    // accepted.
    private static final double STEP_SHARE = 0.2;
    private static final double MAX_STEP_BYTES = 1 << 16;

    private final QuerySearch query;
    private final SearchRule rule;
    private final List<SourceMatches> sources;

    private final LeadingScores leadingScores;
    private final ScoredLevels scoredRows;

    private double predictedCount;
    private LevelCollector collector;
    private boolean hasCountedMatches;

    /** The accepted rows of the first band, once it is finished and there is a second. */
    private @Nullable Region firstBand;
    /** The accepted rows of the current band. */
    private Region band;

    private int bandScanCount;

    // The input and the result of the last computeRequiredLevel.
    private SearchRule.@Nullable Scores lastScores;
    private int lastRequiredLevel;

    PartitionSearch(QuerySearch query, SearchRule rule, List<SourceMatches> sources, ScoredLevels scoredRows) {
        this.query = query;
        this.rule = rule;
        this.sources = sources;
        this.scoredRows = scoredRows;
        predictedCount = query.predictor.predictCandidateCount(rule, LevelCollector.estimateLiveCount(sources));
        collector = new LevelCollector(query, sources, rule.usesLists(), predictedCount);
        leadingScores = new LeadingScores(rule);
        band = createEmptyBand(rule.getFirstListScore(), ListScores.END_SCORE);
    }

    private static Region createEmptyBand(int minimumListScore, int endListScore) {
        return new Region(minimumListScore, endListScore, QueryCode.END_LEVEL, QueryCode.END_LEVEL);
    }

    /** Returns true only if so few rows match that all are leading rows, which an exact scan finds sooner. */
    boolean scoresEveryMatch() {
        return collector.hasFewerMatches(leadingScores.getMissingRowCount());
    }

    /** Accepts the required candidates of the last scan. Returns true if the search is finished, and false if it needs another scan. */
    boolean scoreCandidates() {
        while (true) {
            int requiredLevel = computeRequiredLevel();
            int endLevel = band.minimumLevel();
            if (requiredLevel >= endLevel) {
                if (!startSecondBand()) {
                    query.predictor.recordStopLevel(endLevel);
                    return true;
                }
            } else if (collector.getRegion().containsRegion(band.withLevels(endLevel - 1, endLevel))) {
                double stepCount = Math.max(
                        leadingScores.getMissingRowCount(),
                        Math.min(STEP_SHARE * getTargetCount(), MAX_STEP_BYTES / query.space.getRecordBytes()));
                scoreLevels(Math.max(requiredLevel, collector.findLevel(endLevel, stepCount)), endLevel);
            } else if (endLevel - 1 == collector.getOverflowLevel()) {
                streamLevel(endLevel - 1);
            } else {
                return false;
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private int computeRequiredLevel() {
        SearchRule.Scores scores = leadingScores.estimateCollectionScores();
        if (scores != lastScores) {
            lastScores = scores;
            lastRequiredLevel = rule.computeMinimumLevel(query.getCode(), scores);
        }
        return lastRequiredLevel;
    }

    private double getTargetCount() {
        return bandScanCount <= 1 ? predictedCount : predictedCount * Math.pow(TARGET_COUNT_FACTOR, bandScanCount - 1);
    }

    private boolean startSecondBand() {
        int listScore = rule.computeMinimumListScore(leadingScores.estimateCollectionScores());
        if (firstBand != null || listScore >= band.minimumListScore()) {
            return false;
        }
        firstBand = band;
        band = createEmptyBand(listScore, band.minimumListScore());
        bandScanCount = 0;
        return true;
    }

    private void extendBand(int minimumLevel) {
        band = band.withLevels(minimumLevel, band.endLevel());
    }

    /** Scores [minimumLevel, endLevel), and accepts each level that is still required after the higher ones. */
    private void scoreLevels(int minimumLevel, int endLevel) {
        collector.scoreCandidates(band.withLevels(minimumLevel, endLevel), this);
        int[] firstIndexes = scoredRows.linkLevels(minimumLevel);
        int stopLevel = minimumLevel;
        for (int level = minimumLevel + firstIndexes.length - 1; level >= stopLevel; level--) {
            if (firstIndexes[level - minimumLevel] != ScoredLevels.NONE) {
                scoredRows.acceptLevel(firstIndexes[level - minimumLevel], leadingScores, query.hits);
                stopLevel = Math.clamp(computeRequiredLevel(), minimumLevel, level);
            }
        }
        extendBand(stopLevel);
    }

    @Override
    public float getMinimumScore() {
        return Math.min(leadingScores.getMinimumScore(), query.hits.getMinimumScore());
    }

    @Override
    public void acceptRows(SourceView source, RowBuffer buffer) {
        scoredRows.addRows(source, buffer);
    }

    /** Returns the scans that collect the next required rows. Call it after {@link #scoreCandidates} has returned false. */
    List<CodeScan> startScan() {
        int nextLevel = band.minimumLevel() - 1;
        if (firstBand != null && bandScanCount == 0 && collector.hasHighestLevels()) {
            bandScanCount++;
            return collector.extendScan(band.minimumListScore());
        }
        if (query.filter != null && !hasCountedMatches && (bandScanCount > 0 || firstBand != null)) {
            countMatches();
        }
        int minimumLevel = computeRequiredLevel();
        int minimumListScore = band.minimumListScore();
        if (bandScanCount++ == 0 && firstBand == null) {
            double matchCount = LevelCollector.estimateLiveCount(sources);
            minimumLevel = Math.max(
                    minimumLevel, query.predictor.predictStopLevel(query.getCode(), predictedCount / matchCount));
            // A filter lowers the scores, so this includes the second band.
            minimumListScore = Math.min(minimumListScore, ScanPredictor.predictListScore(rule, matchCount));
        }
        return collector.startPredictingScan(
                new Region(minimumListScore, band.endListScore(), minimumLevel, nextLevel + 1), getTargetCount());
    }

    /** A filter of correlated conditions can match far fewer rows than estimated. Testing candidates would then take many scans. */
    private void countMatches() {
        hasCountedMatches = true;
        sources.forEach(SourceMatches::makeEstimateExact);
        predictedCount = query.predictor.predictCandidateCount(rule, LevelCollector.estimateLiveCount(sources));
        collector = new LevelCollector(query, sources, rule.usesLists(), getTargetCount());
    }

    /** The rows of one level need no order, so they are accepted during the scan. */
    private void streamLevel(int level) {
        Region region = band.withLevels(level, level + 1);
        List<CodeScan> scans = collector.startScan(region, () -> {
            collector.scoreCandidates(region, this);
            scoredRows.acceptLevel(scoredRows.linkLevels(level)[0], leadingScores, query.hits);
            return level;
        });
        ScanScheduler.runScans(scans, TaskRunner.SERIAL);
        extendBand(level);
    }

    /** Adds the search of the remaining rows, unless none can be a hit. Call it after {@link #scoreCandidates} has returned true. */
    void addDeepSearch(List<DeepSearch> searches) {
        float endScore = Math.max(leadingScores.getLastHitScore(), rule.getExactEndScore());
        if (leadingScores.getMissingRowCount() == 0 && query.hits.getMinimumScore() < endScore) {
            searches.add(new DeepSearch(query, rule, sources, firstBand == null ? band : firstBand, band, endScore));
        }
    }
}
