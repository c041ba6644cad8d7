package io.tidemark.broker.fanout;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Brings a reader that has just started into service. Until its JIT has compiled the lane, it is cold: it gets copies of
 * other replicas' calls, for which no read waits. Once it answers those in time, its share of the calls grows linearly. See
 * {@code journal/three-failures.md}. Thread-safe.
 */
final class SlowStart {
    static final int REQUIRED_TIMELY_CALL_COUNT = 1_000;
    /** Ends the cold phase on a cluster with little traffic, or with calls that are slow on every replica. */
    static final long MAX_COLD_NANOS = Duration.ofSeconds(20).toNanos();

    static final long RAMP_NANOS = Duration.ofSeconds(20).toNanos();
    static final int MAX_PENDING_SHADOW_COUNT = 2;

    private volatile long coldEndNanos;

    // Guarded by this.
    private int timelyCallCount;
    private int pendingShadowCount;

    /** Starts as warm. */
    SlowStart(long nowNanos) {
        coldEndNanos = nowNanos - RAMP_NANOS;
    }

    synchronized void startColdPhase(long nowNanos) {
        coldEndNanos = nowNanos + MAX_COLD_NANOS;
        timelyCallCount = 0;
    }

    boolean isCold(long nowNanos) {
        return nowNanos - coldEndNanos < 0;
    }

    /** Returns true with a probability that falls to zero after the cold phase. */
    boolean isWarmingUp(long nowNanos) {
        return nowNanos - coldEndNanos < ThreadLocalRandom.current().nextLong(RAMP_NANOS);
    }

    /** A call that this method permits must end with {@link #endShadowCall}. */
    synchronized boolean tryBeginShadowCall() {
        if (pendingShadowCount == MAX_PENDING_SHADOW_COUNT) {
            return false;
        }
        pendingShadowCount++;
        return true;
    }

    /** @param isTimely whether the call succeeded before it would have been hedged */
    synchronized void endShadowCall(boolean isTimely, long nowNanos) {
        pendingShadowCount--;
        timelyCallCount = isTimely ? timelyCallCount + 1 : timelyCallCount * 3 / 4;
        if (timelyCallCount >= REQUIRED_TIMELY_CALL_COUNT && isCold(nowNanos)) {
            coldEndNanos = nowNanos;
        }
    }
}
