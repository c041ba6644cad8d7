package io.tidemark.platform;

import com.google.common.base.Ticker;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * Limits a process's flushes, merges, downloads and scrubbing to the share of CPU and disk time that its searches leave, by default
 * at least {@link #MIN_SHARE}. A task holds nothing while it waits for I/O or for the budget, so none can block another.
 * See {@code journal/background-budget.md}. Thread-safe.
 */
public final class BackgroundBudget {
    /** The longest pause of a task. */
    static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Unused budget is kept for this long, so that a short task never pauses. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** At a share of a few percent, one step of a task causes a debt of seconds. */
    private static final long MAX_SMALL_SHARE_DEBT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A paused task wakes this often, so {@link TaskActivity} does not count it as blocked. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final double MIN_SHARE = 1.0 / 8;
    private static final ScopedValue<Task> CURRENT_TASK = ScopedValue.newInstance();

    private final int coreCount;
    private final double minShare;
    private final long maxDebtNanos;
    private final DoubleSupplier spareTimeShare;
    private final Ticker ticker;

    /** When the budget covers all charges so far. Guarded by this. */
    private long resumeNanos;

    /** @param spareTimeShare returns the share of the time, from 0 to 1, that the process's searches leave */
    public BackgroundBudget(DoubleSupplier spareTimeShare) {
        this(Runtime.getRuntime().availableProcessors(), spareTimeShare, Ticker.systemTicker());
    }

    BackgroundBudget(int coreCount, DoubleSupplier spareTimeShare, Ticker ticker) {
        this(coreCount, MIN_SHARE, MAX_DEBT_NANOS, spareTimeShare, ticker);
    }

    private BackgroundBudget(
            int coreCount, double minShare, long maxDebtNanos, DoubleSupplier spareTimeShare, Ticker ticker) {
        this.coreCount = coreCount;
        this.minShare = minShare;
        this.maxDebtNanos = maxDebtNanos;
        this.spareTimeShare = spareTimeShare;
        this.ticker = ticker;
        resumeNanos = ticker.read();
    }

    /** @param share returns a positive share of {@code coreCount}, which may be below {@link #MIN_SHARE} */
    public static BackgroundBudget createWithoutMinimum(int coreCount, DoubleSupplier share) {
        return new BackgroundBudget(coreCount, 0, MAX_SMALL_SHARE_DEBT_NANOS, share, Ticker.systemTicker());
    }

    /** Runs {@code operation} on the calling thread, which may pause first and in {@link #chargeCurrentTask}. */
    public <T, X extends Throwable> T callTask(ScopedValue.CallableOp<T, X> operation) throws X {
        pauseThread(chargeTime(0, 0));
        Task task = new Task();
        try {
            return ScopedValue.where(CURRENT_TASK, task).call(operation);
        } finally {
            var _ = task.chargeUsedTime();
        }
    }

    /** As {@link #callTask}. */
    public void runTask(Runnable operation) {
        var _ = callTask(() -> {
            operation.run();
            return true;
        });
    }

    /** Within a task, pauses until the budget covers its time so far. The caller must hold no lock that a search needs. */
    public static void chargeCurrentTask() {
        if (CURRENT_TASK.isBound()) {
            CURRENT_TASK.get().awaitBudget();
        }
    }

    public static boolean isInTask() {
        return CURRENT_TASK.isBound();
    }

    /** Within a task, adds the time that it has waited for the disk to its next pause. */
    static void recordDiskWait(long waitNanos) {
        if (CURRENT_TASK.isBound()) {
            CURRENT_TASK.get().diskNanos += waitNanos;
        }
    }

    /** Returns the pause after which the budget covers the time that has just been used. */
    synchronized long chargeTime(long cpuNanos, long diskNanos) {
        long nowNanos = ticker.read();
        double allowedCoreCount = getShare() * coreCount;
        long debtNanos =
                Math.max(resumeNanos - nowNanos, -cpuNanos - MAX_CREDIT_NANOS) + (long) (cpuNanos / allowedCoreCount);
        long diskPauseNanos = (long) (diskNanos / getShare()) - diskNanos;
        if (diskPauseNanos > 0) {
            debtNanos = Math.max(0, debtNanos) + diskPauseNanos;
        }
        resumeNanos = nowNanos + Math.min(debtNanos, getShare() < 1 ? maxDebtNanos : MAX_DEBT_NANOS);
        return Math.max(0, resumeNanos - nowNanos);
    }

    /** Ends early on an interrupt, or once all time is spare. */
    private void pauseThread(long pauseNanos) {
        long endNanos = System.nanoTime() + pauseNanos;
        for (long remainingNanos = pauseNanos;
                remainingNanos > 0 && getShare() < 1 && !Thread.currentThread().isInterrupted();
                remainingNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(Math.min(remainingNanos, POLL_INTERVAL_NANOS));
        }
    }

    private double getShare() {
        return Math.max(minShare, spareTimeShare.getAsDouble());
    }

    private final class Task {
        private long diskNanos;
        private long chargedCpuNanos = readThreadCpuNanos();

        void awaitBudget() {
            pauseThread(chargeUsedTime());
        }

        long chargeUsedTime() {
            long cpuNanos = readThreadCpuNanos() - chargedCpuNanos;
            chargedCpuNanos += cpuNanos;
            long pauseNanos = chargeTime(cpuNanos, diskNanos);
            diskNanos = 0;
            return pauseNanos;
        }
    }

    private static long readThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
