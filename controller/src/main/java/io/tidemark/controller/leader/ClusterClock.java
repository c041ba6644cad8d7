package io.tidemark.controller.leader;

import java.util.concurrent.TimeUnit;

/**
 * Extrapolates the committed timestamps with the monotonic clock. Every member does so, so a new leader continues at
 * real-time speed whatever its wall clock says. The wall clock is read only when the whole cluster starts.
 */
final class ClusterClock {
    /** Leaves over a century below 2^53, however wrong the wall clock is. */
    private static final long MAX_WALL_CLOCK_MICROS = 1L << 52;
    /** Shorter downtime is not skipped, so that pending commit deadlines and cursors survive a quick restart. */
    private static final long MIN_SKIP_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final MemberEnvironment environment;
    private long offsetMicros = Long.MIN_VALUE;
    private boolean isClusterRunning;

    ClusterClock(MemberEnvironment environment) {
        this.environment = environment;
    }

    /** A cut is observed after it was stamped, so the largest offset is the most accurate one. */
    void observeTimestamp(long ts) {
        offsetMicros = Math.max(offsetMicros, ts - environment.readMonotonicMicros());
    }

    /** Records that some process has a view, which rules out a restart of the whole cluster. */
    void markClusterRunning() {
        isClusterRunning = true;
    }

    long readTimestamp() {
        return offsetMicros == Long.MIN_VALUE ? readWallClock() : environment.readMonotonicMicros() + offsetMicros;
    }

    /** Returns the wall clock if the whole cluster appears to have been down for long, and otherwise 0. */
    long findResumeTs() {
        if (isClusterRunning) {
            return 0;
        }
        long wallClockTs = readWallClock();
        return wallClockTs - readTimestamp() > MIN_SKIP_MICROS ? wallClockTs : 0;
    }

    private long readWallClock() {
        return Math.clamp(environment.readWallClockMicros(), 1, MAX_WALL_CLOCK_MICROS);
    }
}
