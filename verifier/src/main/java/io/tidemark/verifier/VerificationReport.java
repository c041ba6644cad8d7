package io.tidemark.verifier;

import io.tidemark.verifier.history.Exchange;
import io.tidemark.verifier.history.History;
import io.tidemark.verifier.history.HistoryChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The result of a verification. The outcome maps count requests by error code, with {@code ok} for success; every
 * successful read was checked.
 *
 * @param writeGaps the intervals of 500 ms or more without an acknowledgment in the long-lived collection
 * @param readGaps the same for answers
 */
public record VerificationReport(
        List<String> violations,
        Map<String, Long> writeOutcomes,
        Map<String, Long> readOutcomes,
        Map<String, Availability> availability,
        int collectionCount,
        List<Gap> writeGaps,
        List<Gap> readGaps) {
    public static final int DEFAULT_MIN_SUCCESS_PERCENT = 80;

    private static final long MIN_GAP_NANOS = 500_000_000;

    public record Availability(long successCount, long requestCount) {
        Availability add(Availability other) {
            return new Availability(successCount + other.successCount, requestCount + other.requestCount);
        }
    }

    public record Gap(long startEpochMs, long durationMs) {}

    /** The first history is that of the long-lived collection, whose traffic ended at {@code stopNanos}. */
    static VerificationReport checkHistories(List<History> histories, long stopNanos) {
        return new VerificationReport(
                histories.stream()
                        .flatMap(history -> HistoryChecker.checkHistory(history).stream())
                        .toList(),
                countOutcomes(histories.stream().flatMap(history -> history.writes().stream())),
                countOutcomes(histories.stream().flatMap(History::streamReads)),
                new TreeMap<>(Map.of(
                        "writes", countSuccesses(histories.stream().flatMap(history -> history.writes().stream())),
                        "reads", countSuccesses(histories.stream().flatMap(History::streamReads)),
                        "searches",
                                countSuccesses(histories.stream()
                                        .flatMap(history -> history.searches().stream())
                                        .flatMap(List::stream)))),
                histories.size(),
                findGaps(histories.getFirst().writes().stream(), stopNanos),
                findGaps(histories.getFirst().streamReads(), stopNanos));
    }

    /**
     * Describes each kind of request of which less than {@code minSuccessPercent} succeeded in {@code reports} together.
     * A cluster that refuses everything violates no promise, so a run without answers proves nothing.
     */
    public static List<String> checkAvailability(List<VerificationReport> reports, int minSuccessPercent) {
        Map<String, Availability> totals = new TreeMap<>();
        reports.forEach(report ->
                report.availability().forEach((kind, counts) -> totals.merge(kind, counts, Availability::add)));
        List<String> failures = new ArrayList<>();
        totals.forEach((kind, counts) -> {
            if (100 * counts.successCount() < minSuccessPercent * Math.max(1, counts.requestCount())) {
                failures.add("Only %d of %d %s succeeded; at least %d%% must"
                        .formatted(counts.successCount(), counts.requestCount(), kind, minSuccessPercent));
            }
        });
        return failures;
    }

    private static Availability countSuccesses(Stream<? extends Exchange<?, ?>> exchanges) {
        LongSummaryStatistics successes =
                exchanges.mapToLong(exchange -> exchange.isAnswered() ? 1 : 0).summaryStatistics();
        return new Availability(successes.getSum(), successes.getCount());
    }

    private static Map<String, Long> countOutcomes(Stream<? extends Exchange<?, ?>> exchanges) {
        return exchanges.collect(Collectors.groupingBy(Exchange::getOutcome, TreeMap::new, Collectors.counting()));
    }

    private static List<Gap> findGaps(Stream<? extends Exchange<?, ?>> exchanges, long stopNanos) {
        long[] successNanos = exchanges
                .filter(exchange -> exchange.isAnswered())
                .mapToLong(Exchange::receivedNanos)
                .sorted()
                .toArray();
        long originEpochMs = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
        List<Gap> gaps = new ArrayList<>();
        for (int index = 1; index < successNanos.length; index++) {
            long gapNanos = successNanos[index] - successNanos[index - 1];
            if (gapNanos >= MIN_GAP_NANOS && stopNanos - successNanos[index - 1] >= MIN_GAP_NANOS) {
                gaps.add(new Gap(originEpochMs + successNanos[index - 1] / 1_000_000, gapNanos / 1_000_000));
            }
        }
        return gaps;
    }
}
