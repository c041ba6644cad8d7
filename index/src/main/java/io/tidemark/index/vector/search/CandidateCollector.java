package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.store.ListOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One query's candidates in one partition. A <em>predicting</em> scan keeps them for later scoring, and raises its minimum level so as to end
 * with about a target count. A <em>streaming</em> scan hands them on in batches. Either way their memory is bounded.
 */
final class CandidateCollector {
    static final int MAX_CANDIDATE_COUNT = 1 << 17;

    /** The level is predicted again when the scanned matches have grown by this factor. */
    private static final double PREDICTION_INTERVAL_FACTOR = 1.5;

    /** With fewer candidates, a prediction costs more than it saves. */
    private static final int MIN_PREDICTION_COUNT = 100;

    private final QuerySearch query;
    private final boolean usesLists;
    private final double totalMatchCount;
    private final List<CodeScan> scans;

    private Region region = new Region(0, 0, 0, 0);
    private LevelHistogram histogram = LevelHistogram.EMPTY;
    private @Nullable IntSupplier streamConsumer;
    private int minimumLevel;
    private int overflowLevel = -1;
    private double targetCount;
    private int candidateCount;
    private long stepBlockCount;
    private double scannedMatchCount;
    private double nextPredictionMatchCount;

    /** Receives the visible matches of one source, with their scores and estimates. */
    interface RowConsumer {
        /** Returns the score below which a row has no effect. */
        float getMinimumScore();

        void acceptRows(SourceView source, RowBuffer buffer);
    }

    /** @param expectedCount the number of live matches that are expected to be candidates */
    CandidateCollector(QuerySearch query, List<SourceMatches> sources, boolean usesLists, double expectedCount) {
        this.query = query;
        this.usesLists = usesLists;
        double candidateShare = Math.min(1, expectedCount / estimateLiveCount(sources));
        scans = new ArrayList<>(sources.size());
        for (SourceMatches source : sources) {
            scans.add(new CodeScan(query, source, this, candidateShare));
        }
        // A filter's estimate becomes exact when its mask is built.
        totalMatchCount = estimateLiveCount(sources);
    }

    static double estimateLiveCount(List<SourceMatches> sources) {
        double count = 0;
        for (SourceMatches source : sources) {
            count += source.estimateLiveCount();
        }
        return count;
    }

    /** Returns true only if fewer than {@code count} rows match. */
    boolean hasFewerMatches(int count) {
        long matchCount = 0;
        for (int i = 0; i < scans.size() && matchCount < count; i++) {
            matchCount += scans.get(i).countMatches(count);
        }
        return matchCount < count;
    }

    List<CodeScan> startPredictingScan(Region newRegion, double newTargetCount) {
        targetCount = newTargetCount;
        histogram = new LevelHistogram(newRegion.minimumLevel(), newRegion.endLevel());
        return startScan(newRegion, null);
    }

    /** @param consumer scores the candidates so far, and returns a level below which it needs no more */
    List<CodeScan> startScan(Region newRegion, @Nullable IntSupplier consumer) {
        region = newRegion;
        streamConsumer = consumer;
        minimumLevel = newRegion.minimumLevel();
        stepBlockCount = minimumLevel == 0 ? 1 : CodeScanKernels.MAX_BLOCK_COUNT;
        scannedMatchCount = 0;
        nextPredictionMatchCount = 0;
        clearCandidates();
        for (CodeScan scan : scans) {
            scan.selectLists(newRegion);
        }
        return scans;
    }

    /** Returns the region whose matches are all among the candidates, or were streamed. */
    Region getRegion() {
        return region.withLevels(minimumLevel, region.endLevel());
    }

    int getMinimumLevel() {
        return minimumLevel;
    }

    boolean isCollecting() {
        return minimumLevel < region.endLevel();
    }

    /** Returns the highest level that a predicting scan last dropped for lack of memory, or -1. Only a streaming scan is sure to cover it. */
    int getOverflowLevel() {
        return overflowLevel;
    }

    long getStepBlockCount() {
        return stepBlockCount;
    }

    /** Returns the highest level from which [level, endLevel) has about {@code count} live matches, or the minimum level. */
    int findLevel(int endLevel, double count) {
        return histogram.findLevel(minimumLevel, endLevel, count);
    }

    /** @param earlierCount the number of the scan's candidates before this step */
    void recordStep(CodeScan scan, int earlierCount, int blockCount, double liveMatchCount) {
        stepBlockCount += blockCount;
        scannedMatchCount += liveMatchCount;
        if (scan.candidates.getCount() == earlierCount) {
            return;
        }
        candidateCount += scan.candidates.getCount() - earlierCount;
        if (streamConsumer != null) {
            if (candidateCount >= RowBuffer.CAPACITY) {
                flushStream();
            }
            return;
        }
        histogram.addCandidates(scan.candidates, earlierCount, (float) scan.getLiveMatchesPerCandidate());
        if (scannedMatchCount > nextPredictionMatchCount && candidateCount >= MIN_PREDICTION_COUNT) {
            nextPredictionMatchCount = PREDICTION_INTERVAL_FACTOR * scannedMatchCount;
            boolean isClustered = scan.source.view().table().getOrder() instanceof ListOrder;
            minimumLevel = histogram.predictLevel(
                    minimumLevel, targetCount, Math.min(1, scannedMatchCount / totalMatchCount), isClustered);
        }
        if (candidateCount > MAX_CANDIDATE_COUNT) {
            dropLowestLevels();
        }
    }

    /** Passes the remaining candidates of a streaming scan to its consumer. */
    void flushStream() {
        if (streamConsumer != null) {
            minimumLevel = Math.max(minimumLevel, streamConsumer.getAsInt());
            clearCandidates();
        }
    }

    private void dropLowestLevels() {
        int[] levelCounts = new int[QueryCode.END_LEVEL];
        for (CodeScan scan : scans) {
            for (int i = 0; i < scan.candidates.getCount(); i++) {
                levelCounts[scan.candidates.getLevel(i)]++;
            }
        }
        int keptCount = 0;
        for (int level = region.endLevel() - 1; level >= minimumLevel; level--) {
            keptCount += levelCounts[level];
            if (keptCount > MAX_CANDIDATE_COUNT / 4 * 3) {
                overflowLevel = level;
                minimumLevel = level + 1;
            }
        }

        candidateCount = 0;
        for (CodeScan scan : scans) {
            scan.candidates.retainLevels(minimumLevel, region.endLevel());
            candidateCount += scan.candidates.getCount();
        }
    }

    private void clearCandidates() {
        candidateCount = 0;
        for (CodeScan scan : scans) {
            scan.candidates.clear();
        }
    }

    /** Scores the candidates in {@code scoredRegion}. */
    void scoreCandidates(Region scoredRegion, RowConsumer consumer) {
        RowBuffer buffer = query.workspace.buffer;
        for (CodeScan scan : scans) {
            for (int index = 0; index < scan.candidates.getCount(); ) {
                index = scan.selectRows(index, scoredRegion, usesLists, buffer);
                if (buffer.count > 0) {
                    query.scoreRows(scan.source.view(), consumer.getMinimumScore(), buffer);
                    consumer.acceptRows(scan.source.view(), buffer);
                }
            }
        }
    }
}
