package io.tidemark.platform;

import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/**
 * Distinguishes slow tasks from blocked ones. A task that computes or transfers anything uses CPU time, and one that waits
 * for a hung disk or a silent server uses none. Thread-safe.
 */
public final class TaskActivity {
    // Guarded by this.
    private final Map<Long, Long> cpuNanosByThreadId = new HashMap<>();
    private boolean hasActivity;

    /** Runs {@code operation} on the calling thread, which must be a platform thread. */
    public <T, X extends Throwable> T callTask(ScopedValue.CallableOp<T, X> operation) throws X {
        long threadId = Thread.currentThread().threadId();
        synchronized (this) {
            cpuNanosByThreadId.put(threadId, 0L);
        }
        try {
            return operation.call();
        } finally {
            synchronized (this) {
                cpuNanosByThreadId.remove(threadId);
                hasActivity = true;
            }
        }
    }

    /** Returns true if a task has used CPU time since the previous call. */
    public synchronized boolean pollActivity() {
        boolean wasActive = hasActivity;
        hasActivity = false;
        for (Map.Entry<Long, Long> entry : cpuNanosByThreadId.entrySet()) {
            long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(entry.getKey());
            wasActive |= entry.setValue(cpuNanos) != cpuNanos;
        }
        return wasActive;
    }
}
