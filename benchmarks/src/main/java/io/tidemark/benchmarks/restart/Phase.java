package io.tidemark.benchmarks.restart;

import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.util.Locale;

/** The outcomes of the requests that ended in one period. */
record Phase(String name, double seconds, LatencySummary queries, LatencySummary writes) {
    private static final double MAX_P99_MS = 150;

    boolean hasNoFailedQuery() {
        return queries.count() > 0 && queries.countRefusals() == 0;
    }

    boolean meetsQueryLatencyGate() {
        return queries.p99Ms() <= MAX_P99_MS;
    }

    boolean meetsWriteLatencyGate() {
        return writes.p99Ms() <= MAX_P99_MS;
    }

    String formatLine() {
        return String.format(
                Locale.ROOT,
                "%s (%.1f s): %d queries, p50 %.0f, p99 %.0f, p99.9 %.0f ms, failed %s; write p99 %.0f ms, failed %s",
                name,
                seconds,
                queries.count(),
                queries.p50Ms(),
                queries.p99Ms(),
                queries.p999Ms(),
                queries.refusals(),
                writes.p99Ms(),
                writes.refusals());
    }

    /** Records consecutive phases, each request in exactly one. Thread-safe. */
    static final class Recorder implements ReplayListener {
        private LatencyDistribution queries = new LatencyDistribution();
        private LatencyDistribution writes = new LatencyDistribution();
        private long startNanos = System.nanoTime();

        /** Also starts the next phase. */
        synchronized Phase endPhase(String name) {
            long nowNanos = System.nanoTime();
            Phase phase = new Phase(
                    name, (nowNanos - startNanos) / 1e9, queries.summarizeLatencies(), writes.summarizeLatencies());
            queries = new LatencyDistribution();
            writes = new LatencyDistribution();
            startNanos = nowNanos;
            return phase;
        }

        @Override
        public synchronized void onWriteCommitted(
                String collection, WriteRequest request, long commitTs, Timing timing) {
            writes.recordNanos(timing.endNanos() - timing.scheduledNanos());
        }

        @Override
        public synchronized void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {
            writes.recordRefusal(failure.getCode());
        }

        @Override
        public synchronized void onPageAnswered(
                QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
            queries.recordNanos(timing.endNanos() - timing.scheduledNanos());
        }

        @Override
        public synchronized void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
            queries.recordRefusal(failure.getCode());
        }
    }
}
