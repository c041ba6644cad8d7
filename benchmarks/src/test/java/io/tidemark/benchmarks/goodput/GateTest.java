package io.tidemark.benchmarks.goodput;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GateTest {
    private static final LatencySummary FAST = summarizeRequests(0);
    private static final TrialReport.Backlog SAWTOOTH = summarizeBacklog(second -> second % 7 * 1000L);

    @Test
    void passesHealthyTrial() {
        assertThat(Gate.listFailedGates(createReport(FAST, 0, 0.96, SAWTOOTH))).isEmpty();
    }

    @Test
    void countsRefusalsAsLate() {
        assertThat(Gate.listFailedGates(createReport(summarizeRequests(5), 0, 1, SAWTOOTH)))
                .containsExactly(Gate.WRITE_ACKNOWLEDGMENT, Gate.STALENESS);
        assertThat(Gate.listFailedGates(createReport(summarizeRequests(20), 0, 1, SAWTOOTH)))
                .contains(Gate.QUERY_LATENCY);
    }

    @Test
    void failsWrongAnswerLowRecallAndGrowingBacklog() {
        assertThat(Gate.listFailedGates(createReport(FAST, 1, 0.94, summarizeBacklog(second -> second * 200L))))
                .containsExactly(Gate.CORRECTNESS, Gate.VECTOR_RECALL, Gate.STEADY_STATE);
    }

    @Test
    void measuresStalenessFromFirstMissingAcknowledgment() {
        StalenessTracker tracker = new StalenessTracker();
        tracker.recordAcknowledgment(10, 100);
        tracker.recordAcknowledgment(30, 200);
        tracker.recordAcknowledgment(20, 300);
        assertThat(tracker.computeStalenessNanos(15, 1000)).isEqualTo(800);
        assertThat(tracker.computeStalenessNanos(15, 150)).isZero();
        assertThat(tracker.computeStalenessNanos(30, 1000)).isZero();
    }

    @Test
    void findsGoodputFromEitherSide() {
        assertThat(GoodputSearch.findGoodput(500, rate -> rate <= 2100)).isBetween(2000.0, 2100.0);
        assertThat(GoodputSearch.findGoodput(5000, rate -> rate <= 2100)).isBetween(2000.0, 2100.0);
        assertThat(GoodputSearch.findGoodput(5, _ -> false)).isZero();
    }

    private static LatencySummary summarizeRequests(int refusalCount) {
        LatencyDistribution latencies = new LatencyDistribution();
        IntStream.range(0, 1000).forEach(_ -> latencies.recordNanos(5_000_000));
        IntStream.range(0, refusalCount).forEach(_ -> latencies.recordRefusal("overloaded"));
        return latencies.summarizeLatencies();
    }

    private static TrialReport.Backlog summarizeBacklog(IntToLongFunction rowsAtSecond) {
        return TrialReport.Backlog.of(
                IntStream.range(0, 60)
                        .mapToObj(
                                second -> new ClusterStatus(0, 0, rowsAtSecond.applyAsLong(second), 1, second / 10, 0))
                        .toList(),
                Duration.ofSeconds(60));
    }

    private static TrialReport createReport(
            LatencySummary latencies, int wrongCount, double recall, TrialReport.Backlog backlog) {
        TrialReport.Answers answers = new TrialReport.Answers(
                40,
                wrongCount,
                List.of(),
                0,
                Map.of("class:hybrid/word/unfiltered", new TrialReport.Recall(40, recall, recall)));
        return new TrialReport(
                500, 60, 1000, latencies, latencies, latencies, FAST, FAST, FAST, Map.of(), answers, backlog, Map.of(),
                1);
    }
}
