package io.tidemark.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All times are virtual. */
class FloodPacerTest {
    private static final long WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final FloodPacer pacer = new FloodPacer(0);
    private long nowNanos;

    /** Returns the writes a second of a client that sends 1,000 operations at a time, back to back. */
    private double sendWrites(int seconds) {
        int writeCount = 0;
        for (long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds); nowNanos < endNanos; writeCount++) {
            nowNanos += pacer.reserveOperations(1000, false, nowNanos, Long.MAX_VALUE) + WRITE_NANOS;
        }
        return (double) writeCount / seconds;
    }

    @Test
    void rateFallsAfterFloodAndRecovers() {
        assertThat(sendWrites(5)).isEqualTo(100);

        pacer.reserveOperations(1000, true, nowNanos, Long.MAX_VALUE);

        assertThat(sendWrites(2)).isBetween(20.0, 30.0);
        sendWrites(60);
        assertThat(sendWrites(2)).isEqualTo(100);
    }

    @Test
    void slowStartDelaysWritesButRefusesNone() {
        pacer.startSlowlyIfIdle(nowNanos);
        assertThat(sendWrites(10)).isBetween(1.0, 1.5);
        assertThat(pacer.reserveOperations(1000, false, nowNanos, 5)).isEqualTo(5);

        sendWrites(150);
        pacer.startSlowlyIfIdle(nowNanos);
        assertThat(sendWrites(2)).isEqualTo(100);
    }

    @Test
    void refusedWriteReservesNothing() {
        pacer.reserveOperations(1000, true, nowNanos, 0);

        long waitNanos = pacer.reserveOperations(1000, false, nowNanos, 0);

        assertThat(waitNanos).isPositive().isEqualTo(pacer.reserveOperations(1000, false, nowNanos, 0));
    }
}
