package io.tidemark.benchmarks.goodput;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Hit;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The measurements of one rate.
 *
 * @param sendDelay how late the replayer sent queries; if it is high, the replayer is the bottleneck
 * @param writeSendDelay the same for writes, which also wait for the acknowledgment of the previous write to their document
 * @param workloadPassCount the share of the workload replayed so far; above 1, requests have repeated
 */
public record TrialReport(
        double rate,
        double durationSeconds,
        double changesPerSecond,
        LatencySummary queries,
        LatencySummary writes,
        LatencySummary staleness,
        LatencySummary minTsQueries,
        LatencySummary sendDelay,
        LatencySummary writeSendDelay,
        Map<String, LatencySummary> queriesByGroup,
        Answers answers,
        Backlog backlog,
        Map<String, Double> cpuSeconds,
        double workloadPassCount) {

    TrialReport withAnswers(Answers checkedAnswers) {
        return new TrialReport(
                rate,
                durationSeconds,
                changesPerSecond,
                queries,
                writes,
                staleness,
                minTsQueries,
                sendDelay,
                writeSendDelay,
                queriesByGroup,
                checkedAnswers,
                backlog,
                cpuSeconds,
                workloadPassCount);
    }

    /** The mean vector recall of {@code sampleCount} queries. */
    public record Recall(
            int sampleCount,
            @JsonProperty("at_10") double at10,
            @JsonProperty("at_100") double at100) {
        /** Covers float rounding; distinct cosines near the top of a ranking differ by more. */
        private static final float TIE_TOLERANCE = 2e-6f;

        /** Counts a hit that ties with the last exact one as found, because a peer cannot order ties by id. */
        public static Recall computeWithTies(List<Hit> exactTop100, List<Hit> top100) {
            return new Recall(1, computeShare(exactTop100, top100, 10), computeShare(exactTop100, top100, 100));
        }

        private static double computeShare(List<Hit> exactHits, List<Hit> hits, int depth) {
            int count = Math.min(depth, exactHits.size());
            if (count == 0) {
                return 1;
            }
            float minScore = exactHits.get(count - 1).score() - TIE_TOLERANCE;
            return hits.stream()
                            .limit(count)
                            .filter(hit -> hit.score() >= minScore)
                            .count()
                    / (double) count;
        }

        public Recall combineWith(Recall other) {
            int total = sampleCount + other.sampleCount;
            return new Recall(
                    total,
                    (at10 * sampleCount + other.at10 * other.sampleCount) / total,
                    (at100 * sampleCount + other.at100 * other.sampleCount) / total);
        }
    }

    /** The sampled answers, with the first few violations. */
    public record Answers(
            int checkedCount,
            long wrongCount,
            List<String> violations,
            int refusedProbeCount,
            Map<String, Recall> recallByGroup) {
        static final Answers NONE = new Answers(0, 0, List.of(), 0, Map.of());
    }

    /** @param growthRowsPerSecond the change in mean delta rows from the trial's first half to its second */
    public record Backlog(
            int sampleCount, long maxDeltaRowCount, double growthRowsPerSecond, long mergeCount, long segmentCount) {
        /** Summarizes status samples that were taken evenly over {@code duration}. */
        public static Backlog of(List<ClusterStatus> samples, Duration duration) {
            if (samples.size() < 2) {
                return new Backlog(samples.size(), 0, 0, 0, 0);
            }
            int middle = samples.size() / 2;
            double growth = computeMeanRows(samples.subList(middle, samples.size()))
                    - computeMeanRows(samples.subList(0, middle));
            return new Backlog(
                    samples.size(),
                    samples.stream()
                            .mapToLong(ClusterStatus::deltaRowCount)
                            .max()
                            .orElseThrow(),
                    growth / (duration.toMillis() / 2000.0),
                    samples.getLast().mergeCount() - samples.getFirst().mergeCount(),
                    samples.getLast().segmentCount());
        }

        private static double computeMeanRows(List<ClusterStatus> samples) {
            return samples.stream()
                    .mapToLong(ClusterStatus::deltaRowCount)
                    .average()
                    .orElseThrow();
        }
    }
}
