package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A caller retries every 200 ms of virtual time. */
class ReconnectBackoffTest {
    private final ReconnectBackoff backoff = new ReconnectBackoff();

    @Test
    void onlyALongOutageSlowsTheResetsUntilTheNextConnection() {
        assertThat(countResets(0, 2_000)).isEqualTo(10);
        assertThat(countResets(2_000, 60_000)).isLessThan(40);
        assertThat(countResets(60_000, 120_000)).isEqualTo(15);

        backoff.recordConnection();

        assertThat(countResets(120_000, 122_000)).isEqualTo(10);
    }

    private long countResets(long startMs, long endMs) {
        return LongStream.iterate(startMs, timeMs -> timeMs < endMs, timeMs -> timeMs + 200)
                .filter(timeMs -> backoff.tryReset(TimeUnit.MILLISECONDS.toNanos(timeMs)))
                .count();
    }
}
