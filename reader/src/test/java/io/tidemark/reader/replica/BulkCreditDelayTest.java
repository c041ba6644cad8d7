package io.tidemark.reader.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkCreditDelayTest {
    /** Ten batches start 80 ms apart. */
    @ParameterizedTest
    @CsvSource({"1, 80, 0", "0.5, 40, 0", "0.5, 50, 200", "0, 5, 0", "0, 6, 160", "0, 80, 1000"})
    void delayGrowsByTheTimeAboveTheShareThatSearchesLeave(double spareShare, int batchMs, int expectedDelayMs) {
        BulkCreditDelay delay = new BulkCreditDelay(() -> spareShare, 0);

        for (long startMs = 0; startMs < 800; startMs += 80) {
            delay.recordBatch(MILLISECONDS.toNanos(startMs), MILLISECONDS.toNanos(startMs + batchMs));
        }

        assertThat(delay.getDelayMs(MILLISECONDS.toNanos(800))).isEqualTo(expectedDelayMs);
    }

    @Test
    void delayEndsWithoutFurtherBatches() {
        BulkCreditDelay delay = new BulkCreditDelay(() -> 0, 0);
        long endNanos = MILLISECONDS.toNanos(10_000);

        delay.recordBatch(0, endNanos);

        assertThat(delay.getDelayMs(endNanos + BulkCreditDelay.MAX_DELAY_NANOS)).isZero();
    }
}
