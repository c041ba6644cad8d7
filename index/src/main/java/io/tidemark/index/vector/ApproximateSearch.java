package io.tidemark.index.vector;

import static io.tidemark.index.vector.QueryScorer.END_LEVEL;
import static io.tidemark.index.vector.QueryScorer.MIN_LEVEL;

import io.tidemark.index.vector.QueryScorer.Margin;
import java.util.List;

/**
 * One query's approximate search of one partition. It scores the matches level by level, from the highest.
 *
 * <p>The <em>leading levels</em> end where {@link LeadingScores} requires no more, and all their rows are eligible. A row
 * of a lower level is eligible if it scores below the last leading hit and its level is within {@link Margin#DEEP} of its
 * score. Both rules depend only on the query and the partition's live matches.
 *
 * <p>A scan collects the candidates above a predicted level. If lower levels turn out to be required, another scan
 * collects them, so predictions never change the result.
 */
final class ApproximateSearch {
    /** Bounds the memory of a scan that meets a very large number of duplicates. */
    private static final int MAX_CANDIDATE_COUNT = 1 << 16;

    /** Slots are resolved in bulk, so that the cache misses overlap. */
    private static final int MAX_UNRESOLVED_COUNT = 1024;

    /** In list order, about this many lists near the query hold most of the candidates. */
    private static final double LIST_GROUP_COUNT = 200;

    /** Each further scan aims for this many times the candidates of the previous one. */
    private static final int TARGET_COUNT_FACTOR = 4;
    /** A scan collects about this many times its target, because its early predictions are low. */
    private static final double EXPECTED_EXCESS = 1.8;
    /** The level is predicted again when the scanned matches have grown by this factor. */
    private static final double PREDICTION_INTERVAL_FACTOR = 1.4;

    private final QueryScorer scorer;
    private final HitCollector hits;
    private final RowBuffer buffer;
    private final LeadingScores leadingScores;
    private final List<SourceScan> scans;
    private final LevelHistogram histogram = new LevelHistogram();
    private final double totalMatchCount;
    private final boolean hasLists;

    private boolean isInLeadingLevels = true;
    /** The leading levels reach down to this one, unless further scores raise it. */
    private int leadingLevel = MIN_LEVEL;
    /** Set at the end of the leading levels. */
    private float lastLeadingScore;
    /** The rows of this level and above have been scored. */
    private int endLevel = END_LEVEL;

    // The current scan. Its candidates include every match with a level in [minimumLevel, endLevel).
    private int minimumLevel = END_LEVEL;
    private int targetCount;
    private int candidateCount;
    private boolean isLevelPartlyScored;
    private long scannedBlockCount;
    private double scannedMatchCount;
    private double nextPredictionMatchCount;

    /** @param targetCount the number of candidates that the first scan aims for */
    ApproximateSearch(
            List<BlockLayout> layouts,
            QueryScorer scorer,
            LeadingScores leadingScores,
            int targetCount,
            HitCollector hits,
            RowBuffer buffer) {
        this.scorer = scorer;
        this.leadingScores = leadingScores;
        this.targetCount = Math.min(MAX_CANDIDATE_COUNT, targetCount);
        this.hits = hits;
        this.buffer = buffer;
        totalMatchCount = layouts.stream()
                .map(BlockLayout::source)
                .filter(SourceRows::isSegment)
                .mapToDouble(SourceRows::getEstimatedMatchCount)
                .sum();
        hasLists = layouts.stream().anyMatch(ListLayout.class::isInstance);
        scans = layouts.stream().map(SourceScan::new).toList();
    }

    /** Returns the searches of the next scan, or none if the partition is finished. Call {@link #scoreLevels} first. */
    List<? extends SourceSearch> startScan() {
        int requiredLevel = computeRequiredLevel();
        if (requiredLevel >= endLevel) {
            return List.of();
        }
        if (endLevel < END_LEVEL) {
            targetCount = Math.min(MAX_CANDIDATE_COUNT, TARGET_COUNT_FACTOR * targetCount);
            removeCandidatesBelow(END_LEVEL);
            histogram.clear();
        }
        minimumLevel = requiredLevel;
        scannedBlockCount = 0;
        scannedMatchCount = 0;
        nextPredictionMatchCount = 0;
        return scans;
    }

    /** Scores the next levels. Returns false if none is required, or if they need another scan. */
    boolean scoreLevels() {
        if (!isLevelPartlyScored && Math.max(minimumLevel, computeRequiredLevel()) >= endLevel) {
            return false;
        }
        resolveCandidates();
        // The required level cannot rise until no row is missing, so the levels up to then need no order.
        int level = histogram.findLevel(minimumLevel, endLevel, leadingScores.countMissingRows());
        if (level < endLevel - 1 || histogram.getCount(level) > 0) {
            scoreCandidates(level);
        }
        endLevel = level;
        isLevelPartlyScored = false;
        if (isInLeadingLevels) {
            leadingLevel = leadingScores.computeRequiredLevel(scorer);
            if (leadingLevel >= endLevel) {
                isInLeadingLevels = false;
                lastLeadingScore = leadingScores.getLastScore();
            }
        }
        return true;
    }

