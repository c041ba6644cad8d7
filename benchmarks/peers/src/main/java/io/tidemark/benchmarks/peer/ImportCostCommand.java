package io.tidemark.benchmarks.peer;

import com.google.common.io.MoreFiles;
import io.tidemark.benchmarks.GoodputOptions;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the CPU time of a load and the bytes that it leaves in the object store, for several installations in turn. */
@Command(
        name = "import-cost",
        description = "Loads a workload into fresh clusters. Run it through benchmarks/import-cost.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ImportCostCommand implements Callable<Integer> {
    /** The default of {@code tidemark import}. */
    private static final int LOAD_PARALLELISM = 4;

    private static final Duration IDLE_WINDOW = Duration.ofSeconds(5);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(20);
    private static final double MAX_IDLE_CORES_PER_ROLE = 0.5;
    private static final double MAX_IDLE_INDEXER_CORES = 0.1;
    /** The indexer deletes a replaced file after a minute. */
    private static final Duration DELETION_DELAY = Duration.ofSeconds(80);

    /**
     * @param searchableCpuSeconds of all nodes, until a search sees the last document
     * @param cpuSeconds of all nodes, until every document is flushed and the merges and downloads have ended
     */
    private record Run(
            double searchableSeconds,
            long searchableCpuSeconds,
            long cpuSeconds,
            Map<String, Double> cpuSecondsByRole,
            @Nullable Long storedBytesPerDocument) {}

    @Mixin
    private GoodputOptions goodputOptions;

    @Option(
            names = "--launcher",
            required = true,
            paramLabel = "FILE",
            description = "An installation's bin/tidemark; repeatable.")
    private List<Path> launchers;

    @Option(names = "--server-cores", paramLabel = "LIST", description = "The cores of the cluster.")
    private String serverCores = "0-7";

    @Option(
            names = "--runs",
            paramLabel = "N",
            description = "Loads for each launcher. The first also measures the bytes.")
    private int runCount = 3;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Holds one cluster at a time.")
    private Path scratchDirectory;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ImportCostCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Map<String, List<Run>> runsByLauncher = new LinkedHashMap<>();
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            for (Path launcher : launchers) {
                Path directory =
                        Files.createTempDirectory(Files.createDirectories(scratchDirectory), "tidemark-import-");
                try (ManagedCluster cluster = ManagedCluster.start(
                                launcher, directory, List.of(), List.of("taskset", "-c", serverCores));
                        TidemarkClient client = new TidemarkClient(cluster.getBrokers(), ClientOptions.DEFAULT)) {
                    Run run = measureLoad(cluster, client, runIndex == 0);
                    runsByLauncher
                            .computeIfAbsent(launcher.toString(), _ -> new ArrayList<>())
                            .add(run);
                    IO.println(launcher + ": " + Json.MAPPER.writeValueAsString(run));
                } finally {
                    IOUtils.rm(directory);
                }
            }
        }
        IO.println(Json.MAPPER.writeValueAsString(runsByLauncher));
        return 0;
    }

    private Run measureLoad(ManagedCluster cluster, TidemarkClient client, boolean measuresBytes) throws IOException {
        CpuMonitor monitor = new CpuMonitor(cluster.getDescriptorFile());
        // The nodes' own warm-up is no part of a load.
        waitUntilIdle(client, monitor, Map.of());
        Map<Long, Duration> startTimes = monitor.readCpuTimes();
        Loader.Result load = new Loader(goodputOptions.createEngine(client), new ReplayListener() {}, LOAD_PARALLELISM)
                .loadWorkload(goodputOptions.openWorkload());
        long searchableCpuSeconds = sumSeconds(computeServerSeconds(monitor, startTimes));
        Map<String, Double> secondsByRole = waitUntilIdle(client, monitor, startTimes);
        return new Run(
                load.searchableSeconds(),
                searchableCpuSeconds,
                sumSeconds(secondsByRole),
                secondsByRole,
                measuresBytes ? measureStoredBytes(cluster) / load.documentCount() : null);
    }

    /** Returns each role's CPU seconds from {@code startTimes} to the start of the first window without work or delta rows. */
    private static Map<String, Double> waitUntilIdle(
            TidemarkClient client, CpuMonitor monitor, Map<Long, Duration> startTimes) {
        for (long window = 0; window < IDLE_TIMEOUT.dividedBy(IDLE_WINDOW); window++) {
            Map<String, Double> secondsByRole = computeServerSeconds(monitor, startTimes);
            Map<Long, Duration> windowStartTimes = monitor.readCpuTimes();
            ClusterStatus status = client.getStatus();
            Replayer.waitUntil(System.nanoTime() + IDLE_WINDOW.toNanos());
            boolean isIdle = computeServerSeconds(monitor, windowStartTimes).entrySet().stream()
                    .allMatch(role -> role.getValue() / IDLE_WINDOW.toSeconds()
                            < (role.getKey().equals("indexer") ? MAX_IDLE_INDEXER_CORES : MAX_IDLE_CORES_PER_ROLE));
            if (isIdle && status.deltaRowCount() == 0 && client.getStatus().mergeCount() == status.mergeCount()) {
                return secondsByRole;
            }
        }
        throw new IllegalStateException("the cluster was not idle after " + IDLE_TIMEOUT.toMinutes() + " minutes");
    }

    private static long measureStoredBytes(ManagedCluster cluster) {
        Replayer.waitUntil(System.nanoTime() + DELETION_DELAY.toNanos());
        long byteCount = 0;
        for (Path path :
                MoreFiles.fileTraverser().breadthFirst(cluster.getDirectory().resolve("objects"))) {
            byteCount += Files.isRegularFile(path) ? path.toFile().length() : 0;
        }
        return byteCount;
    }

    private static Map<String, Double> computeServerSeconds(CpuMonitor monitor, Map<Long, Duration> startTimes) {
        Map<String, Double> secondsByRole = monitor.computeSecondsByRole(startTimes);
        secondsByRole.remove("replayer");
        return secondsByRole;
    }

    private static long sumSeconds(Map<String, Double> secondsByRole) {
        return Math.round(
                secondsByRole.values().stream().mapToDouble(Double::doubleValue).sum());
    }
}
