package io.tidemark.query.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatJitterTest {
    private static final long MS = 1_000_000;

    @ParameterizedTest
    @CsvSource({"20,0", "40,0", "60,60", "300,200", "5000,0"})
    void lateHeartbeatsExtendTheTimeoutsForAWhileButAnOutageDoesNot(int gapMs, int extensionMs) {
        HeartbeatJitter jitter = new HeartbeatJitter(0);
        jitter.recordGap(gapMs * MS, 0);
        jitter.recordGap(20 * MS, 0);
        assertThat(jitter.getTimeoutExtensionNanos(0)).isEqualTo(extensionMs * MS);
        assertThat(jitter.getTimeoutExtensionNanos(2_000 * MS)).isZero();
    }
}