    private int computeRequiredLevel() {
        if (isInLeadingLevels) {
            return leadingLevel;
        }
        return hits.getMinimumScore() >= lastLeadingScore
                ? END_LEVEL
                : scorer.computeMinimumLevel(hits.getMinimumScore(), Margin.DEEP);
    }

    /** Scores the candidates in [level, endLevel), which is a single level after the leading ones. */
    private void scoreCandidates(int level) {
        for (SourceScan scan : scans) {
            for (int index = 0; index < scan.candidates.count; ) {
                index = scan.candidates.selectRows(index, (byte) level, (byte) (endLevel - 1), buffer);
                if (buffer.count == 0) {
                    break;
                }
                offerRows(scan.layout.source(), level);
            }
        }
    }

    /** Far more rows are visible than score high enough to matter, so the score is tested first. */
    private void offerRows(SourceRows source, int level) {
        float minimumScore = isInLeadingLevels
                ? Math.min(leadingScores.getMinimumScore(), hits.getMinimumScore())
                : hits.getMinimumScore();
        scorer.scoreRows(source, minimumScore, buffer);
        if (buffer.count == 0) {
            return;
        }
        source.removeInvisibleRows(buffer);
        if (isInLeadingLevels) {
            leadingScores.addScores(buffer);
        } else {
            buffer.retainRows(i -> buffer.scores[i] < lastLeadingScore
                    && level >= scorer.computeMinimumLevel(buffer.scores[i], Margin.DEEP));
        }
        hits.offerHits(source, buffer);
    }

    private void removeCandidatesBelow(int level) {
        candidateCount = 0;
        for (SourceScan scan : scans) {
            CandidateList candidates = scan.candidates;
            candidates.retainRows(0, i -> candidates.levels[i] >= level && candidates.levels[i] < endLevel);
            scan.resolvedCount = candidates.count;
            candidateCount += candidates.count;
        }
    }

    private void predictMinimumLevel() {
        nextPredictionMatchCount = PREDICTION_INTERVAL_FACTOR * scannedMatchCount;
        resolveCandidates();
        double groupSize = hasLists ? Math.max(1, targetCount / LIST_GROUP_COUNT) : 1;
        minimumLevel = histogram.predictLevel(
                minimumLevel, endLevel, targetCount, Math.min(1, scannedMatchCount / totalMatchCount), groupSize);
    }

    private void resolveCandidates() {
        for (SourceScan scan : scans) {
            scan.resolveSlots();
        }
    }

    /** Leaves the lower levels to a later scan. If only one level is left, its rows need no order and are scored now. */
    private void shrinkCandidates() {
        resolveCandidates();
        if (minimumLevel == endLevel - 1) {
            isLevelPartlyScored = true;
            scoreCandidates(minimumLevel);
            removeCandidatesBelow(END_LEVEL);
        } else {
            minimumLevel =
                    Math.min(endLevel - 1, histogram.findLevel(minimumLevel, endLevel, MAX_CANDIDATE_COUNT / 2) + 1);
            removeCandidatesBelow(minimumLevel);
        }
    }

    private final class SourceScan implements SourceSearch {
        final BlockLayout layout;
        final CandidateList candidates;
        /** The candidates up to here are rows that the histogram includes; the later ones are slots. */
        int resolvedCount;

        SourceScan(BlockLayout layout) {
            this.layout = layout;
            int matchCount = layout.source().getEstimatedMatchCount();
            candidates = new CandidateList(
                    (int) Math.min(matchCount, EXPECTED_EXCESS * targetCount * matchCount / (totalMatchCount + 1)));
        }

        @Override
        public ScanRange getScanRange() {
            return layout.getScanRange();
        }

        @Override
        public void searchBlocks(int firstBlock, int endBlock) {
            SourceRows source = layout.source();
            for (int block = firstBlock; block < endBlock; ) {
                // A low minimum level admits most rows, so the first steps are small.
                int stopBlock = Math.min(endBlock, block + Math.clamp(scannedBlockCount, 1, BlockMasks.CAPACITY));
                scannedBlockCount += stopBlock - block;
                double matchCount = layout.scanBlocks(block, stopBlock, minimumLevel, buffer, candidates);
                // A head's number of matches can be unknown, so it is not part of the scan's progress.
                scannedMatchCount += source.isSegment() ? matchCount : 0;
                if (candidates.count - resolvedCount > MAX_UNRESOLVED_COUNT) {
                    resolveSlots();
                }
                if (scannedMatchCount > nextPredictionMatchCount) {
                    predictMinimumLevel();
                }
                if (candidateCount > MAX_CANDIDATE_COUNT) {
                    shrinkCandidates();
                }
                block = stopBlock;
            }
        }

        void resolveSlots() {
            if (resolvedCount == candidates.count) {
                return;
            }
            layout.resolveSlots(candidates, resolvedCount, minimumLevel);
            SourceRows source = layout.source();
            if (!source.isSegment()) {
                candidates.retainRows(resolvedCount, i -> source.isMatch(candidates.rows[i]));
            }
            histogram.addRows(candidates, resolvedCount);
            candidateCount += candidates.count - resolvedCount;
            resolvedCount = candidates.count;
        }
    }
}
