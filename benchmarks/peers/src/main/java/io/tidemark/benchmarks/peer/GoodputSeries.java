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
import java.util.stream.IntStream;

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

    private static final double RAMP_STEP = 1.25;
    private static final Duration RAMP_WARM_UP = Duration.ofSeconds(5);
    private static final Duration RAMP_DURATION = Duration.ofSeconds(8);
    private static final double LIGHT_LOAD_RATE = 30;
    private static final Duration LIGHT_LOAD_DURATION = Duration.ofSeconds(10);

    private final String name;
    private final MeasuredSystem system;
    private final Runnable configuration;
    private final Set<Gate> excusedGates;
    private final Options options;
    private final List<Double> goodputs = new ArrayList<>();
    private final Map<String, TrialReport.Recall> recallByClass = new TreeMap<>();
    private final Map<Double, TrialReport> passedTrialsByRate = new TreeMap<>();
    private final List<TrialReport> lightLoadReports = new ArrayList<>();
    private double startRate;
    private boolean isStartRateMeasured;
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
        runUnjudgedTrial(startRate, options.firstWarmUp(), Duration.ofSeconds(1));
        system.pauseServers();
    }

    /**
     * Raises the start rate in short trials until two in a row miss the latency gate. The first run then starts near its result, and
     * both the servers and the replayer have compiled the code that only a high rate reaches.
     */
    void raiseStartRate() {
        system.resumeServers();
        for (int failureCount = 0; failureCount < 2; ) {
            double rate = Math.rint(startRate * RAMP_STEP);
            TrialReport report = runUnjudgedTrial(rate, RAMP_WARM_UP, RAMP_DURATION);
            if (Gate.listFailedGates(report).contains(Gate.QUERY_LATENCY) || rate == startRate) {
                failureCount++;
            } else {
                failureCount = 0;
                startRate = rate;
            }
        }
        isStartRateMeasured = true;
        system.pauseServers();
    }

    private TrialReport runUnjudgedTrial(double rate, Duration warmUp, Duration duration) {
        TrialReport report =
                system.getTrialRunner().withSamplesPerClass(1).runTrialUntilFailure(rate, warmUp, duration);
        recordTrial(name + ", not judged", report);
        return report;
    }

    private void recordTrial(String title, TrialReport report) {
        options.reportOutput().println(title);
        options.reportOutput().println(ReportFormatter.formatReport(report));
        hasWrongAnswer |= report.answers().wrongCount() > 0;
    }

    void measureRun() {
        system.resumeServers();
        configuration.run();
        // This trial also lets the system recover from its pause.
        lightLoadReports.add(
                runUnjudgedTrial(Math.min(startRate, LIGHT_LOAD_RATE), options.warmUp(), LIGHT_LOAD_DURATION));
        double step = isStartRateMeasured ? options.resolution() : options.firstStep();
        isStartRateMeasured = true;
        double goodput = GoodputSearch.findGoodput(startRate, step, options.resolution(), this::runTrial);
        system.pauseServers();
        goodputs.add(goodput);
        startRate = goodput > 0 ? goodput : startRate;
        options.output().println(name + ": run " + goodputs.size() + " has goodput " + goodput);
    }

    private boolean runTrial(double rate) {
        TrialReport report = system.getTrialRunner().runTrialUntilFailure(rate, options.warmUp(), options.duration());
        recordTrial(name + ", excused from " + excusedGates, report);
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
        if (failures.isEmpty()) {
            passedTrialsByRate.put(rate, report);
        }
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

    /** Returns this series' goodput over {@code other}'s, for each pair of adjacent runs. */
    List<String> formatRatios(GoodputSeries other) {
        return IntStream.range(0, goodputs.size())
                .mapToObj(run -> String.format(Locale.ROOT, "%.2f", goodputs.get(run) / other.goodputs.get(run)))
                .toList();
    }

    String formatSummary() {
        StringBuilder summary = new StringBuilder(name + ": goodput by run " + goodputs + "; recall under load:");
        recallByClass.forEach((group, recall) -> summary.append(String.format(
                Locale.ROOT, "%n  %s %.3f, %.3f (%d)", group, recall.at10(), recall.at100(), recall.sampleCount())));
        TrialReport median = passedTrialsByRate.get(getMedianGoodput());
        if (median != null) {
            summary.append("\n  core-ms a query at the median goodput:");
            median.cpuSeconds()
                    .forEach((role, seconds) -> summary.append(String.format(
                            Locale.ROOT,
                            " %s %.3f",
                            role,
                            seconds * 1000 / (median.rate() * median.durationSeconds()))));
        }
        lightLoadReports.forEach(report -> summary.append(String.format(
                Locale.ROOT,
                "%n  at %.0f/s: query p50 %.1f p99 %.1f, write p50 %.1f p99 %.1f ms",
                report.rate(),
                report.queries().p50Ms(),
                report.queries().p99Ms(),
                report.writes().p50Ms(),
                report.writes().p99Ms())));
        return summary.toString();
    }
}
