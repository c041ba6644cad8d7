package io.tidemark.broker.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowStartTest {
    private final SlowStart slowStart = new SlowStart(0);

    private void completeShadowCalls(int callCount, boolean isTimely) {
        for (int i = 0; i < callCount; i++) {
            assertThat(slowStart.tryBeginShadowCall()).isTrue();
            slowStart.endShadowCall(isTimely, 1);
        }
    }

    @Test
    void readerThatServesAtTheFirstContactIsWarm() {
        assertThat(slowStart.isCold(0)).isFalse();
        assertThat(slowStart.isWarmingUp(0)).isFalse();
    }

    @Test
    void timelyShadowCallsEndTheColdPhaseAndLateOnesExtendIt() {
        slowStart.startColdPhase(0);
        completeShadowCalls(SlowStart.REQUIRED_TIMELY_CALL_COUNT - 1, true);
        completeShadowCalls(1, false);
        completeShadowCalls(1, true);
        assertThat(slowStart.isCold(1)).isTrue();
        assertThat(slowStart.isCold(SlowStart.MAX_COLD_NANOS)).isFalse();

        completeShadowCalls(SlowStart.REQUIRED_TIMELY_CALL_COUNT / 4, true);
        assertThat(slowStart.isCold(1)).isFalse();
        assertThat(slowStart.isWarmingUp(0)).isTrue();
        assertThat(slowStart.isWarmingUp(1 + SlowStart.RAMP_NANOS)).isFalse();
    }

    @Test
    void boundsThePendingShadowCalls() {
        for (int i = 0; i < SlowStart.MAX_PENDING_SHADOW_COUNT; i++) {
            assertThat(slowStart.tryBeginShadowCall()).isTrue();
        }
        assertThat(slowStart.tryBeginShadowCall()).isFalse();
    }
}
