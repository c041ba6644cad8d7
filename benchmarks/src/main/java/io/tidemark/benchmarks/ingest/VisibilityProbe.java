package io.tidemark.benchmarks.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.workload.EqualWeights;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Measures the time from sending each write until a hybrid search has answered at a snapshot that includes it. One
 * search covers all earlier writes, so the result is an upper bound. Thread-safe.
 */
final class VisibilityProbe implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final int TIMEOUT_MS = 30_000;

    private final TidemarkClient client;
    private final String collection;
    private final NavigableMap<Long, Long> sentNanosByCommitTs = new ConcurrentSkipListMap<>();
    private final LatencyDistribution delays = new LatencyDistribution();
    private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runLoop);
    private volatile boolean isClosed;

    private VisibilityProbe(TidemarkClient client, String collection) {
        this.client = client;
        this.collection = collection;
    }

    static VisibilityProbe start(TidemarkClient client, String collection) {
        VisibilityProbe probe = new VisibilityProbe(client, collection);
        probe.thread.start();
        return probe;
    }

    void addWrite(long commitTs, long sentNanos) {
        sentNanosByCommitTs.put(commitTs, sentNanos);
    }

    /** Call it after {@link #close}. */
    LatencySummary summarizeDelays() {
        return delays.summarizeLatencies();
    }

    private void runLoop() {
        while (!isClosed) {
            long startNanos = System.nanoTime();
            try {
                confirmWrites();
            } catch (TidemarkClientException _) {
                // The writes stay unconfirmed, so the refusal adds to their delay.
            }
            Replayer.waitUntil(startNanos + PROBE_INTERVAL.toNanos());
        }
    }

    private void confirmWrites() {
        Map.Entry<Long, Long> latest = sentNanosByCommitTs.lastEntry();
        if (latest == null) {
            return;
        }
        client.search(
                collection,
                EqualWeights.addWeights(SearchRequest.of("refund"))
                        .withMinTs(latest.getKey())
                        .withTimeoutMs(TIMEOUT_MS));
        sentNanosByCommitTs.headMap(latest.getKey(), true).forEach((commitTs, sentNanos) -> {
            delays.recordNanos(System.nanoTime() - sentNanos);
            sentNanosByCommitTs.remove(commitTs);
        });
    }

    /** Confirms the remaining writes, or throws. */
    @Override
    public void close() {
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(thread);
        confirmWrites();
    }
}
