package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.store.ListOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One query's candidates in one partition. A <em>predicting</em> scan keeps them for later scoring, and raises its minimum level so as to end
 * with about a target count. A <em>streaming</em> scan hands them on in batches. Either way their memory is bounded.
 *
 * <p>The threads of a predicting scan may call {@link #addCandidates}, {@link #getScanLevel} and {@link #getReportCount} at once. No other
 * method may be called until they have ended.
 */
final class LevelCollector {
    static final int MAX_CANDIDATE_COUNT = 1 << 17;

    /** The candidates are processed when a scan has added this many, and a quarter of all. */
    private static final int MIN_REPORT_COUNT = 100;
    /** Bounds the buffers that each thread keeps. */
    private static final int MAX_REPORT_COUNT = 1024;

    private final boolean hasListOrder;
    private final boolean usesLists;
    private final double totalMatchCount;
    private final List<CodeScan> scans;

    private Region region = new Region(0, 0, 0, 0);
    private LevelHistogram histogram = LevelHistogram.EMPTY;
    private @Nullable IntSupplier streamConsumer;
    private int minimumLevel;
    private int overflowLevel = -1;
    private double targetCount;

    private double scannedMatchCount;
    private int candidateCount;
    private int nextPredictionCount;

    /** Receives the visible matches of one source, with their scores and estimates. */
    interface RowConsumer {
        /** Returns the score below which a row has no effect. */
        float getMinimumScore();

        void acceptRows(SourceView source, RowBuffer buffer);
    }

    /** @param expectedCount the number of live matches that are expected to be candidates */
    LevelCollector(QuerySearch query, List<SourceMatches> sources, boolean usesLists, double expectedCount) {
        hasListOrder = !sources.isEmpty() && sources.getFirst().view().table().getOrder() instanceof ListOrder;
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
        scannedMatchCount = 0;
        candidateCount = 0;
        nextPredictionCount = MIN_REPORT_COUNT;
        for (CodeScan scan : scans) {
            scan.candidates.clear();
            scan.startScan(newRegion);
        }
        return scans;
    }

    /** Returns the scans that add the lists down to {@code minimumListScore} to the last predicting scan, once. */
    List<CodeScan> extendScan(int minimumListScore) {
        region = new Region(minimumListScore, region.endListScore(), minimumLevel, region.endLevel());
        // The histogram already has a whole scan.
        scannedMatchCount = Double.POSITIVE_INFINITY;
        return scans.stream().filter(scan -> scan.extendScan(region)).toList();
    }

    /** Returns true if the last scan has kept the candidates of the highest levels. */
    boolean hasHighestLevels() {
        return streamConsumer == null && region.endLevel() == QueryCode.END_LEVEL && minimumLevel < QueryCode.END_LEVEL;
    }

    /** Returns the region whose matches are all among the candidates, or were streamed. */
    Region getRegion() {
        return region.withLevels(minimumLevel, region.endLevel());
    }

    /** Returns the highest level that a predicting scan last dropped for lack of memory, or -1. Only a streaming scan is sure to cover it. */
    int getOverflowLevel() {
        return overflowLevel;
    }

    /** Returns the highest level from which [level, endLevel) has about {@code count} live matches, or the minimum level. */
    int findLevel(int endLevel, double count) {
        return histogram.findLevel(minimumLevel, endLevel, count);
    }

    /** Returns the lowest level that the scan needs. It only rises during a scan, so a stale result costs only time. */
    int getScanLevel() {
        int level = minimumLevel;
        return level < region.endLevel() ? level : QueryCode.END_LEVEL;
    }

    /** Returns the number of candidates that a thread should collect for its next {@link #addCandidates}. It too can be stale. */
    int getReportCount() {
        return Math.min(MAX_REPORT_COUNT, MIN_REPORT_COUNT + candidateCount / 4);
    }

    /** Streams or keeps what {@code scan} has found among {@code matchCount} further live matches. */
    synchronized void addCandidates(CodeScan scan, CandidateList candidates, double matchCount) {
        scannedMatchCount += matchCount;
        if (candidates.getCount() == 0) {
            return;
        }
        scan.candidates.addAll(candidates);
        if (streamConsumer != null) {
            minimumLevel = Math.max(minimumLevel, streamConsumer.getAsInt());
            scan.candidates.clear();
            return;
        }
        histogram.addCandidates(candidates, scan.liveMatchesPerCandidate);
        candidateCount += candidates.getCount();
        if (candidateCount >= nextPredictionCount) {
            minimumLevel = histogram.predictLevel(
                    minimumLevel, targetCount, Math.min(1, scannedMatchCount / totalMatchCount), hasListOrder);
            if (candidateCount > MAX_CANDIDATE_COUNT) {
                dropLowestLevels();
                candidateCount = countCandidates();
            }
            nextPredictionCount = candidateCount + getReportCount();
        }
    }

    private int countCandidates() {
        int count = 0;
        for (CodeScan scan : scans) {
            count += scan.candidates.getCount();
        }
        return count;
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

        for (CodeScan scan : scans) {
            scan.candidates.retainLevels(minimumLevel, region.endLevel());
        }
    }

    /** Scores the candidates in {@code scoredRegion}. */
    void scoreCandidates(Region scoredRegion, RowConsumer consumer) {
        for (CodeScan scan : scans) {
            scan.scoreCandidates(scoredRegion, usesLists, consumer);
        }
    }
}
