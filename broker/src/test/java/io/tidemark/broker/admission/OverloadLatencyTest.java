package io.tidemark.broker.admission;

import static io.tidemark.broker.admission.ReadQueueSimulation.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.tidemark.broker.admission.ReadQueueSimulation.Outcome;
import io.tidemark.broker.admission.ReadQueueSimulation.SimulatedServer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader whose batches have a fixed CPU cost, and a duration that varies as on shared cores. All times are virtual. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3})
class OverloadLatencyTest {
    private static final int GOODPUT = 1_100;

    private final ReadQueueSimulation simulation = new ReadQueueSimulation();
    private final SimulatedServer server = new SimulatedServer(2_500);
    private final ReadQueue queue = new ReadQueue(() -> server.roundTripNanos, 0);

    OverloadLatencyTest(int seed) {
        simulation.random = new SplittableRandom(seed);
        server.batchOverheadNanos = 8 * MS;
        server.batchDeviation = 0.45;
        server.stallNanos = 10 * MS;
    }

    @Test
    void theGoodputIsAnsweredInTime() {
        List<Outcome> outcomes = addLoad(1, 0, 60);
        simulation.runEvents();
        assertThat(computeAnswerP99Ms(outcomes)).isBetween(100.0, 150.0);
        assertThat(countAnswers(outcomes)).isEqualTo(outcomes.size());
    }

    @Test
    void aMinuteAtThreeTimesTheGoodputIsAnsweredInTimeFromItsStart() {
        addLoad(0.7, 0, 60);
        List<Outcome> outcomes = addLoad(3, 63, 123);
        simulation.runEvents();
        assertThat(computeAnswerP99Ms(outcomes)).isLessThan(150);
        assertThat(countAnswers(outcomes) / 60.0).isGreaterThan(0.8 * GOODPUT);
    }

    @Test
    void aLastingMildOverloadIsAnsweredInTime() {
        server.batchDeviation = 0.15;
        addLoad(2.13, 0, 20);
        List<Outcome> outcomes = addLoad(2.13, 20, 40);
        simulation.runEvents();
        assertThat(computeAnswerP99Ms(outcomes)).isLessThan(150);
        assertThat(countAnswers(outcomes) / 20.0).isGreaterThan(1.5 * GOODPUT);
    }

    @Test
    void aLossOfCapacityIsAnsweredInTimeAndRefusalsEndWithIt() {
        server.batchDeviation = 0.15;
        simulation.scheduleEvent(5_000 * MS, () -> server.readsPerSecond = 800);
        simulation.scheduleEvent(20_000 * MS, () -> server.readsPerSecond = 2_500);
        addLoad(0.85, 0, 10);
        List<Outcome> during = addLoad(0.85, 10, 20);
        addLoad(0.85, 20, 22);
        List<Outcome> after = addLoad(0.85, 22, 30);
        simulation.runEvents();
        assertThat(computeAnswerP99Ms(during)).isLessThan(150);
        assertThat(countAnswers(after)).isEqualTo(after.size());
    }

    @Test
    void aClusterThatIsSlowerThanTheTargetKeepsHalfOfItsGoodput() {
        server.stallNanos = 80 * MS;
        addLoad(0.7, 0, 5);
        List<Outcome> outcomes = addLoad(3, 5, 25);
        simulation.runEvents();
        assertThat(countAnswers(outcomes) / 20.0).isGreaterThan(0.5 * GOODPUT);
    }

    /** The other brokers' load keeps the latency above the target of an overload, so the lower limit cannot grow. */
    @Test
    void theCapacityOfAColdBrokerExpiresWithinTenSeconds() {
        server.batchDeviation = 0;
        server.stallNanos = 45 * MS;
        server.readsPerSecond = 250;
        simulation.scheduleEvent(2_000 * MS, () -> server.readsPerSecond = 2_500);
        List<Outcome> cold = addLoad(0.85, 0, 10);
        List<Outcome> warm = addLoad(0.85, 10, 30);
        simulation.runEvents();
        assertThat(countAnswers(cold)).isLessThan(cold.size());
        assertThat(countAnswers(warm)).isEqualTo(warm.size());
    }

    @Test
    void refusalsEndWithinTwoSecondsOfAPauseOrASurge() {
        simulation.scheduleEvent(5_000 * MS, () -> server.batchOverheadNanos = 1_000 * MS);
        simulation.scheduleEvent(5_200 * MS, () -> server.batchOverheadNanos = 8 * MS);
        simulation.scheduleEvent(5_000 * MS, () -> server.batchDeviation = 0);
        simulation.scheduleEvent(5_200 * MS, () -> server.batchDeviation = 0.45);
        addLoad(0.85, 0, 8);
        List<Outcome> afterPause = addLoad(0.85, 8, 20);
        addLoad(3, 20, 30);
        addLoad(0.85, 30, 32);
        List<Outcome> afterSurge = addLoad(0.85, 32, 45);
        simulation.runEvents();
        assertThat(countAnswers(afterPause)).isEqualTo(afterPause.size());
        assertThat(countAnswers(afterSurge)).isEqualTo(afterSurge.size());
    }

    private List<Outcome> addLoad(double goodputShare, int startSeconds, int endSeconds) {
        return simulation.addLoad(
                queue, server, () -> 1, (int) (goodputShare * GOODPUT), 1_000 * startSeconds, 1_000 * endSeconds);
    }

    private static long countAnswers(List<Outcome> outcomes) {
        return outcomes.stream().filter(Outcome::isAnswered).count();
    }

    private static double computeAnswerP99Ms(List<Outcome> outcomes) {
        return Quantiles.percentiles()
                .index(99)
                .compute(outcomes.stream()
                        .filter(Outcome::isAnswered)
                        .map(Outcome::latencyMs)
                        .toList());
    }
}
