package io.tidemark.platform;

import com.google.common.base.Ticker;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Limits work that has no deadline to a share of the cores that other work leaves idle. A low thread priority is not enough:
 * on a saturated machine every wake-up waits for a core. See {@code journal/delta-backlog.md}. Thread-safe.
 */
public final class CpuBudget {
    private static final double SPARE_CORE_SHARE = 0.3;
    /** The work still advances on a saturated machine. */
    private static final double MIN_CORE_COUNT = 0.5;
    /** While other work uses less of the machine, there is no limit. */
    private static final double MIN_OTHER_UTILIZATION = 0.3;

    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final ScopedValue<Task> CURRENT_TASK = ScopedValue.newInstance();

    private final Supplier<CpuUsage> usageReader;
    private final Ticker ticker;

    // Guarded by this.
    private long sampleNanos;
    private long sampledBusyNanos;
    private long spentNanos;
    private double allowedCoreCount = Double.POSITIVE_INFINITY;
    private long resumeNanos;

    private static final class Task {
        final CpuBudget budget;
        long chargedCpuNanos = readThreadCpuNanos();

        Task(CpuBudget budget) {
            this.budget = budget;
        }
    }

    public CpuBudget() {
        this(CpuUsage::readUsage, Ticker.systemTicker());
    }

    CpuBudget(Supplier<CpuUsage> usageReader, Ticker ticker) {
        this.usageReader = usageReader;
        this.ticker = ticker;
        sampleNanos = ticker.read();
        resumeNanos = sampleNanos;
        sampledBusyNanos = usageReader.get().busyNanos();
    }

    /** Runs {@code task} on the calling thread, which then waits in {@link #chargeCurrentTask}. */
    public <T, X extends Throwable> T callTask(ScopedValue.CallableOp<T, X> task) throws X {
        return ScopedValue.where(CURRENT_TASK, new Task(this)).call(task);
    }

    /** Runs {@code step} without a pause, and then spends its CPU time. */
    public void runStep(Runnable step) {
        long startCpuNanos = readThreadCpuNanos();
        step.run();
        spendCpu(readThreadCpuNanos() - startCpuNanos);
    }

    /** Within a budget's task, spends the thread's CPU time since the last call. Otherwise it does nothing. */
    public static void chargeCurrentTask() {
        if (CURRENT_TASK.isBound()) {
            Task task = CURRENT_TASK.get();
            long cpuNanos = readThreadCpuNanos() - task.chargedCpuNanos;
            task.chargedCpuNanos += cpuNanos;
            task.budget.spendCpu(cpuNanos);
        }
    }

    private static long readThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Blocks until the budget covers {@code cpuNanos} that have just been used, or the thread is interrupted. */
    public void spendCpu(long cpuNanos) {
        LockSupport.parkNanos(reserveCpu(cpuNanos));
    }

    /** Returns the time to wait. */
    synchronized long reserveCpu(long cpuNanos) {
        long nowNanos = ticker.read();
        spentNanos += cpuNanos;
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            updateLimit(nowNanos);
        }
        long startNanos = nowNanos + Math.max(resumeNanos - nowNanos, -cpuNanos);
        resumeNanos = startNanos + (long) (cpuNanos / allowedCoreCount);
        return Math.max(0, resumeNanos - nowNanos);
    }

    private void updateLimit(long nowNanos) {
        CpuUsage usage = usageReader.get();
        double otherCoreCount = (double) (usage.busyNanos() - sampledBusyNanos - spentNanos) / (nowNanos - sampleNanos);
        allowedCoreCount = otherCoreCount <= MIN_OTHER_UTILIZATION * usage.coreCount()
                ? Double.POSITIVE_INFINITY
                : Math.max(MIN_CORE_COUNT, SPARE_CORE_SHARE * (usage.coreCount() - otherCoreCount));
        sampleNanos = nowNanos;
        sampledBusyNanos = usage.busyNanos();
        spentNanos = 0;
    }
}
