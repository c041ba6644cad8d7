package io.tidemark.query.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private final SlowStart slowStart = new SlowStart(0);
    private long nowNanos;

    @BeforeEach
    void startColdPhase() {
        slowStart.startColdPhase(0);
    }

    private void completeShadowCalls(int callCount, boolean hasSucceeded, int latencyMs, int peerLatencyMs) {
        for (int i = 0; i < callCount; i++) {
            while (!slowStart.tryBeginShadowCall(nowNanos)) {
                nowNanos += MILLISECONDS.toNanos(1);
            }
            long startNanos = nowNanos;
            nowNanos += MILLISECONDS.toNanos(latencyMs);
            slowStart.endShadowCall(hasSucceeded, startNanos, nowNanos, peerLatencyMs);
        }
    }

    @Test
    void readerThatServesAtTheFirstContactIsWarm() {
        SlowStart firstContact = new SlowStart(0);
        assertThat(firstContact.isCold(0)).isFalse();
        assertThat(firstContact.isWarmingUp(0, new SplittableRandom(1))).isFalse();
        assertThat(firstContact.hasFullShare(0)).isTrue();
    }

    @Test
    void latencyNearThePeersEndsTheColdPhaseDespiteAnExpensiveCall() {
        completeShadowCalls(SlowStart.REQUIRED_TIMELY_CALL_COUNT - 2, true, 30, 20);
        completeShadowCalls(1, true, 150, 20);
        assertThat(slowStart.isCold(nowNanos)).isTrue();

        completeShadowCalls(1, true, 30, 20);
        assertThat(slowStart.isCold(nowNanos)).isFalse();
        assertThat(slowStart.hasFullShare(nowNanos + SlowStart.RAMP_NANOS - 1)).isFalse();
        assertThat(slowStart.hasFullShare(nowNanos + SlowStart.RAMP_NANOS)).isTrue();
        assertThat(slowStart.isWarmingUp(nowNanos + SlowStart.RAMP_NANOS, new SplittableRandom(1)))
                .isFalse();
    }

    @Test
    void slowerReaderStaysColdUntilTheLimit() {
        completeShadowCalls(SlowStart.REQUIRED_TIMELY_CALL_COUNT, true, 30, 2);
        assertThat(nowNanos).isGreaterThan(SlowStart.QUIET_COLD_NANOS);
        assertThat(slowStart.isCold(nowNanos)).isTrue();

        while (nowNanos < SlowStart.MAX_COLD_NANOS) {
            completeShadowCalls(1, true, 30, 2);
        }
        assertThat(slowStart.isCold(nowNanos)).isFalse();
    }

    @Test
    void fastRefusalsDoNotShortenTheColdPhase() {
        completeShadowCalls(SlowStart.REQUIRED_TIMELY_CALL_COUNT, false, 1, 2);
        assertThat(slowStart.isCold(nowNanos)).isTrue();
        assertThat(slowStart.isCold(SlowStart.QUIET_COLD_NANOS)).isFalse();
    }

    @Test
    void slowShadowCallsLeaveMostOfTheTimeToTheCompiler() {
        completeShadowCalls(10, true, 100, 2);
        assertThat(nowNanos).isGreaterThan(3 * MILLISECONDS.toNanos(10 * 100));
    }

    @Test
    void boundsThePendingShadowCalls() {
        for (int i = 0; i < SlowStart.MAX_PENDING_SHADOW_COUNT; i++) {
            assertThat(slowStart.tryBeginShadowCall(0)).isTrue();
        }
        assertThat(slowStart.tryBeginShadowCall(0)).isFalse();
    }
}
