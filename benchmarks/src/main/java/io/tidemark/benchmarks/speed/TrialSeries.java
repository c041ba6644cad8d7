package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.ReportFormatter;
import io.tidemark.benchmarks.goodput.TrialReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the trials of one cluster, prints each one, and keeps the full and quick ones. */
final class TrialSeries implements RateSearch.Trials {
    private static final Duration SHORT_WARM_UP = Duration.ofSeconds(1);
    private static final Duration SHORT_DURATION = Duration.ofSeconds(5);
    private static final Duration FULL_WARM_UP = Duration.ofSeconds(3);
    private static final int FULL_SAMPLES_PER_CLASS = 40;
    private static final int OTHER_TRIAL_SAMPLE_COUNT = 16;
    private static final int QUICK_SAMPLES_PER_CLASS = 5;

    private final LoadedCluster cluster;
    private final Duration duration;
    private final long deadlineNanos;
    private final Consumer<String> progress;
    private final List<Measurement> measurements = new ArrayList<>();

    /** @param duration the measured time of a full or quick trial */
    TrialSeries(LoadedCluster cluster, Duration duration, long deadlineNanos, Consumer<String> progress) {
        this.cluster = cluster;
        this.duration = duration;
        this.deadlineNanos = deadlineNanos;
        this.progress = progress;
    }

    @Override
    public boolean runShortTrial(double rate) {
        return judgeTrial("short", cluster.runUncheckedTrial(rate, SHORT_WARM_UP, SHORT_DURATION), Gate.REQUEST_GATES);
    }

    /** Leaves the gates on answers to {@link #checkAnswers}, which takes as long as a trial. */
    @Override
    public boolean runFullTrial(double rate) {
        measurements.add(cluster.measureTrial(rate, FULL_WARM_UP, duration, FULL_SAMPLES_PER_CLASS, true));
        return judgeTrial(
                "full",
                measurements.getLast().report(),
                EnumSet.complementOf(EnumSet.of(Gate.CORRECTNESS, Gate.VECTOR_RECALL)));
    }

    void runQuickTrial(double rate) {
        measurements.add(cluster.measureTrial(rate, FULL_WARM_UP, duration, QUICK_SAMPLES_PER_CLASS, false));
    }

    private boolean judgeTrial(String kind, TrialReport report, Set<Gate> gates) {
        List<Gate> failedGates =
                Gate.listFailedGates(report).stream().filter(gates::contains).toList();
        progress.accept(String.format(
                Locale.ROOT,
                "%s trial at %.0f/s: p50 %.0f ms, p99 %.0f ms, %.1f%% refused, write p99 %.0f ms, send delay p99 %.0f ms: %s",
                kind,
                report.rate(),
                report.queries().p50Ms(),
                report.queries().p99Ms(),
                100 * Measurement.computeRefusedShare(report),
                report.writes().p99Ms(),
                report.sendDelay().p99Ms(),
                failedGates.isEmpty() ? "passes" : "fails " + failedGates));
        return failedGates.isEmpty();
    }

    @Override
    public Duration getRemainingTime() {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }

    /** Checks a few samples of every trial and all of the one that it returns: the trial at {@code rate}, or else the last. */
    Measurement checkAnswers(double rate) {
        int reportedIndex = IntStream.range(0, measurements.size())
                .filter(index -> measurements.get(index).report().rate() == rate)
                .findFirst()
                .orElse(measurements.size() - 1);
        for (int index = 0; index < measurements.size(); index++) {
            Measurement checked = cluster.checkAnswers(
                    measurements.get(index), index == reportedIndex ? Integer.MAX_VALUE : OTHER_TRIAL_SAMPLE_COUNT);
            measurements.set(index, checked);
            if (index == reportedIndex || checked.report().answers().wrongCount() > 0) {
                progress.accept(ReportFormatter.formatReport(checked.report()));
            }
        }
        return measurements.get(reportedIndex);
    }

    long countWrongAnswers() {
        return measurements.stream()
                .mapToLong(measurement -> measurement.report().answers().wrongCount())
                .sum();
    }
}
