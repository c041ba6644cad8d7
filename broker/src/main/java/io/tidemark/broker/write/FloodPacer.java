package io.tidemark.broker.write;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the large writes to one partition after they have flooded it. Holding them only while the readers lag would keep
 * the readers saturated. The rate falls at each flood and then recovers slowly. See {@code journal/three-failures.md}.
 */
final class FloodPacer {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final double DECREASE_FACTOR = 0.25;
    private static final double MIN_OPERATIONS_PER_NANO = 1000 / 1e9;

    /** A load that has paused for this long starts slowly again. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    // Guarded by this.
    private boolean isInSlowStart;
    private double floodOperationsPerNano = Double.POSITIVE_INFINITY;
    private long floodNanos;
    private long nextWriteNanos;
    private long windowStartNanos;
    private long windowOperationCount;

    FloodPacer(long nowNanos) {
        floodNanos = nowNanos - WINDOW_NANOS;
        nextWriteNanos = nowNanos - IDLE_NANOS;
        windowStartNanos = nowNanos;
    }

    /**
     * Begins a new load at the lowest rate. Readers report a flood only after seconds of it, in which it takes the queries'
     * CPU. Until they report one, writes are delayed but not refused.
     */
    synchronized void startSlowlyIfIdle(long nowNanos) {
        if (nowNanos - nextWriteNanos >= IDLE_NANOS) {
            isInSlowStart = true;
            floodOperationsPerNano = MIN_OPERATIONS_PER_NANO;
            floodNanos = nowNanos;
        }
    }

    /**
     * Returns how long the write must wait. If that exceeds {@code maxWaitNanos}, nothing is reserved.
     *
     * @param isFlooded whether the partition's writes alone make its readers lag now
     */
    synchronized long reserveOperations(int operationCount, boolean isFlooded, long nowNanos, long maxWaitNanos) {
        if (isFlooded && nowNanos - floodNanos >= WINDOW_NANOS) {
            double recentRate = (double) windowOperationCount / Math.max(1, nowNanos - windowStartNanos);
            floodOperationsPerNano = Math.max(MIN_OPERATIONS_PER_NANO, DECREASE_FACTOR * recentRate);
            floodNanos = nowNanos;
            isInSlowStart = false;
        }
        long waitNanos = Math.clamp(nextWriteNanos - nowNanos, 0, isInSlowStart ? maxWaitNanos : Long.MAX_VALUE);
        if (waitNanos <= maxWaitNanos) {
            recordOperations(operationCount, nowNanos);
            double rate = floodOperationsPerNano * Math.pow(2, (nowNanos - floodNanos) / DOUBLING_NANOS);
            nextWriteNanos = nowNanos + waitNanos + (long) (operationCount / rate);
        }
        return waitNanos;
    }

    /** Halves an old window instead of clearing it, so that it always has a sample of the rate. */
    private void recordOperations(int operationCount, long nowNanos) {
        while (nowNanos - windowStartNanos > 2 * WINDOW_NANOS) {
            windowStartNanos += (nowNanos - windowStartNanos) / 2;
            windowOperationCount /= 2;
        }
        windowOperationCount += operationCount;
    }
}
