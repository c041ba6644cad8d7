package io.tidemark.index.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The period in which a block is verified only once before it is read in place. That keeps damaged offsets from the kernels that
 * check no bounds; {@link VerifiedRead} protects the results. A query starts a new epoch, unless verification would then take more
 * than a small share of the CPU time. Thread-safe.
 */
public final class VerificationEpoch {
    private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Each verified KiB extends the epoch by 4 microseconds of the process's CPU capacity. */
    private static final long NANOS_PER_KIB =
            Math.ceilDiv(4000, Runtime.getRuntime().availableProcessors());

    private static final AtomicLong DURATION_NANOS = new AtomicLong();

    private static volatile long startNanos = System.nanoTime();

    /** Not volatile, because scans read it for each value. The reset of {@link #DURATION_NANOS} publishes it. */
    private static int number = 1;

    private VerificationEpoch() {}

    /** Returns an odd number, so that zeroed memory belongs to no epoch. */
    static int getNumber() {
        return number;
    }

    static void recordVerifiedBytes(long byteCount) {
        DURATION_NANOS.addAndGet(Math.ceilDiv(byteCount, 1024) * NANOS_PER_KIB);
    }

    /** Call it before a query. */
    public static void advanceEpochIfDue() {
        long durationNanos = DURATION_NANOS.get();
        long ageNanos = System.nanoTime() - startNanos;
        if (ageNanos >= MAX_DURATION_NANOS || (durationNanos > 0 && ageNanos >= durationNanos)) {
            advanceEpoch();
        }
    }

    public static synchronized void advanceEpoch() {
        number += 2;
        startNanos = System.nanoTime();
        DURATION_NANOS.set(0);
    }
}
