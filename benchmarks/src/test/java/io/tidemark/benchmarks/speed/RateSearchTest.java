package io.tidemark.benchmarks.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    private static final class SimulatedTrials implements RateSearch.Trials {
        final double shortCapacity;
        final double fullCapacity;
        Duration remainingTime = Duration.ofSeconds(390);

        SimulatedTrials(double shortCapacity, double fullCapacity) {
            this.shortCapacity = shortCapacity;
            this.fullCapacity = fullCapacity;
        }

        @Override
        public boolean runShortTrial(double rate) {
            remainingTime = remainingTime.minusSeconds(7);
            return rate <= shortCapacity;
        }

        @Override
        public boolean runFullTrial(double rate) {
            remainingTime = remainingTime.minusSeconds(rate <= fullCapacity ? 70 : 40);
            return rate <= fullCapacity;
        }

        @Override
        public Duration getRemainingTime() {
            return remainingTime;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 190, 520, 900, 3300, 12_000})
    void findsTheCapacityWithinTheTimeLimit(int capacity) {
        SimulatedTrials trials = new SimulatedTrials(1.15 * capacity, capacity);

        RateSearch.Result result = RateSearch.findGoodput(500, trials);

        assertThat(result.goodput()).isBetween(0.95 * capacity, (double) capacity);
        assertThat(result.failedRate()).isGreaterThan(capacity);
        assertThat(trials.remainingTime.isNegative()).isFalse();
    }

    @Test
    void shortTrialsAloneEstablishNoGoodput() {
        assertThat(RateSearch.findGoodput(500, new SimulatedTrials(1000, 0)).goodput())
                .isZero();
    }
}
