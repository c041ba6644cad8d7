package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.cluster.CpuAssignment;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.workload.RealText;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import io.tidemark.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command behind {@code benchmarks/goodput}. */
@Command(
        name = "goodput",
        description =
                "Starts a cluster of any release on pinned cores, and measures its goodput and its CPU time a query.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class GoodputCommand implements Callable<Integer> {
    private static final int MAX_QUERY_COUNT = 500_000;
    private static final Duration FULL_DURATION = Duration.ofSeconds(40);
    private static final Duration SEARCH_WARM_UP = Duration.ofSeconds(20);

    private static final Duration QUICK_DURATION = Duration.ofSeconds(30);
    /** The part of the time limit for starting this JVM, checking the answers and deleting the files. */
    private static final Duration RESERVED_DURATION = Duration.ofSeconds(70);

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "ROW", description = "${COMPLETION-CANDIDATES}.")
    private Row row;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            defaultValue = "${sys:tidemark.launcher:-bin/tidemark}",
            description = "The version to measure.")
    private Path launcher;

    @Option(names = "--quick", description = "Runs one trial at --rate, and does not search the goodput.")
    private boolean isQuick;

    @Option(
            names = "--batches",
            description = "Joins the calls of each 5 ms into one request. Otherwise each call is one HTTP request.")
    private boolean usesBatches;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Queries a second of the first trial. Default, by row: 500, 300, 1000, 50.")
    private @Nullable Integer requestedRate;

    @Option(
            names = "--data-set",
            paramLabel = "PATH",
            description = "The sources of real-text, as for `bench generate`.")
    private List<Path> dataSets = new ArrayList<>();

    @Option(names = "--documents", paramLabel = "N", defaultValue = "1000000", description = "Documents to generate.")
    private int documentCount;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The workload's seed.")
    private long seed;

    @Option(
            names = "--workload-directory",
            paramLabel = "DIR",
            description = "Replays this workload on the row's partitions, and generates none.")
    private @Nullable Path workloadDirectory;

    @Option(
            names = "--cluster-cores",
            paramLabel = "N",
            defaultValue = "8",
            description = "The cluster gets this many of the available CPUs, and the replayer the others.")
    private int clusterCoreCount;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the cluster.")
    private List<String> settings = new ArrayList<>();

    @Option(
            names = "--node-java-options",
            paramLabel = "OPTIONS",
            defaultValue = "",
            description = "The nodes' TIDEMARK_JAVA_OPTS, such as a profiler's agent.")
    private String nodeJavaOptions;

    @Option(
            names = "--time-limit",
            paramLabel = "<duration>",
            defaultValue = "8m",
            converter = DurationConverter.class,
            description = "Bounds the whole run, once some rate has passed.")
    private Duration timeLimit;

    @Option(
            names = "--duration",
            paramLabel = "<duration>",
            converter = DurationConverter.class,
            description = "Measured time of a trial. Default: 40s, or 30s with --quick.")
    private @Nullable Duration requestedDuration;

    @Option(
            names = "--warm-up",
            paramLabel = "<duration>",
            defaultValue = "60s",
            converter = DurationConverter.class,
            description = "Unmeasured time before the trial of --quick.")
    private Duration quickWarmUp;

    @Option(
            names = "--idle-duration",
            paramLabel = "<duration>",
            defaultValue = "0s",
            converter = DurationConverter.class,
            description = "After the trials, waits this long, and then measures the idle cluster for as long.")
    private Duration idleDuration;

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            defaultValue = "target/goodput",
            description = "Gets a new subdirectory with the time series and the nodes' logs.")
    private Path outputDirectory;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Holds the workload and the cluster's data until the run ends.")
    private Path scratchDirectory;

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        validateOptions();
        WorkloadGenerator generator = new WorkloadGenerator(
                seed,
                documentCount,
                row.computeCollectionCount(documentCount),
                (int) Math.min(
                        MAX_QUERY_COUNT,
                        isQuick
                                ? 2L
                                        * getRate()
                                        * quickWarmUp
                                                .plus(getDuration())
                                                .plusSeconds(1)
                                                .toSeconds()
                                : documentCount),
                2);
        String cpus = CpuAssignment.reserveClusterCpus(clusterCoreCount);
        Path output = Files.createTempDirectory(Files.createDirectories(outputDirectory), row + "-");
        Path scratch = Files.createTempDirectory(scratchDirectory, "tidemark-goodput-");
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            CompletableFuture<Workload> workload =
                    CompletableFuture.supplyAsync(() -> prepareWorkload(generator, scratch), executor);
            try (ManagedCluster cluster = startCluster(cpus, scratch, output);
                    TimeSeries timeSeries =
                            new TimeSeries(Files.newBufferedWriter(output.resolve("time-series.csv")))) {
                printProgress(
                        "started " + cluster.listNodes().size() + " nodes on CPUs " + cpus + "; logs are in " + output);
                try (LoadedCluster loaded = new LoadedCluster(
                        cluster, List.of(cpus.split(",", -1)), workload.join(), row, usesBatches, timeSeries)) {
                    printProgress("loaded in " + Math.round(loaded.getLoad().searchableSeconds()) + " s");
                    return measureCluster(loaded) ? 0 : 1;
                }
            }
        } finally {
            IOUtils.rm(scratch);
        }
    }

    private void validateOptions() {
        if (getRate() < 1 || documentCount < 1 || getDuration().isZero()) {
            throw new ParameterException(spec.commandLine(), "--rate, --documents and --duration must be positive");
        }
        if (row == Row.REAL_TEXT && dataSets.isEmpty() && workloadDirectory == null) {
            throw new ParameterException(spec.commandLine(), "real-text requires --data-set or --workload-directory");
        }
        if (!Files.isRegularFile(launcher) || !Files.isExecutable(launcher)) {
            throw new ParameterException(spec.commandLine(), "--launcher " + launcher + " is not an executable file");
        }
    }

    private int getRate() {
        return Objects.requireNonNullElse(requestedRate, row.defaultRate);
    }

    private Duration getDuration() {
        return Objects.requireNonNullElse(requestedDuration, isQuick ? QUICK_DURATION : FULL_DURATION);
    }

    private Workload prepareWorkload(WorkloadGenerator generator, Path scratch) {
        if (workloadDirectory != null) {
            return new Workload(workloadDirectory);
        }
        Workload workload = new Workload(scratch.resolve("workload"));
        try {
            generator.writeWorkload(
                    workload, row == Row.REAL_TEXT ? new RealText(seed, dataSets) : TextModel.createSynthetic(seed));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return workload;
    }

    private ManagedCluster startCluster(String cpus, Path scratch, Path output) throws IOException {
        Path directory = Files.createDirectories(scratch.resolve("cluster"));
        Files.createSymbolicLink(
                directory.resolve("logs"),
                Files.createDirectories(output.resolve("logs")).toAbsolutePath());
        List<String> arguments = new ArrayList<>(List.of("--partitions=" + row.partitionCount));
        settings.forEach(setting -> arguments.add("--set=" + setting));
        return ManagedCluster.start(
                launcher.toAbsolutePath(),
                directory,
                arguments,
                List.of("env", "TIDEMARK_JAVA_OPTS=" + nodeJavaOptions, "taskset", "-c", cpus));
    }

    /** Prints the two JSON lines, and returns whether the reported trial passed and no trial had a wrong answer. */
    private boolean measureCluster(LoadedCluster cluster) {
        TrialSeries trials = new TrialSeries(
                cluster,
                getDuration(),
                startNanos + timeLimit.minus(RESERVED_DURATION).toNanos(),
                this::printProgress);
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("row", row.toString());
        cluster.warmUp(getRate(), isQuick ? quickWarmUp : SEARCH_WARM_UP);
        printProgress("warmed up");
        Measurement measurement = isQuick ? runQuickTrial(trials) : searchGoodput(trials, figures);
        List<Gate> failedGates = new ArrayList<>(measurement.listFailedGates());
        if (isQuick) {
            failedGates.removeAll(List.of(Gate.VECTOR_RECALL, Gate.STEADY_STATE));
        }
        figures.putAll(measurement.listFigures());
        if (!idleDuration.isZero()) {
            figures.put(
                    "idle_cores",
                    Measurement.scaleValues(cluster.measureIdleSeconds(idleDuration), 1e9 / idleDuration.toNanos(), 3));
        }
        figures.put("failed_gates", failedGates);
        figures.put("wrong_count", trials.countWrongAnswers());
        figures.put("batches", usesBatches);
        figures.put("document_count", cluster.getLoad().documentCount());
        figures.put("core_count", clusterCoreCount);
        figures.put("cpu", HostCounters.describeCpu());
        figures.put("elapsed_seconds", getElapsedSeconds());
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(measurement.listStageFigures()));
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(figures));
        return failedGates.isEmpty() && trials.countWrongAnswers() == 0;
    }

    private Measurement runQuickTrial(TrialSeries trials) {
        trials.runQuickTrial(getRate());
        return trials.checkAnswers(getRate());
    }

    private Measurement searchGoodput(TrialSeries trials, Map<String, Object> figures) {
        RateSearch.Result result = RateSearch.findGoodput(getRate(), trials);
        Measurement measurement = trials.checkAnswers(result.goodput());
        boolean hasPassed = measurement.listFailedGates().isEmpty() && trials.countWrongAnswers() == 0;
        figures.put("goodput", hasPassed ? Math.round(result.goodput()) : 0);
        figures.put("failed_rate", Math.round(result.failedRate()));
        figures.put("short_trial_rate", Math.round(result.shortTrialRate()));
        return measurement;
    }

    private long getElapsedSeconds() {
        return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    }

    private void printProgress(String message) {
        spec.commandLine().getOut().println("[" + getElapsedSeconds() + " s] " + message);
    }
}
