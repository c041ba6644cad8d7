package io.tidemark.broker.admission;

import static io.tidemark.broker.admission.ReadQueueSimulation.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.broker.admission.ReadQueueSimulation.Outcome;
import io.tidemark.broker.admission.ReadQueueSimulation.SimulatedServer;
import io.tidemark.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker must not refuse a load that the cluster can serve, whatever it has measured before. All times are virtual. */
class CapacityMeasurementTest {
    private static final int RATE = 2_000;

    private final ReadQueueSimulation simulation = new ReadQueueSimulation();
    private final SimulatedServer server = new SimulatedServer(2 * RATE);
    private final ReadQueue queue = new ReadQueue(() -> server.roundTripNanos, 0);

    /** The server is slow for its first 3 s, as a cold JVM is. */
    @ParameterizedTest
    @CsvSource({
        "200,0,0",
        "200,15,0",
        "200,15,20",
        "200,5,80",
        "600,15,0",
        "600,20,0",
        "600,15,20",
        "600,5,80",
        "1200,15,0",
        "1200,20,0",
        "1200,15,20",
        "1200,5,80",
        "1800,15,0",
        "1800,15,20",
        "1800,5,80"
    })
    void aCapacityFromASlowStartExpires(int coldReadsPerSecond, int batchOverheadMs, int stallMs) {
        server.readsPerSecond = coldReadsPerSecond;
        server.batchOverheadNanos = batchOverheadMs * MS;
        server.stallNanos = stallMs * MS;
        simulation.scheduleEvent(3_000 * MS, () -> server.readsPerSecond = 2 * RATE);
        List<Outcome> outcomes = addLoad(RATE, 0, 20_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).isLessThan(10_000);
    }

    /** The warm server answers within the lower target, but only with batches that are too small for the load. */
    @Test
    @ExpectedFailure(bug = "availability/low_capacity_lasts_until_expiry", message = "the last refusal")
    void refusalsEndWithinTwoSecondsOfASlowStart() {
        server.readsPerSecond = 1_800;
        server.batchOverheadNanos = 20 * MS;
        simulation.scheduleEvent(3_000 * MS, () -> server.readsPerSecond = 2 * RATE);
        List<Outcome> outcomes = addLoad(RATE, 0, 20_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).isLessThan(10_000);
        assertThat(findLastRefusalMs(outcomes)).as("the last refusal").isLessThan(5_000);
    }

    /** The limit needs several round trips to grow. */
    @ParameterizedTest
    @CsvSource({"30,0", "60,0", "90,1000", "120,1000"})
    void aLoadThatStartsAtOnceIsServedWithinASecond(int stallMs, int maxRefusalMs) {
        server.stallNanos = stallMs * MS;
        List<Outcome> outcomes = addLoad(RATE, 0, 10_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).isLessThanOrEqualTo(maxRefusalMs);
    }

    /** Every read waits for a hedge, as while one of many readers is silent. */
    @ParameterizedTest
    @ValueSource(ints = {140, 200, 250})
    void slowAnswersWithoutAQueueRefuseNothing(int stallMs) {
        simulation.scheduleEvent(3_000 * MS, () -> server.stallNanos = stallMs * MS);
        List<Outcome> outcomes = addLoad(RATE, 0, 10_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).isZero();
    }

    @Test
    @ExpectedFailure(bug = "availability/sudden_load_outruns_limit", message = "the last refusal")
    void aLoadThatStartsAtOnceOnASlowClusterIsNotRefused() {
        server.stallNanos = 120 * MS;
        List<Outcome> outcomes = addLoad(RATE, 0, 3_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).as("the last refusal").isZero();
    }

    /** The other broker is lost, and this one's reads are slow for a second. */
    @ParameterizedTest
    @ValueSource(ints = {30, 60, 90})
    void aCapacityFromADoubledLoadDuringSlowAnswersExpires(int stallMs) {
        server.stallNanos = stallMs * MS;
        simulation.scheduleEvent(3_000 * MS, () -> server.stallNanos = 150 * MS);
        simulation.scheduleEvent(4_000 * MS, () -> server.stallNanos = stallMs * MS);
        addLoad(RATE / 2, 0, 3_000);
        List<Outcome> outcomes = addLoad(RATE, 3_000, 20_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).isLessThan(13_000);
    }

    /** The reads of the outage's last second arrive at once. The refusal of a later read would name no partition. */
    @ParameterizedTest
    @CsvSource({
        "300,400,10",
        "300,600,30",
        "300,2000,60",
        "300,2000,120",
        "1000,1400,10",
        "1000,1400,30",
        "1000,2000,60"
    })
    void theEndOfAnOutageRefusesNoLaterRead(int rate, int readsPerSecond, int stallMs) {
        server.readsPerSecond = readsPerSecond;
        server.stallNanos = stallMs * MS;
        addLoad(rate, 0, 2_000);
        simulation.addOutageLoad(queue, server, rate, 11_000, 12_000);
        List<Outcome> outcomes = addLoad(rate, 12_001, 18_000);
        simulation.runEvents();
        assertThat(findLastRefusalMs(outcomes)).isZero();
    }

    /** The limits of {@code benchmarks/failure overload}, with batches and a pause of 60 ms every 5 s. */
    @ParameterizedTest
    @CsvSource({"0,0", "5,0", "10,0", "10,10", "15,5"})
    void aMinuteOfThreeTimesTheLoadHasTimelyAnswers(int batchOverheadMs, int stallMs) {
        int goodput = 3_000;
        server.batchOverheadNanos = batchOverheadMs * MS;
        server.stallNanos = stallMs * MS;
        for (int pauseMs = 5_000; pauseMs < 65_000; pauseMs += 5_000) {
            simulation.scheduleEvent(pauseMs * MS, () -> server.busyUntilNanos += 60 * MS);
        }
        List<Outcome> outcomes = addLoad(3 * goodput, 0, 65_000);
        simulation.runEvents();
        outcomes.removeIf(outcome -> !outcome.isAnswered());
        long lateCount =
                outcomes.stream().filter(outcome -> outcome.latencyMs() > 150).count();
        assertThat(outcomes.size() / 65).isGreaterThan(goodput / 2);
        assertThat(lateCount).isLessThan(outcomes.size() / 100);
    }

    /** A high limit admits writes whose backlog delays every read, and a low limit needs seconds to drain it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150})
    void aBacklogOfWritesDoesNotEndTheLowLimitOfAnOverload(int initialStallMs) {
        server.batchOverheadNanos = 5 * MS;
        server.stallNanos = initialStallMs * MS;
        for (int timeMs = 0; timeMs < 40_000; timeMs += 10) {
            simulation.scheduleEvent(timeMs * MS, () -> {
                long changeNanos = queue.getRunningCount() > 300 ? 3 * MS : -MS;
                server.stallNanos = Math.clamp(server.stallNanos + changeNanos, 0, 150 * MS);
            });
        }
        List<Outcome> outcomes = addLoad(9_000, 0, 40_000);
        simulation.runEvents();
        assertThat(outcomes.stream().filter(outcome -> outcome.isAnswered() && outcome.latencyMs() > 150))
                .allMatch(outcome -> outcome.arrivalMs() < 20_000);
    }

    private List<Outcome> addLoad(int readsPerSecond, int startMs, int endMs) {
        return simulation.addLoad(queue, server, () -> 1, readsPerSecond, startMs, endMs);
    }

    private static double findLastRefusalMs(List<Outcome> outcomes) {
        return outcomes.stream()
                .filter(outcome -> !outcome.isAnswered())
                .mapToDouble(Outcome::arrivalMs)
                .max()
                .orElse(0);
    }
}
