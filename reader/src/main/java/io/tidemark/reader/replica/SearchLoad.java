package io.tidemark.reader.replica;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The cores that a reader keeps for its searches. Bulk writes and background work get the rest. Thread-safe. */
final class SearchLoad {
    /** Searches that use half of their cores rarely wait for one. */
    private static final int HEADROOM_FACTOR = 2;

    private static final long TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier busyNanos;
    private final Ticker ticker;

    // Guarded by this.
    private long sampleNanos;
    private long sampledBusyNanos;
    private double meanRunningCount;

    /** @param busyNanos returns the elapsed time of all searches so far, summed over the threads */
    SearchLoad(LongSupplier busyNanos, Ticker ticker) {
        this.busyNanos = busyNanos;
        this.ticker = ticker;
        sampleNanos = ticker.read();
    }

    synchronized double getReservedCoreCount() {
        long elapsedNanos = ticker.read() - sampleNanos;
        if (elapsedNanos > 0) {
            long newBusyNanos = busyNanos.getAsLong() - sampledBusyNanos;
            double weight = -Math.expm1((double) -elapsedNanos / TIME_CONSTANT_NANOS);
            meanRunningCount += weight * ((double) newBusyNanos / elapsedNanos - meanRunningCount);
            sampleNanos += elapsedNanos;
            sampledBusyNanos += newBusyNanos;
        }
        return HEADROOM_FACTOR * meanRunningCount;
    }
}
