package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.GoodputOptions;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Measures Tidemark and an installed peer alternately. {@code benchmarks/compare} installs the peer and calls this. */
@Command(
        name = "compare",
        description = "Measures Tidemark and a peer alternately. Run it through benchmarks/compare.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CompareCommand implements Callable<Integer> {
    private static final String RECALL_GATE = "gate";
    private static final String RELEASE = "release";
    private static final String DEFAULT_RECALL = "default";

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--peer",
            required = true,
            paramLabel = "NAME",
            description = "opensearch, postgresql, or release for another version of Tidemark.")
    private String peerName;

    @Option(names = "--peer-launcher", paramLabel = "FILE", description = "The bin/tidemark of --peer release.")
    private @Nullable Path peerLauncher;

    @Mixin
    private GoodputOptions goodputOptions;

    @Option(
            names = "--work-directory",
            required = true,
            paramLabel = "DIR",
            description = "Holds the peer, both systems' data and the logs.")
    private Path workDirectory;

    @Option(names = "--launcher", required = true, hidden = true)
    private Path launcher;

    @Option(
            names = "--server-cores",
            required = true,
            paramLabel = "LIST",
            description = "The cores of either system, such as 0-7.")
    private String serverCores;

    @Option(names = "--client-cores", required = true, paramLabel = "LIST", description = "The cores of the replayer.")
    private String clientCores;

    @Option(
            names = "--memory-gib",
            defaultValue = "24",
            paramLabel = "N",
            description = "The resident memory that either system may use.")
    private int memoryGibibytes;

    @Option(
            names = "--peer-recall",
            split = ",",
            defaultValue = "gate,default",
            paramLabel = "LEVEL",
            description =
                    "The peer's recall: gate, default or both. The last line reports the first that has a goodput.")
    private List<String> recallLevels;

    @Option(names = "--peer-set", paramLabel = "KEY=VALUE", description = "A tuning option of the peer.")
    private Map<String, String> peerOverrides = new HashMap<>();

    @Option(names = "--peer-only", description = "Leave Tidemark out, for tuning the peer.")
    private boolean isPeerOnly;

    @Option(names = "--runs", defaultValue = "3", paramLabel = "N", description = "Goodput searches of each system.")
    private int runCount;

    @Option(
            names = "--start-rate",
            paramLabel = "SERIES=N",
            description = "The first rate of tidemark or release (1000), gate (100) or default (200).")
    private Map<String, Double> startRates = new HashMap<>();

    @Option(
            names = "--first-step",
            defaultValue = "1.5",
            paramLabel = "FACTOR",
            description = "The factor between rates in the first run.")
    private double firstStep;

    @Option(
            names = "--resolution",
            defaultValue = "1.1",
            paramLabel = "FACTOR",
            description = "A search ends when a passed and a failed rate are this close.")
    private double resolution;

    @Option(
            names = "--duration",
            defaultValue = "60s",
            converter = DurationConverter.class,
            description = "Measured time at each rate.")
    private Duration duration;

    @Option(
            names = "--warm-up",
            paramLabel = "<duration>",
            defaultValue = "15s",
            converter = DurationConverter.class,
            description = "Unmeasured time before it.")
    private Duration warmUp;

    @Option(
            names = "--first-warm-up",
            paramLabel = "<duration>",
            defaultValue = "3m",
            converter = DurationConverter.class,
            description = "Unmeasured traffic for each system before the first run.")
    private Duration firstWarmUp;

    @Option(
            names = "--skip-steady-state",
            description = "Excuses Tidemark from that gate, for trials too short to hold three merges.")
    private boolean skipsSteadyState;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CompareCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        validateOptions();
        Workload workload = goodputOptions.openWorkload();
        Path peerDirectory =
                Files.createDirectories(workDirectory.toAbsolutePath().resolve(peerName));
        Path reportFile = peerDirectory.resolve("trials.txt");
        getOutput().println("Every trial is reported in full in " + reportFile);
        try (ServerProcesses processes = new ServerProcesses(peerDirectory.resolve("servers.log"), getPinningPrefix());
                PrintWriter reports = new PrintWriter(Files.newBufferedWriter(reportFile), true)) {
            GoodputSeries.Options options = new GoodputSeries.Options(
                    firstWarmUp, warmUp, duration, firstStep, resolution, memoryGibibytes, getOutput(), reports);
            if (peerLauncher != null) {
                pinReplayer(processes);
                try (TidemarkSystem release = startTidemark(RELEASE, peerLauncher, peerDirectory.resolve("cluster"))) {
                    return compareWithTidemark(List.of(warmUpTidemark(RELEASE, release, options)), options);
                }
            }
            try (PeerSystem peer = startPeer(workload, peerDirectory, processes)) {
                List<GoodputSeries> peerSeries = createPeerSeries(peer, options);
                peer.pauseServers();
                pinReplayer(processes);
                peerSeries.getFirst().warmUpSystem();
                if (isPeerOnly) {
                    measureAlternately(peerSeries);
                    return 0;
                }
                return compareWithTidemark(peerSeries, options);
            }
        }
    }

    private void pinReplayer(ServerProcesses processes) throws IOException {
        processes.runCommand(List.of(
                "taskset",
                "-apc",
                clientCores,
                Long.toString(ProcessHandle.current().pid())));
    }

    private void validateOptions() {
        if (!Set.of("opensearch", "postgresql", RELEASE).contains(peerName)) {
            throw new ParameterException(
                    spec.commandLine(), "--peer must be opensearch, postgresql or release: " + peerName);
        }
        if (peerName.equals(RELEASE) == (peerLauncher == null)) {
            throw new ParameterException(spec.commandLine(), "--peer release and --peer-launcher require each other");
        }
        if (!Set.of(RECALL_GATE, DEFAULT_RECALL).containsAll(recallLevels)
                || !Set.of("tidemark", RELEASE, RECALL_GATE, DEFAULT_RECALL).containsAll(startRates.keySet())) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--peer-recall takes gate or default; --start-rate also takes tidemark and release");
        }
        if (runCount < 1 || duration.isZero() || firstStep <= 1 || resolution <= 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--runs and --duration must be positive; --first-step and --resolution above 1");
        }
    }

    private PeerSystem startPeer(Workload workload, Path directory, ServerProcesses processes) throws IOException {
        boolean isOpenSearch = peerName.equals("opensearch");
        PeerSettings settings = PeerSettings.applyOverrides(
                isOpenSearch ? OpenSearchDatabase.DEFAULT_SETTINGS : PostgresqlDatabase.DEFAULT_SETTINGS,
                peerOverrides);
        getOutput().println(peerName + ": " + settings.values());
        PeerDatabase database = isOpenSearch
                ? new OpenSearchDatabase(directory, processes, settings, memoryGibibytes)
                : new PostgresqlDatabase(directory, processes, settings, memoryGibibytes);
        return new PeerSystem(
                database, processes, settings, workload, directory, goodputOptions.getSamplesPerClass(), getOutput());
    }

    /**
     * Calibration settles a peer's recall on many samples. A peer tuned to the gate's edge would fail half of its trials
     * by sampling noise, so its recall under load is pooled and reported instead. A peer exposes no backlog to judge.
     */
    private List<GoodputSeries> createPeerSeries(PeerSystem peer, GoodputSeries.Options options) throws IOException {
        Set<Gate> excusedGates = EnumSet.of(Gate.CORRECTNESS, Gate.VECTOR_RECALL, Gate.STEADY_STATE);
        List<GoodputSeries> series = new ArrayList<>();
        for (String level : recallLevels) {
            boolean isAtGate = level.equals(RECALL_GATE);
            EffortTable efforts = isAtGate ? peer.calibrateEfforts() : EffortTable.DEFAULT;
            double startRate = startRates.getOrDefault(level, isAtGate ? 100.0 : 200.0);
            series.add(new GoodputSeries(
                    peerName + "/" + level, peer, () -> peer.setEfforts(efforts), excusedGates, startRate, options));
        }
        return series;
    }

    private TidemarkSystem startTidemark(String name, Path clusterLauncher, Path directory) throws IOException {
        IOUtils.rm(directory);
        ManagedCluster cluster = ManagedCluster.start(clusterLauncher, directory, List.of(), getPinningPrefix());
        return new TidemarkSystem(name, cluster, goodputOptions, getOutput());
    }

    private GoodputSeries warmUpTidemark(String name, TidemarkSystem system, GoodputSeries.Options options) {
        GoodputSeries series = new GoodputSeries(
                name,
                system,
                () -> {},
                skipsSteadyState ? Set.of(Gate.STEADY_STATE) : Set.of(),
                startRates.getOrDefault(name, 1000.0),
                options);
        series.warmUpSystem();
        series.raiseStartRate();
        return series;
    }

    private int compareWithTidemark(List<GoodputSeries> peerSeries, GoodputSeries.Options options) throws IOException {
        try (TidemarkSystem system = startTidemark("tidemark", launcher, workDirectory.resolve("tidemark"))) {
            GoodputSeries tidemark = warmUpTidemark("tidemark", system, options);
            List<GoodputSeries> allSeries = new ArrayList<>(List.of(tidemark));
            allSeries.addAll(peerSeries);
            measureAlternately(allSeries);
            GoodputSeries peer = peerSeries.stream()
                    .filter(series -> series.getMedianGoodput() > 0)
                    .findFirst()
                    .orElse(peerSeries.getFirst());
            getOutput().println("ratio by run: " + tidemark.formatRatios(peer));
            getOutput().println(formatResult(tidemark.getMedianGoodput(), peer.getMedianGoodput()));
            return tidemark.getMedianGoodput() > 0 ? 0 : 1;
        }
    }

    private void measureAlternately(List<GoodputSeries> allSeries) {
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            allSeries.forEach(GoodputSeries::measureRun);
        }
        allSeries.forEach(series -> getOutput().println(series.formatSummary()));
    }

    /** The ratio is null if the peer passed at no rate. */
    static String formatResult(double tidemarkGoodput, double peerGoodput) {
        return String.format(
                Locale.ROOT,
                "{\"tidemark_goodput\": %.0f, \"peer_goodput\": %.0f, \"ratio\": %s}",
                tidemarkGoodput,
                peerGoodput,
                peerGoodput > 0 ? String.format(Locale.ROOT, "%.2f", tidemarkGoodput / peerGoodput) : "null");
    }

    private List<String> getPinningPrefix() {
        return List.of("taskset", "-c", serverCores);
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
