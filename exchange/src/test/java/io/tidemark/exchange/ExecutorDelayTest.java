package io.tidemark.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ExecutorDelayTest {
    private static final long MS = 1_000_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos;
    private final ExecutorDelay delay = new ExecutorDelay(tasks::add, () -> nowNanos);

    @Test
    void reportsAStandingQueueUntilItEnds() {
        for (int i = 0; i < 10; i++) {
            runProbe(50 * MS);
        }
        assertThat(delay.measureDelayNanos()).isBetween(40 * MS, 50 * MS);
        runProbe(0);
        assertThat(delay.measureDelayNanos()).isZero();
    }

    @Test
    void forgetsAPauseWhileIdle() {
        runProbe(500 * MS);
        nowNanos += 1_000 * MS;
        assertThat(delay.measureDelayNanos()).isLessThan(MS);
    }

    private void runProbe(long waitNanos) {
        nowNanos += ExecutorDelay.PROBE_INTERVAL_NANOS;
        delay.measureDelayNanos();
        nowNanos += waitNanos;
        delay.measureDelayNanos();
        assertThat(tasks).hasSize(1);
        tasks.remove().run();
    }
}
