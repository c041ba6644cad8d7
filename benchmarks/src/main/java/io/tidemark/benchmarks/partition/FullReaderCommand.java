package io.tidemark.benchmarks.partition;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Lane;
import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.cluster.CpuAssignment;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.benchmarks.goodput.GoodputSearch;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.partition.MergerTraffic.PartitionCalls;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Json;
import io.tidemark.server.JvmOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command behind {@code benchmarks/full-reader}. */
@Command(
        name = "full-reader",
        description =
                "Finds the partition searches a second that one reader of each lane answers, with 2 of 200 partitions.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FullReaderCommand implements Callable<Integer> {
    private static final int COLLECTION_PARTITION_COUNT = 200;
    private static final int CLIENT_CORE_COUNT = 4;
    private static final int DOCUMENTS_PER_EDIT = 30;
    private static final double READINESS_RATE = 40;
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(15);

    private interface BuildTask {
        void writeFiles() throws IOException;
    }

    @Spec
    private CommandSpec spec;

    @Option(names = "--documents", paramLabel = "N", description = "Each partition's documents.")
    private int documentCount = 15_000_000;

    @Option(
            names = "--edits",
            paramLabel = "N",
            description = "Changes in each partition's delta at the start; by default one for 30 documents.")
    private @Nullable Integer editCount;

    @Option(names = "--queries", paramLabel = "N", description = "Queries to prepare; the trials repeat them.")
    private int queryCount = 65_536;

    @Option(names = "--seed", paramLabel = "N", description = "The workload's seed.")
    private long seed = 1;

    @Option(
            names = "--lane",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "keyword,vector",
            description = "The readers to measure.")
    private List<String> laneNames;

    @Option(names = "--reader-cores", paramLabel = "N", description = "The reader's CPUs; by default all but 4.")
    private int readerCoreCount = Math.max(1, Runtime.getRuntime().availableProcessors() - CLIENT_CORE_COUNT);

    @Option(
            names = "--start-rate",
            paramLabel = "N",
            description = "Searches a second of the warm-up and the first trial.")
    private int startRate = 1000;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "N",
            description = "Runs these rates in turn, in place of the search.")
    private List<Integer> rates = new ArrayList<>();

    @Option(
            names = "--warm-up",
            paramLabel = "<duration>",
            defaultValue = "30s",
            converter = DurationConverter.class,
            description = "Unmeasured time before a lane's first trial.")
    private Duration warmUp;

    @Option(
            names = "--duration",
            paramLabel = "<duration>",
            defaultValue = "15s",
            converter = DurationConverter.class,
            description = "Measured time at each rate.")
    private Duration duration;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "A further option of the reader's JVM.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--index-directory",
            paramLabel = "DIR",
            description =
                    "Keeps the segments and probe results for later runs. Empty it after a change to a segment writer. Default: a temporary directory.")
    private @Nullable Path indexDirectory;

    static PartitionWorkload createWorkload(long seed, int documentCount) {
        return new PartitionWorkload(
                TextModel.createSynthetic(seed),
                seed,
                documentCount,
                COLLECTION_PARTITION_COUNT,
                AnalyzerKind.STANDARD,
                0);
    }

    @Override
    public Integer call() throws IOException {
        validateOptions();
        Path scratch = indexDirectory == null
                ? Files.createTempDirectory("tidemark-full-reader-")
                : Files.createTempDirectory(Files.createDirectories(indexDirectory), "scratch-");
        PartitionWorkload workload = createWorkload(seed, documentCount);
        List<ReaderPartitions> lanes = laneNames.stream()
                .distinct()
                .map(name -> new ReaderPartitions(
                        workload,
                        Lane.valueOf(name.toUpperCase(Locale.ROOT)),
                        Objects.requireNonNullElse(indexDirectory, scratch)))
                .toList();
        Map<String, Long> figures = new LinkedHashMap<>();
        try {
            List<SearchRequest> queries = workload.generateQueries(PartitionWorkload.ALL_QUERIES)
                    .limit(queryCount)
                    .toList();
            KeywordCalls keywordCalls = new KeywordCalls(workload);
            buildPartitions(lanes, keywordCalls, queries, scratch);
            String cpus = CpuAssignment.reserveClusterCpus(readerCoreCount);
            for (ReaderPartitions partitions : lanes) {
                String name = partitions.lane().name().toLowerCase(Locale.ROOT);
                try (ReaderProcess reader = startReader(partitions, cpus, scratch.resolve(name))) {
                    figures.put(
                            name + "_rate",
                            findRate(
                                    name,
                                    new MergerTraffic(reader, createCalls(partitions.lane(), keywordCalls, queries))));
                }
                IOUtils.rm(scratch.resolve(name));
            }
        } finally {
            IOUtils.rm(scratch);
        }
        figures.put("reader_core_count", (long) readerCoreCount);
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(figures));
        return figures.containsValue(0L) ? 1 : 0;
    }

    private void validateOptions() {
        if (documentCount < 1 || queryCount < ReaderPartitions.PARTITION_COUNT || getEditCount() < 0) {
            throw new ParameterException(
                    spec.commandLine(), "--documents must be at least 1, --queries at least 2 and --edits at least 0");
        }
        if (startRate < 1 || rates.stream().anyMatch(rate -> rate < 1) || duration.isZero()) {
            throw new ParameterException(spec.commandLine(), "--start-rate, --rate and --duration must be positive");
        }
        if (readerCoreCount < 1 || readerCoreCount >= Runtime.getRuntime().availableProcessors()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--reader-cores is " + readerCoreCount + ", but must be positive and leave a CPU for the client");
        }
        if (!Set.of("keyword", "vector").containsAll(laneNames)) {
            throw new ParameterException(
                    spec.commandLine(), "--lane must list keyword, vector or both, but is " + laneNames);
        }
    }

    private int getEditCount() {
        return Objects.requireNonNullElse(editCount, documentCount / DOCUMENTS_PER_EDIT);
    }

    /** Builds all partitions at once, because the largest merge of each has one thread. */
    private static void buildPartitions(
            List<ReaderPartitions> lanes, KeywordCalls keywordCalls, List<SearchRequest> queries, Path scratch) {
        try (BoundedExecutor executor = new BoundedExecutor(Integer.MAX_VALUE)) {
            for (ReaderPartitions partitions : lanes) {
                IntStream.range(0, ReaderPartitions.PARTITION_COUNT)
                        .forEach(partition -> submitBuild(executor, () -> partitions.writeSegments(partition)));
                if (partitions.lane() == Lane.KEYWORD) {
                    submitBuild(
                            executor, () -> keywordCalls.probeOtherPartition(queries, partitions.directory(), scratch));
                }
            }
        }
    }

    private static void submitBuild(BoundedExecutor executor, BuildTask task) {
        executor.submitTask(() -> {
            try {
                task.writeFiles();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static List<PartitionCalls> createCalls(Lane lane, KeywordCalls keywordCalls, List<SearchRequest> queries) {
        List<PartitionCalls> calls = new ArrayList<>();
        for (SearchRequest query : queries) {
            int partition = calls.size() % ReaderPartitions.PARTITION_COUNT;
            calls.add(new PartitionCalls(
                    partition,
                    lane == Lane.KEYWORD
                            ? keywordCalls.createCalls(query, partition)
                            : List.of(VectorCalls.createFirstCall(query, COLLECTION_PARTITION_COUNT)
                                    .build())));
        }
        return calls;
    }

    private ReaderProcess startReader(ReaderPartitions partitions, String cpus, Path directory) throws IOException {
        Role role = ReaderProtocol.getLane(partitions.lane()).role();
        long memoryMebibytes = JvmOptions.forThisMachine(Set.of(role), false).memoryMebibytes();
        List<String> options = new ArrayList<>(
                new JvmOptions(Set.of(role), readerCoreCount, memoryMebibytes, false).listOptions(jvmOptions));
        options.addAll(jvmOptions);
        partitions.linkObjects(directory.resolve("store"));
        long logStartTs = SimulatedView.readLatestTs()
                - GeneratedLog.CHANGE_INTERVAL_MICROS * getEditCount() * ReaderPartitions.PARTITION_COUNT;
        ReaderMain.Arguments arguments = new ReaderMain.Arguments(
                role,
                findFreePort(),
                directory.resolve("store").toString(),
                directory.resolve("data").toString(),
                seed,
                documentCount,
                logStartTs);
        return new ReaderProcess(partitions.lane(), arguments, cpus, options);
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private long findRate(String laneName, MergerTraffic traffic) {
        // The garbage of the build must not pause the client during a trial.
        System.gc();
        ManagedCluster.waitUntil(
                "the " + laneName + " reader's partitions",
                LOAD_TIMEOUT,
                () -> traffic.runTrial(READINESS_RATE, Duration.ofMillis(500))
                                .searches()
                                .countRefusals()
                        == 0);
        var _ = traffic.runTrial(startRate, warmUp);
        return Math.round(
                rates.isEmpty()
                        ? GoodputSearch.findGoodput(startRate, rate -> runTrial(laneName, traffic, rate))
                        : rates.stream()
                                .mapToDouble(rate -> runTrial(laneName, traffic, rate) ? rate : 0)
                                .max()
                                .orElseThrow());
    }

    private boolean runTrial(String laneName, MergerTraffic traffic, double rate) {
        MergerTraffic.Report report = traffic.runTrial(rate, duration);
        LatencySummary searches = report.searches();
        long answerCount = Math.max(1, searches.count() - searches.countRefusals());
        spec.commandLine()
                .getOut()
                .println(String.format(
                        Locale.ROOT,
                        "%s at %.0f/s %s: p50 %.0f ms, p99 %.0f ms, lookup p99 %.0f ms, %d refused, %.2f core-ms and %d bytes an answer",
                        laneName,
                        rate,
                        report.hasPassed() ? "passes" : "fails",
                        searches.p50Ms(),
                        searches.p99Ms(),
                        report.lookups().p99Ms(),
                        searches.countRefusals(),
                        report.cpuTime().toNanos() / 1e6 / answerCount,
                        report.responseBytes() / answerCount));
        return report.hasPassed();
    }
}
