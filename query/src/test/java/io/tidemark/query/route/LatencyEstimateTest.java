package io.tidemark.query.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyEstimateTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final LatencyEstimate estimate = new LatencyEstimate(0);

    @Test
    void followsSustainedLatencyButNotOneOutlier() {
        for (int index = 0; index < 100; index++) {
            estimate.recordLatency(10 * MILLISECOND_NANOS, index * MILLISECOND_NANOS);
        }
        assertThat(estimate.getLatencyMs(100 * MILLISECOND_NANOS)).isBetween(9.9, 10.0);
        estimate.recordLatency(90 * MILLISECOND_NANOS, 100 * MILLISECOND_NANOS);
        assertThat(estimate.getLatencyMs(100 * MILLISECOND_NANOS)).isBetween(19.0, 21.0);
    }

    @Test
    void avoidedReaderIsTriedAgainAndAvoidedAgainAfterOneSlowCall() {
        estimate.recordLatency(100 * MILLISECOND_NANOS, 10_000 * MILLISECOND_NANOS);
        assertThat(estimate.getLatencyMs(10_000 * MILLISECOND_NANOS)).isGreaterThan(90);
        assertThat(estimate.getLatencyMs(20_000 * MILLISECOND_NANOS)).isLessThan(10);
    }
}
