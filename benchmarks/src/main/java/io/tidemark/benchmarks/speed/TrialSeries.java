package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.ReportFormatter;
import io.tidemark.benchmarks.goodput.TrialReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Runs the trials of one cluster, prints each one, and keeps those with checked answers. */
final class TrialSeries implements RateSearch.Trials {
    private static final Duration SHORT_WARM_UP = Duration.ofSeconds(1);
    private static final Duration SHORT_DURATION = Duration.ofSeconds(5);
    private static final Duration FULL_WARM_UP = Duration.ofSeconds(3);
    private static final int FULL_SAMPLES_PER_CLASS = 50;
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
        TrialReport report = cluster.runUncheckedTrial(rate, SHORT_WARM_UP, SHORT_DURATION);
        boolean hasPassed = Collections.disjoint(Gate.listFailedGates(report), Gate.REQUEST_GATES);
        progress.accept(String.format(
                Locale.ROOT,
                "short trial at %.0f queries/s %s: p50 %.0f ms, p99 %.0f ms, %.1f%% refused, write p99 %.0f ms",
                rate,
                hasPassed ? "passes" : "fails",
                report.queries().p50Ms(),
                report.queries().p99Ms(),
                100 * Measurement.computeRefusedShare(report),
                report.writes().p99Ms()));
        return hasPassed;
    }

    @Override
    public boolean runFullTrial(double rate) {
        recordMeasurement(cluster.measureTrial(rate, FULL_WARM_UP, duration, FULL_SAMPLES_PER_CLASS, true));
        return measurements.getLast().listFailedGates().isEmpty();
    }

    void runQuickTrial(double rate, Duration warmUp) {
        recordMeasurement(cluster.measureTrial(rate, warmUp, duration, QUICK_SAMPLES_PER_CLASS, false));
    }

    private void recordMeasurement(Measurement measurement) {
        measurements.add(measurement);
        progress.accept(ReportFormatter.formatReport(measurement.report()));
    }

    @Override
    public Duration getRemainingTime() {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }

    /** Returns the trial at {@code rate}, or the last trial if none had that rate. */
    Measurement findMeasurement(double rate) {
        return measurements.stream()
                .filter(measurement -> measurement.report().rate() == rate)
                .findFirst()
                .orElse(measurements.getLast());
    }

    long countWrongAnswers() {
        return measurements.stream()
                .mapToLong(measurement -> measurement.report().answers().wrongCount())
                .sum();
    }
}
