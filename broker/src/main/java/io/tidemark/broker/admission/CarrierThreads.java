package io.tidemark.broker.admission;

import java.util.concurrent.locks.LockSupport;

/** Virtual threads are not preempted, so one that computes for long without blocking must release its carrier thread. */
public final class CarrierThreads {
    private static final int YIELD_INTERVAL_BITS = 18;

    private CarrierThreads() {}

    /** Lets other virtual threads run once in each 256 KiB that the caller processes. */
    public static void yieldAfterBytes(long previousTotalBytes, long totalBytes) {
        if (previousTotalBytes >> YIELD_INTERVAL_BITS != totalBytes >> YIELD_INTERVAL_BITS) {
            // Thread.yield can requeue on the carrier's own queue, which then keeps it from the shared one.
            LockSupport.parkNanos(1_000);
        }
    }
}
