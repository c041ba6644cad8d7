package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoverDelayTest {
    private static final long TIMEOUT_NANOS = TakeoverDelay.MIN_TIMEOUT.toNanos();

    private long flushCount;
    private final TakeoverDelay delay = new TakeoverDelay(() -> flushCount);

    @Test
    void endsOneTimeoutAfterTheOtherProcessLastFlushed() {
        assertThat(delay.hasEnded(0)).isTrue();
        delay.startDelay(0);
        flushCount++;

        assertThat(delay.hasEnded(TIMEOUT_NANOS)).isFalse();
        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS - 1)).isFalse();
        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS)).isTrue();
        flushCount++;
        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS)).isTrue();
    }

    @Test
    void timeoutDoublesAfterARecentDelayButNotAfterAnOldOne() {
        delay.startDelay(0);
        assertThat(delay.hasEnded(TIMEOUT_NANOS)).isTrue();
        long startNanos = TakeoverDelay.MAX_TIMEOUT.toNanos();
        delay.startDelay(startNanos);
        assertThat(delay.hasEnded(startNanos + TIMEOUT_NANOS)).isFalse();
        assertThat(delay.hasEnded(startNanos + 2 * TIMEOUT_NANOS)).isTrue();

        delay.startDelay(3 * startNanos);

        assertThat(delay.hasEnded(3 * startNanos + TIMEOUT_NANOS)).isTrue();
    }

    @Test
    void eachDelayDoublesTheTimeout() {
        delay.startDelay(0);
        delay.startDelay(0);

        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS - 1)).isFalse();
        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS)).isTrue();
    }
}
