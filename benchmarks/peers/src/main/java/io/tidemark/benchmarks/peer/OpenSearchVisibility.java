package io.tidemark.benchmarks.peer;

import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Refreshes the index, and tracks which batches each copy can search. A refresh writes a marker document with the
 * latest acknowledged timestamp; the replica has caught up with that timestamp once it returns the marker.
 */
final class OpenSearchVisibility implements AutoCloseable {
    private static final String MARKER_PATH = OpenSearchDatabase.INDEX_PATH + "/_doc/marker";
    private static final long POLL_INTERVAL_MS = 100;

    private final OpenSearchNode primary;
    private final OpenSearchNode replica;
    private final AtomicLong acknowledgedTs;
    private final Duration refreshInterval;
    private final ReentrantLock refreshLock = new ReentrantLock();
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
    private volatile long primaryTs;
    private volatile long replicaTs;
    private volatile long lastRefreshNanos = System.nanoTime();

    OpenSearchVisibility(
            OpenSearchNode primary, OpenSearchNode replica, AtomicLong acknowledgedTs, Duration refreshInterval) {
        this.primary = primary;
        this.replica = replica;
        this.acknowledgedTs = acknowledgedTs;
        this.refreshInterval = refreshInterval;
    }

    void startTimers() {
        scheduleTask(() -> {
            if (System.nanoTime() - lastRefreshNanos >= refreshInterval.toNanos()) {
                refreshThrough(acknowledgedTs.get());
            }
        });
        scheduleTask(() -> {
            if (replicaTs < primaryTs) {
                replicaTs = replica.sendRequest("GET", MARKER_PATH + "?realtime=false&preference=_replica", "")
                        .at("/_source/visible_ts")
                        .longValue();
            }
        });
    }

    private void scheduleTask(Runnable task) {
        Runnable tolerantTask = () -> {
            try {
                task.run();
            } catch (TidemarkClientException _) {
                // The next tick retries, and the staleness gate reports the delay.
            }
        };
        var _ = timer.scheduleWithFixedDelay(tolerantTask, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    long getVisibleTs(int copyIndex) {
        return copyIndex == 0 ? primaryTs : replicaTs;
    }

    /** Returns once the primary can search {@code minTs}. Concurrent callers share a refresh. */
    void refreshThrough(long minTs) {
        if (primaryTs >= minTs) {
            return;
        }
        refreshLock.lock();
        try {
            if (primaryTs < minTs) {
                long markerTs = acknowledgedTs.get();
                lastRefreshNanos = System.nanoTime();
                primary.sendRequest("PUT", MARKER_PATH + "?refresh=true", "{\"visible_ts\":" + markerTs + "}");
                primaryTs = markerTs;
            }
        } finally {
            refreshLock.unlock();
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
