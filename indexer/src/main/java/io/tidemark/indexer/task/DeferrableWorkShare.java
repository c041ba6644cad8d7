package io.tidemark.indexer.task;

import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SearchRates;
import io.tidemark.platform.CpuSample;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOSupplier;

/**
 * Decides which share of the indexer's cores the work that can wait gets: large merges, and the tasks of a backlog or an import.
 * While clients search, that is what the machine's other processes leave. See {@code journal/bugs/k39-drain-takes-cores.md}.
 */
public final class DeferrableWorkShare {
    public static final long UPDATE_INTERVAL_MICROS = 500_000;

    private static final long MIN_STEADY_LAG_GROWTH_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** A machine that stays busy must not let the backlog grow until a disk is full. */
    static final long MAX_LAG_GROWTH_MICROS = TimeUnit.MINUTES.toMicros(10);

    /** With less idle time, searches queue for a CPU. */
    private static final double IDLE_CPU_SHARE = 0.2;

    /** In a new process, the JIT compiler takes twice the time of the tasks on top of this, and nothing paces it. */
    private static final double MIN_CPU_SHARE = 0.02;

    /** The large merges of steady writes take up to this multiple of their flushes' time. With less, segments accumulate. */
    private static final double MERGE_TIME_RATIO = 2;

    /** The time constant of {@link #regularCpuCount}, which spans several flushes. */
    private static final long AVERAGING_MICROS = TimeUnit.SECONDS.toMicros(30);

    private final String nodeName;
    private final ControllerClient controller;
    private final int coreCount;
    /** Pacing must not make the flushes of a steady write load fall behind. Without it, the lag varies by one flush interval. */
    private final long maxSteadyLagGrowthMicros;

    private final AtomicBoolean isShareInUse = new AtomicBoolean();
    private final AtomicLong regularCpuNanos = new AtomicLong();
    private volatile double spareShare = 1;
    private volatile boolean hasSearches;

    // Confined to the thread that calls updateShare.
    private List<CpuSample> previousSamples = List.of();
    /** The moving average of the CPUs that {@link #runRegularTask} uses. */
    private double regularCpuCount;

    private long minLagMicros = Long.MAX_VALUE;
    /** Writes before this timestamp are the backlog of a pause or a restart. */
    private long backlogEndTs;

    private CompletableFuture<?> statusRequest = CompletableFuture.completedFuture(true);

    public DeferrableWorkShare(String nodeName, ControllerClient controller, int coreCount, Duration flushInterval) {
        this.nodeName = nodeName;
        this.controller = controller;
        this.coreCount = coreCount;
        maxSteadyLagGrowthMicros = Math.clamp(
                TimeUnit.MICROSECONDS.convert(flushInterval), MIN_STEADY_LAG_GROWTH_MICROS, MAX_LAG_GROWTH_MICROS);
    }

    /** Returns a positive share of {@code coreCount}, up to 1. Thread-safe. */
    public double getShare() {
        isShareInUse.set(true);
        return hasSearches ? spareShare : 1;
    }

    /** Runs a task that is not paced. The deferrable work that it causes raises the minimum share. Thread-safe. */
    public <T> T runRegularTask(IOSupplier<T> task) throws IOException {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        T result = task.get();
        recordRegularTime(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        return result;
    }

    void recordRegularTime(long cpuNanos) {
        regularCpuNanos.addAndGet(cpuNanos);
    }

    /** @param samples one for each limit on the indexer's CPU time; the tightest decides */
    public void updateShare(List<CpuSample> samples) {
        regularCpuCount +=
                (regularCpuNanos.getAndSet(0) / 1e3 - regularCpuCount * UPDATE_INTERVAL_MICROS) / AVERAGING_MICROS;
        double spareCount = coreCount;
        if (!updateUrgency(controller.getView())) {
            for (int i = 0; i < Math.min(samples.size(), previousSamples.size()); i++) {
                CpuSample sample = samples.get(i);
                CpuSample previous = previousSamples.get(i);
                if (sample.cpuCount() > 0 && sample.cpuCount() == previous.cpuCount()) {
                    spareCount = Math.min(spareCount, computeSpareCpuCount(sample, previous));
                } else {
                    spareCount = Math.min(spareCount, spareShare * coreCount);
                }
            }
        }
        previousSamples = samples;
        spareShare = spareCount / coreCount;
        if (isShareInUse.getAndSet(false) && spareShare < 1 && statusRequest.isDone()) {
            statusRequest = controller
                    .getStatus()
                    .thenAccept(
                            status -> hasSearches = SearchRates.sumClientRates(status) >= SearchRates.MIN_BUSY_RATE);
        }
    }

    private double computeSpareCpuCount(CpuSample sample, CpuSample previous) {
        double otherCount = sample.computeOtherProcessCpuCount(previous);
        // An indexer that has its CPUs to itself leaves none of them idle.
        double reservedCount = Math.min(otherCount, IDLE_CPU_SHARE * sample.cpuCount());
        // Saturated processes need more than they use, so the limit also falls until the reserve is idle.
        double adjustedCount = spareShare * coreCount + sample.computeIdleCpuCount(previous) - reservedCount;
        return Math.max(
                Math.max(MIN_CPU_SHARE * sample.cpuCount(), MERGE_TIME_RATIO * regularCpuCount),
                Math.min(adjustedCount, sample.cpuCount() - otherCount - reservedCount));
    }

    /** Returns true if an erasure, a low disk or the growth of the backlog forbids any delay. */
    private boolean updateUrgency(ClusterView view) {
        long latestTs = view.getLatestCut().getTs();
        long flushedTs = latestTs;
        boolean isErasing = false;
        for (int partition :
                Assignments.getPartitions(view, nodeName, Role.INDEXER).stream().toArray()) {
            flushedTs = Math.min(flushedTs, view.getManifest(partition).getFlushedTs());
            isErasing |= view.getErasurePlan().containsTargets(partition);
        }
        long lagMicros = latestTs - flushedTs;
        // A backlog that arose while this indexer could not flush is not the result of its delays.
        boolean isFlushing = !view.isIndexingPaused() && lagMicros > 0;
        if (minLagMicros == Long.MAX_VALUE) {
            backlogEndTs = latestTs;
        }
        long maxGrowthMicros = flushedTs < backlogEndTs ? MAX_LAG_GROWTH_MICROS : maxSteadyLagGrowthMicros;
        minLagMicros = isFlushing ? Math.min(minLagMicros, lagMicros) : Long.MAX_VALUE;
        return isErasing
                || flushedTs < view.getErasurePlan().getFlushTs()
                || !view.getDiskShortages().isEmpty()
                || (isFlushing && lagMicros - minLagMicros > maxGrowthMicros);
    }
}
