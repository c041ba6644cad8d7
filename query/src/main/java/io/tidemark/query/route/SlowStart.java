package io.tidemark.query.route;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Brings a reader that has just started into service. Until its JIT has compiled the lane, it is cold: it gets copies of
 * other replicas' calls, for which no read waits. Once it answers those about as fast as they do, its share of the calls
 * grows linearly. See {@code journal/warm-start.md}. Thread-safe.
 */
final class SlowStart {
    static final int REQUIRED_TIMELY_CALL_COUNT = 500;
    /** Ends the cold phase after this long without a slow call, as on a cluster with little traffic. */
    static final long QUIET_COLD_NANOS = Duration.ofSeconds(20).toNanos();
    /** Ends the cold phase of a reader on a slower machine. */
    static final long MAX_COLD_NANOS = Duration.ofMinutes(2).toNanos();

    static final long RAMP_NANOS = Duration.ofSeconds(20).toNanos();
    static final int MAX_PENDING_SHADOW_COUNT = 2;

    private static final double ALLOWED_LATENCY_RATIO = 1.5;
    private static final long ALLOWED_LATENCY_MARGIN_NANOS =
            Duration.ofMillis(5).toNanos();
    /** One expensive query among cheap ones stays below this. */
    private static final long ALLOWED_EXCESS_NANOS = Duration.ofMillis(200).toNanos();
    /** Uncompiled code would otherwise take the CPU from the compiler, and from other nodes on the machine. */
    private static final int PAUSE_PER_EXCESS = 3;

    private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    private volatile long coldEndNanos;

    // Guarded by this.
    private long coldStartNanos;
    private long nextShadowNanos;
    /** The cumulative sum of latencies above the allowed one. Faster calls reduce it. */
    private long totalExcessNanos;

    private int timelyCallCount;
    private int pendingShadowCount;

    /** Starts as warm. */
    SlowStart(long nowNanos) {
        coldEndNanos = nowNanos - RAMP_NANOS;
        nextShadowNanos = nowNanos;
    }

    synchronized void startColdPhase(long nowNanos) {
        coldStartNanos = nowNanos;
        coldEndNanos = nowNanos + QUIET_COLD_NANOS;
        totalExcessNanos = 0;
        timelyCallCount = 0;
    }

    boolean isCold(long nowNanos) {
        return nowNanos - coldEndNanos < 0;
    }

    /** Returns true with a probability that falls to zero after the cold phase. */
    boolean isWarmingUp(long nowNanos, RandomGenerator random) {
        return nowNanos - coldEndNanos < random.nextLong(RAMP_NANOS);
    }

    boolean hasFullShare(long nowNanos) {
        return nowNanos - coldEndNanos >= RAMP_NANOS;
    }

    /** A call that this method permits must end with {@link #endShadowCall}. */
    synchronized boolean tryBeginShadowCall(long nowNanos) {
        if (pendingShadowCount == MAX_PENDING_SHADOW_COUNT || nowNanos - nextShadowNanos < 0) {
            return false;
        }
        pendingShadowCount++;
        return true;
    }

    /** @param peerLatencyMs the recent latency of the replica that got the original call */
    synchronized void endShadowCall(boolean hasSucceeded, long startNanos, long nowNanos, double peerLatencyMs) {
        pendingShadowCount--;
        if (!isCold(nowNanos)) {
            return;
        }
        long allowedNanos = (long) (ALLOWED_LATENCY_RATIO * peerLatencyMs * 1e6) + ALLOWED_LATENCY_MARGIN_NANOS;
        long excessNanos = nowNanos - startNanos - allowedNanos;
        if (excessNanos > 0) {
            nextShadowNanos = nowNanos + Math.min(MAX_PAUSE_NANOS, PAUSE_PER_EXCESS * excessNanos);
        } else if (!hasSucceeded) {
            return;
        }
        totalExcessNanos = Math.clamp(totalExcessNanos + excessNanos, 0, ALLOWED_EXCESS_NANOS);
        if (totalExcessNanos == ALLOWED_EXCESS_NANOS) {
            timelyCallCount = 0;
            coldEndNanos = coldStartNanos + Math.min(MAX_COLD_NANOS, nowNanos - coldStartNanos + QUIET_COLD_NANOS);
        } else if (++timelyCallCount >= REQUIRED_TIMELY_CALL_COUNT) {
            coldEndNanos = nowNanos;
        }
    }
}
