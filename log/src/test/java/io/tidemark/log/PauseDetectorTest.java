package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    @Test
    void processIsUnsteadyFromAPauseUntilItHasSettled() {
        PauseDetector detector = new PauseDetector(0);
        long resumeNanos = PauseDetector.MIN_PAUSE_NANOS;
        assertThat(detector.isRunningSteadily(resumeNanos - 1)).isTrue();
        assertThat(detector.isRunningSteadily(resumeNanos))
                .as("before the tick")
                .isFalse();

        detector.recordTick(resumeNanos);
        assertThat(detector.isRunningSteadily(resumeNanos + 1)).isFalse();
        assertThat(detector.isRunningSteadily(resumeNanos + PauseDetector.SETTLE_NANOS))
                .isTrue();
    }
}
