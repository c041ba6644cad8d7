package io.tidemark.verifier;

import io.tidemark.verifier.history.Exchange;
import io.tidemark.verifier.history.History;
import io.tidemark.verifier.history.HistoryChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The result of a verification. The outcome maps count requests by error code, with {@code ok} for success; every
 * successful read was checked.
 *
 * @param servedSeconds counts the seconds in which most requests to the long-lived collection succeeded
 * @param writeGaps the intervals of 500 ms or more without an acknowledgment in the long-lived collection
 * @param readGaps the same for answers
 */
public record VerificationReport(
        List<String> violations,
        Map<String, Long> writeOutcomes,
        Map<String, Long> readOutcomes,
        Map<String, Availability> availability,
        Map<String, Availability> servedSeconds,
        int collectionCount,
        List<Gap> writeGaps,
        List<Gap> readGaps) {
    public static final int DEFAULT_MIN_SUCCESS_PERCENT = 80;

    private static final int MIN_SERVED_PERCENT = 50;
    private static final long MIN_GAP_NANOS = 500_000_000;

    public record Availability(long successCount, long totalCount) {
        boolean isBelow(int percent) {
            return 100 * successCount < percent * Math.max(1, totalCount);
        }

        Availability add(Availability other) {
            return new Availability(successCount + other.successCount, totalCount + other.totalCount);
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
                new TreeMap<>(Map.of(
                        "writes", countServedSeconds(histories.getFirst().writes().stream(), stopNanos),
                        "searches",
                                countServedSeconds(
                                        histories.getFirst().searches().stream().flatMap(List::stream), stopNanos))),
                histories.size(),
                findGaps(histories.getFirst().writes().stream(), stopNanos),
                findGaps(histories.getFirst().streamReads(), stopNanos));
    }

    /**
     * Describes each kind of request of which less than {@code minSuccessPercent} succeeded in {@code reports} together.
     * A cluster that refuses everything violates no promise, so a run without answers proves nothing. A refusal can take
     * its whole timeout, so an outage has few requests; a kind therefore also fails if it was not served for most of the time.
     */
    public static List<String> checkAvailability(List<VerificationReport> reports, int minSuccessPercent) {
        List<String> failures = new ArrayList<>();
        sumCounts(reports, VerificationReport::availability).forEach((kind, counts) -> {
            if (counts.isBelow(minSuccessPercent)) {
                failures.add("Only %d of %d %s succeeded; at least %d%% must"
                        .formatted(counts.successCount(), counts.totalCount(), kind, minSuccessPercent));
            }
        });
        int minServedPercent = Math.min(minSuccessPercent, MIN_SERVED_PERCENT);
        sumCounts(reports, VerificationReport::servedSeconds).forEach((kind, counts) -> {
            if (counts.isBelow(minServedPercent)) {
                failures.add("Most %s succeeded in only %d of %d seconds; they must in at least %d%%"
                        .formatted(kind, counts.successCount(), counts.totalCount(), minServedPercent));
            }
        });
        return failures;
    }

    private static Map<String, Availability> sumCounts(
            List<VerificationReport> reports, Function<VerificationReport, Map<String, Availability>> selector) {
        Map<String, Availability> totals = new TreeMap<>();
        reports.forEach(report ->
                selector.apply(report).forEach((kind, counts) -> totals.merge(kind, counts, Availability::add)));
        return totals;
    }

    /** A second without a request is not served, because every client was waiting. */
    static Availability countServedSeconds(Stream<? extends Exchange<?, ?>> exchanges, long stopNanos) {
        TreeMap<Long, Integer> marginBySecond = new TreeMap<>();
        exchanges
                .filter(exchange -> stopNanos - exchange.sentNanos() >= 0)
                .forEach(exchange -> marginBySecond.merge(
                        TimeUnit.NANOSECONDS.toSeconds(stopNanos - exchange.sentNanos()),
                        exchange.isAnswered() ? 1 : -1,
                        Integer::sum));
        return new Availability(
                marginBySecond.values().stream().filter(margin -> margin > 0).count(),
                marginBySecond.isEmpty() ? 0 : marginBySecond.lastKey() + 1);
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
