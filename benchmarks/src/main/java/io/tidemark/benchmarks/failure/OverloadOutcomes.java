package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The latencies of answers, refusals and acknowledgments, each by itself: in total, and for each second. Thread-safe. */
final class OverloadOutcomes implements ReplayListener {
    enum Outcome {
        ANSWER,
        REFUSAL,
        ACKNOWLEDGMENT,
        /** The part of a query's latency that passed in the replayer before it was sent. */
        SEND_DELAY
    }

    private record Key(Outcome outcome, long second) {}

    private static final long ALL_SECONDS = -1;

    private final long startNanos = System.nanoTime();
    private final Map<Key, LatencyDistribution> distributions = new ConcurrentHashMap<>();

    @Override
    public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
        recordLatency(Outcome.ANSWER, timing);
        recordLatency(Outcome.SEND_DELAY, timing);
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        recordLatency(Outcome.REFUSAL, timing);
        recordLatency(Outcome.SEND_DELAY, timing);
    }

    @Override
    public void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {
        recordLatency(Outcome.ACKNOWLEDGMENT, timing);
    }

    LatencySummary summarizeLatencies(Outcome outcome) {
        return getDistribution(outcome, ALL_SECONDS).summarizeLatencies();
    }

    void writeSeries(Path file) throws IOException {
        List<String> rows = new ArrayList<>(
                List.of("elapsed_s,answer_p99_ms,refusal_p99_ms,acknowledgment_p99_ms,send_delay_p99_ms"));
        long lastSecond =
                distributions.keySet().stream().mapToLong(Key::second).max().orElse(ALL_SECONDS);
        for (long second = 0; second <= lastSecond; second++) {
            StringBuilder row = new StringBuilder(Long.toString(second + 1));
            for (Outcome outcome : Outcome.values()) {
                LatencySummary summary = getDistribution(outcome, second).summarizeLatencies();
                row.append(String.format(Locale.ROOT, ",%.1f", summary.p99Ms()));
            }
            rows.add(row.toString());
        }
        Files.write(file, rows);
    }

    private void recordLatency(Outcome outcome, Timing timing) {
        long latencyNanos =
                (outcome == Outcome.SEND_DELAY ? timing.sentNanos() : timing.endNanos()) - timing.scheduledNanos();
        getDistribution(outcome, ALL_SECONDS).recordNanos(latencyNanos);
        getDistribution(outcome, TimeUnit.NANOSECONDS.toSeconds(timing.endNanos() - startNanos))
                .recordNanos(latencyNanos);
    }

    private LatencyDistribution getDistribution(Outcome outcome, long second) {
        return distributions.computeIfAbsent(new Key(outcome, second), _ -> new LatencyDistribution());
    }
}
