package io.tidemark.benchmarks;

import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.GoodputSearch;
import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.goodput.ReportFormatter;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.goodput.TrialRunner;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.RevisingSource;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        description = "Loads a workload and replays it open-loop. Exits with 0 if a rate passes every gate.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RunCommand implements Callable<Integer> {
    private record Trial(List<Gate> failedGates, TrialReport measurements) {}

    private record Result(double goodput, Loader.@Nullable Result load, List<Trial> trials) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private GoodputOptions goodputOptions;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "N",
            description = "Queries a second; several run in turn. Without it, the goodput is searched.")
    private List<Double> rates = new ArrayList<>();

    @Option(
            names = "--start-rate",
            paramLabel = "N",
            defaultValue = "500",
            description = "The first rate of the goodput search.")
    private double startRate;

    @Mixin
    private TrialOptions trialOptions;

    @Option(names = "--load-parallelism", paramLabel = "N", defaultValue = "8", description = "Load batches in flight.")
    private int loadParallelism;

    @Option(
            names = "--skip-load",
            description = "Continue from the documents that an earlier run of this workload left.")
    private boolean skipLoad;

    @Option(
            names = "--cluster-file",
            paramLabel = "FILE",
            description = "A local cluster's cluster.json, for CPU seconds by role.")
    private @Nullable Path clusterFile;

    @Option(names = "--time-series", paramLabel = "FILE", description = "Writes one CSV row a second.")
    private @Nullable Path timeSeriesFile;

    private final List<Trial> trials = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        validateOptions();
        Workload workload = goodputOptions.openWorkload();
        CpuMonitor cpuMonitor = new CpuMonitor(clusterFile);
        try (TidemarkClient retryingClient = brokers.createClient(ClientOptions.DEFAULT);
                TidemarkClient measuredClient = brokers.createClient(ClientOptions.NO_RETRIES);
                TimeSeries timeSeries = new TimeSeries(
                        timeSeriesFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timeSeriesFile))) {
            SearchEngine engine = goodputOptions.createEngine(measuredClient);
            try (Replayer replayer = new Replayer(engine, new RevisingSource(workload))) {
                ReferenceMirror mirror = goodputOptions.createMirror(retryingClient);
                Loader.Result load = prepareCollections(workload, retryingClient, mirror);
                double goodput = runTrials(new TrialRunner(
                        engine,
                        replayer,
                        measuredClient::getStatus,
                        mirror,
                        cpuMonitor,
                        timeSeries,
                        goodputOptions.getSamplesPerClass()));
                printLine(Json.MAPPER.writeValueAsString(new Result(goodput, load, trials)));
                return goodput > 0 ? 0 : 1;
            }
        }
    }

    private void validateOptions() {
        if (rates.stream().anyMatch(rate -> rate <= 0) || startRate <= 0 || loadParallelism < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--rate, --start-rate and --load-parallelism must be positive");
        }
    }

    private Loader.@Nullable Result prepareCollections(
            Workload workload, TidemarkClient client, ReferenceMirror mirror) {
        Loader.Result load = null;
        if (skipLoad) {
            mirror.copyClusterDocuments(workload);
        } else {
            load = new Loader(goodputOptions.createEngine(client), mirror, loadParallelism).loadWorkload(workload);
            printLine(String.format(
                    Locale.ROOT,
                    "Loaded %d documents in %.1f s (%.0f a second); searchable after %.1f s",
                    load.documentCount(),
                    load.acknowledgedSeconds(),
                    load.documentCount() / load.acknowledgedSeconds(),
                    load.searchableSeconds()));
        }
        mirror.applyRecordedWrites();
        return load;
    }

    /** Returns the highest passing rate, or 0 if any trial saw a wrong answer: no lower rate can excuse that. */
    private double runTrials(TrialRunner runner) {
        double goodput = rates.isEmpty()
                ? GoodputSearch.findGoodput(startRate, rate -> runTrial(runner, rate))
                : rates.stream()
                        .mapToDouble(rate -> runTrial(runner, rate) ? rate : 0)
                        .max()
                        .orElseThrow();
        return trials.stream().anyMatch(trial -> trial.measurements().answers().wrongCount() > 0) ? 0 : goodput;
    }

    private boolean runTrial(TrialRunner runner, double rate) {
        TrialReport report = rates.isEmpty()
                ? runner.runTrialUntilFailure(rate, trialOptions.getWarmUp(), trialOptions.getDuration())
                : runner.runTrial(rate, trialOptions.getWarmUp(), trialOptions.getDuration());
        printLine(ReportFormatter.formatReport(report));
        trials.add(new Trial(Gate.listFailedGates(report), report));
        return trials.getLast().failedGates().isEmpty();
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
