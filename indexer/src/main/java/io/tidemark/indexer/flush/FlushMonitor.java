package io.tidemark.indexer.flush;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IndexerState;
import io.tidemark.indexer.task.Task;
import io.tidemark.node.NodeConfig;
import io.tidemark.platform.TaskActivity;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the {@link IndexerState} of each heartbeat from the progress of the flushes. It needs no step of the coordinator,
 * which a hung disk can block. Thread-safe. See {@code journal/bugs/cut-off-indexer-keeps-partitions.md}.
 */
public final class FlushMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(FlushMonitor.class);
    private static final long MAX_CLOCK_STEP_MICROS = 1_000_000;
    /** An outage of the store reaches the indexers at different times. One that is about to stall must take over nothing. */
    private static final int DEGRADED_TIMEOUT_DIVISOR = 5;

    private static final int MAX_BACKOFF_FACTOR = 64;

    private final String nodeName;
    private final String address;
    private final ClusterView view;
    private final long flushIntervalMicros;
    private final long timeoutMicros;
    private final TaskActivity activity = new TaskActivity();
    private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);

    // Guarded by this.
    private final Map<Integer, NextFlush> nextFlushes = new HashMap<>();
    private BitSet blockedPartitions = new BitSet();
    private int runningFlushCount;
    private long latestTs;
    /** Cluster time without its jumps, so that a pause of this process or of the controllers expires no timeout. */
    private long nowMicros;

    private long activityMicros;
    private boolean isStalled;
    private boolean needsProbe;
    private long backoffMicros;
    private long backoffEndMicros;

    private static final class NextFlush {
        final long afterTs;
        final long dueMicros;
        long firstFailureMicros = Long.MAX_VALUE;

        NextFlush(long afterTs, long dueMicros) {
            this.afterTs = afterTs;
            this.dueMicros = dueMicros;
        }
    }

    public FlushMonitor(NodeConfig config, ClusterView view) {
        this.nodeName = config.name();
        this.address = config.getAddress();
        this.view = view;
        this.flushIntervalMicros =
                TimeUnit.MICROSECONDS.convert(config.settings().flushInterval());
        this.timeoutMicros = TimeUnit.MICROSECONDS.convert(config.settings().replicaTimeout());
        this.latestTs = view.getLatestCut().getTs();
    }

    /** Runs {@code work}. The activity of every kind of task counts for a running flush, which may wait for its download. */
    public <T> T runTask(Task.Kind kind, IOSupplier<T> work) throws IOException {
        int flushCount = kind == Task.Kind.FLUSH ? 1 : 0;
        addRunningFlushes(flushCount);
        try {
            return activity.callTask(work::get);
        } finally {
            addRunningFlushes(-flushCount);
        }
    }

    private synchronized void addRunningFlushes(int flushCount) {
        runningFlushCount += flushCount;
        if (flushCount != 0) {
            activityMicros = nowMicros;
        }
    }

    public synchronized void recordFlushFailure(int partition) {
        NextFlush flush = nextFlushes.get(partition);
        if (flush != null) {
            flush.firstFailureMicros = Math.min(flush.firstFailureMicros, nowMicros);
        }
    }

    /** Sets the partitions that no indexer can flush before a repair or a migration. */
    public synchronized void setBlockedPartitions(BitSet partitions) {
        blockedPartitions = (BitSet) partitions.clone();
    }

    /** Call it at least once a second. */
    public synchronized IndexerState updateState() {
        long previousTs = latestTs;
        latestTs = view.getLatestCut().getTs();
        nowMicros += Math.min(latestTs - previousTs, MAX_CLOCK_STEP_MICROS);
        if (activity.pollActivity() && runningFlushCount > 0) {
            activityMicros = nowMicros;
        }
        updateNextFlushes();
        long stallMicros = nextFlushes.values().stream()
                .mapToLong(flush ->
                        nowMicros - Math.min(flush.firstFailureMicros, Math.max(flush.dueMicros, activityMicros)))
                .reduce(0, Math::max);
        // The failure of a blocked flush is activity, but does not end the stall.
        if (stallMicros > timeoutMicros || (isStalled && hasFailedFlush())) {
            recordStall();
            return IndexerState.INDEXER_STALLED;
        }
        isStalled = false;
        boolean isDegraded = needsProbe
                || nowMicros < backoffEndMicros
                || hasFailedFlush()
                || stallMicros > timeoutMicros / DEGRADED_TIMEOUT_DIVISOR;
        return isDegraded ? IndexerState.INDEXER_DEGRADED : IndexerState.INDEXER_READY;
    }

    private boolean hasFailedFlush() {
        return nextFlushes.values().stream().anyMatch(flush -> flush.firstFailureMicros <= nowMicros);
    }

    /** A partition without writes also advances its {@code flushed_ts} in every flush interval. */
    private void updateNextFlushes() {
        BitSet partitions = Assignments.hasOtherAddress(view, nodeName, address, Role.INDEXER)
                ? new BitSet()
                : Assignments.getPartitions(view, nodeName, Role.INDEXER);
        partitions.andNot(blockedPartitions);
        nextFlushes.keySet().removeIf(partition -> !partitions.get(partition));
        for (int partition : partitions.stream().toArray()) {
            long flushedTs = view.getManifest(partition).getFlushedTs();
            NextFlush flush = nextFlushes.get(partition);
            if (view.isIndexingPaused() && flushedTs >= view.getErasurePlan().getFlushTs()) {
                nextFlushes.remove(partition);
            } else if (flush == null || flush.afterTs != flushedTs) {
                nextFlushes.put(partition, new NextFlush(flushedTs, nowMicros + flushIntervalMicros));
            }
        }
    }

    /** The backoff doubles while stalls recur, because their cause may be one that the probe misses. */
    private void recordStall() {
        if (!isStalled) {
            LOG.warn("A flush has made no progress for replica_timeout; another indexer may take the partitions");
        }
        if (!needsProbe) {
            long maxBackoffMicros = MAX_BACKOFF_FACTOR * timeoutMicros;
            backoffMicros = nowMicros - backoffEndMicros > maxBackoffMicros
                    ? timeoutMicros
                    : Math.clamp(2 * backoffMicros, timeoutMicros, maxBackoffMicros);
        }
        isStalled = true;
        needsProbe = true;
        backoffEndMicros = nowMicros + backoffMicros;
    }

    /** After a stall, the indexer is degraded until {@code probe} succeeds. The probe may block. */
    public void probeIfNeeded(IORunnable probe) {
        synchronized (this) {
            if (!needsProbe || isStalled) {
                return;
            }
        }
        try {
            probe.run();
        } catch (IOException e) {
            if (warningRate.tryAcquire()) {
                LOG.warn("The indexer still cannot flush: {}", e.toString());
            }
            return;
        }
        LOG.info("The indexer's disk, the object store and the log work again");
        synchronized (this) {
            needsProbe = isStalled;
            // After an outage of the store, the other indexers need this time to retry their flushes.
            backoffEndMicros = Math.max(backoffEndMicros, nowMicros + timeoutMicros);
        }
    }
}
