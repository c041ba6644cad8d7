package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.query.Deadline;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayGuardTest {
    private static final Deadline DEADLINE = new Deadline(0, 5_000);

    private long monotonicMs;
    private long wallMs;
    private final PauseDetector pauses = new PauseDetector(
            new Ticker() {
                @Override
                public long read() {
                    return TimeUnit.MILLISECONDS.toNanos(monotonicMs);
                }
            },
            () -> Instant.ofEpochMilli(wallMs));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheRequestsThatMayHaveWaitedForAPause(boolean isSuspension) {
        DelayGuard uploading = readRequestHead();
        wallMs += 15_000;
        monotonicMs += isSuspension ? 0 : 15_000;
        DelayGuard beforeTick = readRequestHead();
        assertRefused(beforeTick);
        runTicks(3);
        DelayGuard afterTick = readRequestHead();
        runTicks(1);

        assertThat(readRequestHead().limitDeadline(DEADLINE).getExpiryNanos())
                .isGreaterThanOrEqualTo(DEADLINE.getExpiryNanos());
        assertRefused(uploading);
        assertRefused(beforeTick);
        assertRefused(afterTick);
    }

    @Test
    void aShorterPauseCountsAgainstTheTimeout() {
        monotonicMs += 4_000;
        long startNanos = System.nanoTime();

        long expiryNanos = readRequestHead().limitDeadline(DEADLINE).getExpiryNanos();

        assertThat(expiryNanos - TimeUnit.SECONDS.toNanos(1)).isBetween(0L, System.nanoTime() - startNanos);
    }

    @Test
    void recurringPausesDoNotAccumulate() {
        for (int count = 0; count < 100; count++) {
            monotonicMs += 400;
            runTicks(3);
        }

        assertThat(pauses.sumPausesSince(pauses.getBaselineNanos())).isEqualTo(TimeUnit.MILLISECONDS.toNanos(500));
    }

    private static void assertRefused(DelayGuard guard) {
        assertThatThrownBy(() -> guard.limitDeadline(DEADLINE)).hasMessageContaining("was paused for 15");
    }

    private DelayGuard readRequestHead() {
        long baselineNanos = pauses.getBaselineNanos();
        return new DelayGuard(() -> pauses.sumPausesSince(baselineNanos), () -> true, () -> false);
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            monotonicMs += ConnectionMonitor.CHECK_INTERVAL_MS;
            wallMs += ConnectionMonitor.CHECK_INTERVAL_MS;
            pauses.recordTick();
        }
    }
}
