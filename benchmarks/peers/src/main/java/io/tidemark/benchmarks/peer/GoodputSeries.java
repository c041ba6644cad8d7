package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.GoodputSearch;
import io.tidemark.benchmarks.goodput.ReportFormatter;
import io.tidemark.benchmarks.goodput.TrialReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The runs of one system in one configuration. Each run is a goodput search that starts at the last run's result. */
final class GoodputSeries {
    /**
     * @param firstStep the factor between rates in the first run; later runs use {@code resolution}
     * @param reportOutput receives every trial in full; {@code output} receives one line for it
     */
    record Options(
            Duration firstWarmUp,
            Duration warmUp,
            Duration duration,
            double firstStep,
            double resolution,
            double memoryGibibytes,
            PrintWriter output,
            PrintWriter reportOutput) {}

    private final String name;
    private final MeasuredSystem system;
    private final Runnable configuration;
    private final Set<Gate> excusedGates;
    private final Options options;
    private final List<Double> goodputs = new ArrayList<>();
    private final Map<String, TrialReport.Recall> recallByClass = new TreeMap<>();
    private double startRate;
    private boolean hasWrongAnswer;

    /** @param configuration runs before each run */
    GoodputSeries(
            String name,
            MeasuredSystem system,
            Runnable configuration,
            Set<Gate> excusedGates,
            double startRate,
            Options options) {
        this.name = name;
        this.system = system;
        this.configuration = configuration;
        this.excusedGates = excusedGates;
        this.startRate = startRate;
        this.options = options;
    }

    /** Runs unjudged traffic, so that the JIT compiler has finished before the first trial. */
    void warmUpSystem() {
        system.resumeServers();
        configuration.run();
        TrialReport report = system.getTrialRunner().runTrial(startRate, options.firstWarmUp(), Duration.ofSeconds(1));
        hasWrongAnswer |= report.answers().wrongCount() > 0;
        system.pauseServers();
    }

    void measureRun() {
        system.resumeServers();
        configuration.run();
        double step = goodputs.isEmpty() ? options.firstStep() : options.resolution();
        double goodput = GoodputSearch.findGoodput(startRate, step, options.resolution(), this::runTrial);
        system.pauseServers();
        goodputs.add(goodput);
        startRate = goodput > 0 ? goodput : startRate;
        options.output().println(name + ": run " + goodputs.size() + " has goodput " + goodput);
    }

    private boolean runTrial(double rate) {
        TrialReport report = system.getTrialRunner().runTrial(rate, options.warmUp(), options.duration());
        options.reportOutput().println(name + ", excused from " + excusedGates);
        options.reportOutput().println(ReportFormatter.formatReport(report));
        hasWrongAnswer |= report.answers().wrongCount() > 0;
        report.answers().recallByGroup().forEach((group, recall) -> {
            if (group.startsWith("class:")) {
                recallByClass.merge(group, recall, TrialReport.Recall::combineWith);
            }
        });
        List<String> failures = new ArrayList<>(Gate.listFailedGates(report).stream()
                .filter(gate -> !excusedGates.contains(gate))
                .map(Gate::toString)
                .toList());
        double memoryGibibytes = system.listPids().stream()
                        .mapToLong(GoodputSeries::readResidentKibibytes)
                        .sum()
                / (double) (1 << 20);
        if (memoryGibibytes > options.memoryGibibytes()) {
            failures.add("memory");
        }
        double serverSeconds = report.cpuSeconds().entrySet().stream()
                .filter(entry -> !entry.getKey().equals("replayer"))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        options.output()
                .println(String.format(
                        Locale.ROOT,
                        "%s: %.0f/s p50 %.0f p99 %.0f write p99 %.0f stale %.0f ms, %d merges, %.1f cores, %.1f GiB: %s",
                        name,
                        rate,
                        report.queries().p50Ms(),
                        report.queries().p99Ms(),
                        report.writes().p99Ms(),
                        report.staleness().maxMs(),
                        report.backlog().mergeCount(),
                        serverSeconds / report.durationSeconds(),
                        memoryGibibytes,
                        failures.isEmpty() ? "passes" : "FAILS " + failures));
        return failures.isEmpty();
    }

    /** Returns the proportional set size, which includes mapped files and counts a shared page once. */
    private static long readResidentKibibytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            // The process has exited.
            return 0;
        }
    }

    /** Returns the lower median of the runs, or 0 after a wrong answer. */
    double getMedianGoodput() {
        return hasWrongAnswer ? 0 : goodputs.stream().sorted().toList().get((goodputs.size() - 1) / 2);
    }

    String formatSummary() {
        StringBuilder summary = new StringBuilder(name + ": goodput by run " + goodputs + "; recall under load:");
        recallByClass.forEach((group, recall) -> summary.append(String.format(
                Locale.ROOT, "%n  %s %.3f, %.3f (%d)", group, recall.at10(), recall.at100(), recall.sampleCount())));
        return summary.toString();
    }
}
