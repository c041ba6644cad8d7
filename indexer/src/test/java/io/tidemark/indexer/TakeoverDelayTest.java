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
    void eachDelayDoublesTheTimeout() {
        delay.startDelay(0);
        delay.startDelay(0);

        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS - 1)).isFalse();
        assertThat(delay.hasEnded(2 * TIMEOUT_NANOS)).isTrue();
    }
}
