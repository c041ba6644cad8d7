package io.tidemark.reader.replica;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures the time that a reader's searches leave to bulk writes and background work. Thread-safe. */
final class SearchLoad {
    /** A search that arrives while other work runs waits for it, so searches reserve twice their own time. */
    private static final int HEADROOM_FACTOR = 2;

    private static final long TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A reader that applies an import for a larger share of the time also saturates its cores with seals and garbage collection. */
    private static final double SHARED_BULK_TIME_SHARE = 1.0 / 4;

    /** The searches with which a client follows the progress of its import must not slow that import. */
    private static final double IGNORED_OWN_RUNNING_COUNT = 0.5;

    private final LongSupplier busyNanos;
    private final Ticker ticker;

    // Guarded by this.
    private long sampleNanos;
    private long sampledBusyNanos;
    private double meanRunningCount;
    private long latestCollectionId;
    private long latestReadNanos;
    /** Of the latest read of a collection other than {@link #latestCollectionId}. */
    private long otherReadNanos;

    /** @param busyNanos returns the elapsed time of all searches so far, summed over the threads */
    SearchLoad(LongSupplier busyNanos, Ticker ticker) {
        this.busyNanos = busyNanos;
        this.ticker = ticker;
        sampleNanos = ticker.read();
        latestReadNanos = sampleNanos - TIME_CONSTANT_NANOS;
        otherReadNanos = latestReadNanos;
    }

    synchronized void recordRead(long collectionId) {
        if (collectionId != latestCollectionId) {
            latestCollectionId = collectionId;
            otherReadNanos = latestReadNanos;
        }
        latestReadNanos = ticker.read();
    }

    /** Returns the time share of a collection's bulk writes, which is lower while any other collection is read. */
    synchronized double getBulkTimeShare(long collectionId) {
        long idleNanos = ticker.read() - (collectionId == latestCollectionId ? otherReadNanos : latestReadNanos);
        if (idleNanos < TIME_CONSTANT_NANOS) {
            return Math.min(SHARED_BULK_TIME_SHARE, getSpareTimeShare());
        }
        return computeSpareShare(updateRunningCount() - IGNORED_OWN_RUNNING_COUNT);
    }

    /** Returns a value from 0 to 1. It ignores the core count, because other processes may be using the cores. */
    synchronized double getSpareTimeShare() {
        return computeSpareShare(updateRunningCount());
    }

    private static double computeSpareShare(double runningCount) {
        return Math.clamp(1 - HEADROOM_FACTOR * runningCount, 0, 1);
    }

    /** Returns the recent mean number of running searches. */
    private double updateRunningCount() {
        long elapsedNanos = ticker.read() - sampleNanos;
        if (elapsedNanos > 0) {
            long newBusyNanos = busyNanos.getAsLong() - sampledBusyNanos;
            double weight = -Math.expm1((double) -elapsedNanos / TIME_CONSTANT_NANOS);
            meanRunningCount += weight * ((double) newBusyNanos / elapsedNanos - meanRunningCount);
            sampleNanos += elapsedNanos;
            sampledBusyNanos += newBusyNanos;
        }
        return meanRunningCount;
    }
}
