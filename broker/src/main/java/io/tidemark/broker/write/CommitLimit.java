package io.tidemark.broker.write;

import java.util.concurrent.TimeUnit;

/**
 * Limits the uncommitted writes while they queue in an overloaded log. It applies only while the broker is refusing writes
 * anyway, and only if it costs little throughput. See {@code journal/k48-commit-latency-in-overload.md}. Not thread-safe.
 */
final class CommitLimit {
    static final int UNLIMITED = Integer.MAX_VALUE;

    private static final int MIN_LIMIT = 512;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SLOW_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final int MIN_SLOW_WINDOW_COUNT = 4;
    private static final int BACKOFF_WINDOW_COUNT = 60;
    private static final double MIN_THROUGHPUT_RATIO = 0.8;

    private int limit = UNLIMITED;
    private double unlimitedCommitsPerNano;
    /** Negative during a backoff. */
    private int slowWindowCount;

    private long windowStartNanos;
    private int commitCount;
    private int slowCommitCount;
    private boolean hasRefusal;

    CommitLimit(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    int getLimit() {
        return limit;
    }

    void recordCommit(long latencyNanos) {
        commitCount++;
        slowCommitCount += latencyNanos > SLOW_COMMIT_NANOS ? 1 : 0;
    }

    void recordRefusal() {
        hasRefusal = true;
    }

    void updateLimit(long nowNanos) {
        if (nowNanos - windowStartNanos < WINDOW_NANOS) {
            return;
        }
        double commitsPerNano = (double) commitCount / (nowNanos - windowStartNanos);
        if (!hasRefusal) {
            slowWindowCount = 0;
        } else if (limit == UNLIMITED) {
            unlimitedCommitsPerNano = commitsPerNano;
            slowWindowCount = 2 * slowCommitCount > commitCount ? slowWindowCount + 1 : 0;
        } else if (commitsPerNano < MIN_THROUGHPUT_RATIO * unlimitedCommitsPerNano) {
            // The latency was that of a disk or a network, not of a queue.
            slowWindowCount = -BACKOFF_WINDOW_COUNT;
        }
        // By Little's law, this many writes take the target latency at the current rate.
        limit = slowWindowCount < MIN_SLOW_WINDOW_COUNT
                ? UNLIMITED
                : Math.max(MIN_LIMIT, (int) (commitsPerNano * TARGET_LATENCY_NANOS));
        windowStartNanos = nowNanos;
        commitCount = 0;
        slowCommitCount = 0;
        hasRefusal = false;
    }
}
