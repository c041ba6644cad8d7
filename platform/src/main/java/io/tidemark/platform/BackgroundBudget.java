package io.tidemark.platform;

import com.google.common.base.Ticker;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * The CPU time of a process's flushes, merges, downloads and scrubbing: the cores that its searches leave, and at least
 * {@link #MIN_CORE_SHARE} of all. A task holds nothing while it waits for I/O or for the budget, so none can block another.
 * See {@code journal/background-budget.md}. Thread-safe.
 */
public final class BackgroundBudget {
    /** The longest pause of a task. */
    static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Unused budget is kept for this long, so that a short task never pauses. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final double MIN_CORE_SHARE = 0.25;
    private static final ScopedValue<Task> CURRENT_TASK = ScopedValue.newInstance();

    private final int coreCount;
    private final DoubleSupplier reservedCoreCount;
    private final Ticker ticker;

    /** When the budget covers all charges so far. Guarded by this. */
    private long resumeNanos;

    /** @param reservedCoreCount returns the cores that the process's searches need now */
    public BackgroundBudget(DoubleSupplier reservedCoreCount) {
        this(Runtime.getRuntime().availableProcessors(), reservedCoreCount, Ticker.systemTicker());
    }

    BackgroundBudget(int coreCount, DoubleSupplier reservedCoreCount, Ticker ticker) {
        this.coreCount = coreCount;
        this.reservedCoreCount = reservedCoreCount;
        this.ticker = ticker;
        resumeNanos = ticker.read();
    }

    /** Runs {@code operation} on the calling thread, which may pause first and in {@link #chargeCurrentTask}. */
    public <T, X extends Throwable> T callTask(ScopedValue.CallableOp<T, X> operation) throws X {
        LockSupport.parkNanos(chargeCpu(0));
        Task task = new Task();
        try {
            return ScopedValue.where(CURRENT_TASK, task).call(operation);
        } finally {
            var _ = task.chargeThreadCpu();
        }
    }

    /** As {@link #callTask}. */
    public void runTask(Runnable operation) {
        var _ = callTask(() -> {
            operation.run();
            return true;
        });
    }

    /** Within a task, pauses until the budget covers its CPU time so far. The caller must hold no lock that a search needs. */
    public static void chargeCurrentTask() {
        if (CURRENT_TASK.isBound()) {
            LockSupport.parkNanos(CURRENT_TASK.get().chargeThreadCpu());
        }
    }

    /** Returns the pause after which the budget covers {@code cpuNanos} that have just been used. */
    synchronized long chargeCpu(long cpuNanos) {
        long nowNanos = ticker.read();
        double allowedCoreCount = Math.max(MIN_CORE_SHARE * coreCount, coreCount - reservedCoreCount.getAsDouble());
        long debtNanos =
                Math.max(resumeNanos - nowNanos, -cpuNanos - MAX_CREDIT_NANOS) + (long) (cpuNanos / allowedCoreCount);
        resumeNanos = nowNanos + Math.min(debtNanos, MAX_DEBT_NANOS);
        return Math.max(0, resumeNanos - nowNanos);
    }

    private final class Task {
        private long chargedCpuNanos = readThreadCpuNanos();

        long chargeThreadCpu() {
            long cpuNanos = readThreadCpuNanos() - chargedCpuNanos;
            chargedCpuNanos += cpuNanos;
            return chargeCpu(cpuNanos);
        }
    }

    private static long readThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
