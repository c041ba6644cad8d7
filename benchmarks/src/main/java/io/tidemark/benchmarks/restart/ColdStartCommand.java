package io.tidemark.benchmarks.restart;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.GoodputSearch;
import io.tidemark.client.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "cold",
        description = "Sends half of the goodput to a local cluster from the moment that it is loaded or ready.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ColdStartCommand implements Callable<Integer> {
    private static final double START_RATE = 500;
    private static final Duration GOODPUT_WARM_UP = Duration.ofSeconds(60);
    private static final Duration GOODPUT_TRIAL = Duration.ofSeconds(15);
    private static final double MAX_REJOIN_SECONDS = 10;

    enum Step {
        /** Loads a new cluster, and replays at once. */
        LOAD,
        /** Kills every node, starts the cluster again, and replays once it is ready. */
        RESTART,
        /** Kills and starts one reader of each lane in an idle cluster. */
        REJOIN
    }

    /** @param waitSeconds until the cluster was loaded or ready, or the reader had rejoined */
    private record StepResult(Step step, String launcher, double waitSeconds, boolean passed, List<Phase> phases) {}

    private record Result(boolean passed, double goodput, List<StepResult> steps) {}

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--launcher",
            required = true,
            split = ",",
            paramLabel = "FILE",
            description = "bin/tidemark. Several, with the same data format, run each step in turn.")
    private List<Path> launchers;

    @Option(names = "--step", split = ",", paramLabel = "NAME", description = "load, restart or rejoin.")
    private List<Step> steps = List.of(Step.RESTART, Step.REJOIN, Step.LOAD);

    @Option(names = "--documents", paramLabel = "N", description = "Documents of the whole-corpus workload.")
    private int documentCount = 1_000_000;

    @Option(names = "--seed", paramLabel = "N", description = "Determines the documents and requests.")
    private long seed = 1;

    @Option(names = "--goodput", paramLabel = "N", description = "Queries a second; 0 searches for it first.")
    private double goodput;

    @Option(
            names = "--duration",
            converter = DurationConverter.class,
            defaultValue = "30s",
            description = "Of each replay.")
    private Duration duration;

    @Option(names = "--server-cores", paramLabel = "LIST", description = "A taskset list for the cluster.")
    private String serverCores = "";

    @Option(names = "--scratch-directory", paramLabel = "DIR", description = "Holds the cluster during the run.")
    private Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    private final List<StepResult> results = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory(scratchDirectory, "tidemark-cold-");
        try {
            prepareCluster(directory);
            for (Step step : steps) {
                for (Path launcher : launchers) {
                    runStep(step, launcher, directory);
                }
            }
        } finally {
            deleteContents(directory);
            Files.delete(directory);
        }
        Result result = new Result(results.stream().allMatch(StepResult::passed), goodput, results);
        printLine(Json.MAPPER.writeValueAsString(result));
        return result.passed() ? 0 : 1;
    }

    /** Also warms up the replayer, whose own compilation would otherwise count as the cluster's latency. */
    private void prepareCluster(Path directory) throws IOException {
        try (ManagedCluster cluster = startCluster(launchers.getFirst(), directory);
                LocalTraffic traffic = createTraffic(cluster, 0)) {
            traffic.loadDocuments();
            if (goodput > 0) {
                printLine(traffic.replayPhase(goodput / 2, duration).formatLine());
                return;
            }
            printLine(traffic.replayPhase(START_RATE, GOODPUT_WARM_UP).formatLine());
            // One stall would otherwise end the search early, which would make the steps easier.
            goodput = GoodputSearch.findGoodput(START_RATE, rate -> runTrial(traffic, rate, 2));
            if (goodput == 0) {
                throw new IllegalStateException("no rate passes the latency gates");
            }
        }
    }

    private boolean runTrial(LocalTraffic traffic, double rate, int attemptCount) {
        Phase phase = traffic.replayPhase(rate, GOODPUT_TRIAL);
        printLine(phase.formatLine());
        return (phase.meetsQueryLatencyGate() && phase.meetsWriteLatencyGate())
                || (attemptCount > 1 && runTrial(traffic, rate, attemptCount - 1));
    }

    private void runStep(Step step, Path launcher, Path directory) throws IOException {
        if (step == Step.LOAD) {
            deleteContents(directory);
        }
        long startNanos = System.nanoTime();
        try (ManagedCluster cluster = startCluster(launcher, directory);
                LocalTraffic traffic = createTraffic(cluster, results.size() + 1)) {
            if (step == Step.REJOIN) {
                for (String name : List.of("keyword-reader-0", "vector-reader-0")) {
                    double seconds = traffic.measureRejoinSeconds(cluster, name);
                    addResult(new StepResult(
                            step, launcher.toString(), seconds, seconds <= MAX_REJOIN_SECONDS, List.of()));
                }
                return;
            }
            if (step == Step.LOAD) {
                traffic.loadDocuments();
            }
            double waitSeconds = (System.nanoTime() - startNanos) / 1e9;
            List<Phase> phases = traffic.replayIntervals(goodput / 2, duration);
            boolean passed = phases.stream()
                    .allMatch(
                            phase -> phase.hasNoFailedQuery() && phase.writes().countRefusals() == 0);
            addResult(new StepResult(step, launcher.toString(), waitSeconds, passed, phases));
        }
    }

    private void addResult(StepResult result) {
        results.add(result);
        printLine(String.format(
                Locale.ROOT,
                "%s with %s took %.1f s: %s",
                result.step(),
                result.launcher(),
                result.waitSeconds(),
                result.passed() ? "passed" : "failed"));
        result.phases().forEach(phase -> printLine("  " + phase.formatLine()));
    }

    private ManagedCluster startCluster(Path launcher, Path directory) throws IOException {
        return ManagedCluster.start(
                launcher,
                directory,
                List.of(),
                serverCores.isEmpty() ? List.of() : List.of("taskset", "-c", serverCores));
    }

    private LocalTraffic createTraffic(ManagedCluster cluster, long trafficSeed) {
        return new LocalTraffic(cluster.getBrokers(), seed, documentCount, trafficSeed);
    }

    private static void deleteContents(Path directory) throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
