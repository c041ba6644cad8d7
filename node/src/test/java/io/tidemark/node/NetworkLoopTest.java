package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NetworkLoopTest {
    @Test
    void delaysNoRequestAtLightLoadAndAtMostTwoMillisecondsAtAnyLoad() {
        assertThat(NetworkLoop.computeIntervalNanos(15)).isZero();
        assertThat(NetworkLoop.computeIntervalNanos(100)).isPositive();
        assertThat(NetworkLoop.computeIntervalNanos(Integer.MAX_VALUE)).isBetween(1L, 2_000_000L);
    }
}
