package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.ShortDocuments;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Pauses indexing, fills the deltas, restarts a reader, resumes indexing and compares the cost of queries. */
@Command(name = "delta-backlog", description = "Queries must stay cheap with 30 million rows in the deltas.")
final class DeltaBacklogScenario extends Scenario {
    /** The reference cannot hold 30 million documents on its heap, so they are divided among tenants, and it holds one. */
    private static final int TENANT_COUNT = 30;

    private static final String MIRRORED_COLLECTION = "tenant-0";
    private static final int PARTITION_COUNT = 8;
    private static final int BATCH_SIZE = 4000;
    private static final int FILL_PARALLELISM = 6;
    private static final int HEAP_SAMPLE_COUNT = 10;
    private static final int IDLE_SAMPLE_COUNT = 3;
    private static final double MAX_CPU_RATIO = 2;
    private static final double MAX_HEAP_GROWTH_MEBIBYTES = 64;
    private static final long MAX_STEADY_RUN_BYTES = 128 << 20;
    private static final long MAX_STEADY_FILE_BYTES = 32 << 20;
    private static final Duration STEADY_DURATION = Duration.ofSeconds(60);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofHours(1);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);
    private static final String RESTARTED_READER = "vector-reader-0";

    @Option(
            names = "--rows",
            paramLabel = "N",
            defaultValue = "30000000",
            description = "Documents written while indexing is paused.")
    private long rowCount;

    @Option(
            names = "--distinct-rows",
            paramLabel = "N",
            defaultValue = "30000000",
            description = "Their distinct ids; further rows replace earlier ones, which needs less disk.")
    private long distinctRowCount;

    @Override
    Setup createSetup() {
        // The short retention only frees disk sooner; the log is kept until it is flushed in any case.
        return new Setup(
                List.of("--partitions=" + PARTITION_COUNT, "--set=snapshot_retention=20s", "--set=log_retention=20s"),
                new WorkloadGenerator(seed, 60_000, TENANT_COUNT, 200_000, 2),
                1);
    }

    @Override
    boolean isMirrored(String collection) {
        return collection.equals(MIRRORED_COLLECTION);
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        testbed.client.setIndexingPaused(true);
        fillDeltas(testbed, verdict);
        testbed.mirror.applyRecordedWrites();
        Traffic traffic;
        try (ChangeFollower _ = new ChangeFollower(
                testbed.mirror, testbed.client, MIRRORED_COLLECTION, /* ignoresRetryableErrors= */ true)) {
            traffic = runPhases(testbed, verdict);
        }
        Map<String, TrialReport> reports = traffic.finishReplay();
        double backlogMs = computeReaderMsPerQuery(Objects.requireNonNull(reports.get("backlog")));
        double mergedMs = computeReaderMsPerQuery(Objects.requireNonNull(reports.get("merged")));
        verdict.putFigure("backlog_reader_cpu_ms_per_query", backlogMs);
        verdict.putFigure("merged_reader_cpu_ms_per_query", mergedMs);
        verdict.checkGate("cpu_ratio", backlogMs <= MAX_CPU_RATIO * mergedMs);
    }

    /** Returns when every request has ended. */
    private Traffic runPhases(Testbed testbed, Verdict verdict) throws IOException {
        waitUntilReadersAreIdle(testbed.cluster);
        long deltaRowCount = testbed.client.getStatus().deltaRowCount();
        verdict.putFigure("delta_row_count", deltaRowCount);
        verdict.checkGate("delta_rows", deltaRowCount >= rowCount);

        Traffic traffic =
                new Traffic(testbed, verdict, LOAD_SHARE * findGoodput(testbed, verdict, 400), Duration.ofMinutes(6));
        System.gc();
        traffic.startReplay(0, List.of());
        traffic.runPhase("backlog", Gate.REQUEST_GATES, () -> Testbed.waitFor(STEADY_DURATION));
        traffic.runPhase("reader_restart", Gate.REQUEST_GATES, () -> restartReader(testbed));
        traffic.runPhase("drain", Gate.REQUEST_GATES, () -> drainDeltas(testbed, verdict));
        traffic.runPhase(
                "merged",
                EnumSet.of(Gate.QUERY_LATENCY, Gate.WRITE_ACKNOWLEDGMENT, Gate.STALENESS, Gate.STEADY_STATE),
                () -> Testbed.waitFor(STEADY_DURATION));
        traffic.stopReplay();
        return traffic;
    }

    /** A bulk load without queries: at the workload's own write rate, the fill would take many hours. */
    private void fillDeltas(Testbed testbed, Verdict verdict) {
        ShortDocuments documents = new ShortDocuments(seed);
        Loader loader = new Loader(new TidemarkEngine(testbed.client, 1), testbed.mirrorListener, FILL_PARALLELISM);
        long batchCount = Math.ceilDiv(rowCount, BATCH_SIZE);
        long distinctBatchCount = Math.ceilDiv(distinctRowCount, BATCH_SIZE);
        List<Long> heapMebibytes = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int step = 0; step < HEAP_SAMPLE_COUNT; step++) {
            try (BoundedExecutor writers = new BoundedExecutor(FILL_PARALLELISM)) {
                for (long batch = batchCount * step / HEAP_SAMPLE_COUNT;
                        batch < batchCount * (step + 1) / HEAP_SAMPLE_COUNT;
                        batch++) {
                    int tenant = (int) (batch % distinctBatchCount % TENANT_COUNT);
                    long firstNumber = batch % distinctBatchCount / TENANT_COUNT * BATCH_SIZE;
                    writers.submitTask(() -> loader.writeBatch(
                            "tenant-" + tenant,
                            documents
                                    .generateBatch(tenant, firstNumber, BATCH_SIZE)
                                    .upserts()));
                }
            }
            heapMebibytes.add(Math.round(ResourceProbe.measureReaderHeapMebibytes(testbed.cluster)));
            verdict.printProgress("filled " + testbed.client.getStatus().deltaRowCount() + " rows; reader heap "
                    + heapMebibytes.getLast() + " MiB; disk " + measureDiskMebibytes(testbed.cluster));
        }
        verdict.putFigure("fill_seconds", Testbed.computeSecondsSince(startNanos));
        waitUntilReadersAreIdle(testbed.cluster);
        heapMebibytes.add(Math.round(ResourceProbe.measureReaderHeapMebibytes(testbed.cluster)));
        verdict.putFigure("reader_heap_mib", heapMebibytes);
        verdict.putFigure("backlog_disk_mib", measureDiskMebibytes(testbed.cluster));
        verdict.checkGate(
                "fixed_heap", Collections.max(heapMebibytes) <= heapMebibytes.getFirst() + MAX_HEAP_GROWTH_MEBIBYTES);
    }

    private static Map<String, Long> measureDiskMebibytes(ManagedCluster cluster) {
        Map<String, Long> sizes =
                new TreeMap<>(Map.of("objects", ResourceProbe.measureObjectStoreBytes(cluster) >> 20));
        Stream.of("log", "indexer", "keyword-reader", "vector-reader")
                .forEach(role -> sizes.put(role, ResourceProbe.measureDiskBytes(cluster, role) >> 20));
        return sizes;
    }

    /** Waits for the log application and the run merges that follow a bulk load. */
    private static void waitUntilReadersAreIdle(ManagedCluster cluster) {
        ManagedCluster.waitUntil("idle readers", CATCH_UP_TIMEOUT, () -> measureCores(cluster, "reader") < 0.5);
    }

    private static double measureCores(ManagedCluster cluster, String roleSuffix) {
        CpuMonitor monitor = new CpuMonitor(cluster.getDescriptorFile());
        Map<Long, Duration> startTimes = monitor.readCpuTimes();
        Testbed.waitFor(IDLE_INTERVAL);
        return sumSeconds(monitor.computeSecondsByRole(startTimes), roleSuffix) / IDLE_INTERVAL.toSeconds();
    }

    private static double sumSeconds(Map<String, Double> secondsByRole, String roleSuffix) {
        return secondsByRole.entrySet().stream()
                .filter(entry -> entry.getKey().endsWith(roleSuffix))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    /** Returns when the restarted reader serves every partition again. */
    private static void restartReader(Testbed testbed) {
        testbed.cluster.restartNode(RESTARTED_READER);
        ManagedCluster.waitUntil(RESTARTED_READER + " to catch up", CATCH_UP_TIMEOUT, () -> {
            Testbed.waitFor(IDLE_INTERVAL);
            JsonNode status = testbed.client.getStatusJson();
            return status.get("nodes")
                    .valueStream()
                    .anyMatch(node -> node.get("name").asString().equals(RESTARTED_READER)
                            && node.get("alive").asBoolean()
                            && node.get("served_partition_count").asInt() == PARTITION_COUNT);
        });
    }

    /** Returns when the backlog is flushed and merged, and the readers have replaced their runs. */
    private static void drainDeltas(Testbed testbed, Verdict verdict) {
        long startNanos = System.nanoTime();
        long backlogTs = testbed.client.getStatus().watermarkTs();
        long backlogRunBytes = ResourceProbe.measureRunBytes(testbed.cluster);
        testbed.client.setIndexingPaused(false);
        ManagedCluster.waitUntil("the flush of the backlog", CATCH_UP_TIMEOUT, () -> {
            Testbed.waitFor(IDLE_INTERVAL);
            return testbed.listPartitionStatuses().stream()
                    .allMatch(partition -> partition.get("flushed_ts").asLong() >= backlogTs);
        });
        verdict.putFigure("drain_seconds", Testbed.computeSecondsSince(startNanos));
        long maxSteadyBytes = Math.max(MAX_STEADY_RUN_BYTES, backlogRunBytes / 100);
        // The indexer's CPU time cannot show the end of the merges, because it also follows the write rate. Its disk
        // holds
        // large segments only while it merges them.
        ManagedCluster.waitUntil(
                "the end of the large merges",
                CATCH_UP_TIMEOUT,
                () -> IntStream.range(0, IDLE_SAMPLE_COUNT).allMatch(_ -> {
                    Testbed.waitFor(IDLE_INTERVAL);
                    return ResourceProbe.measureRunBytes(testbed.cluster) < maxSteadyBytes
                            && ResourceProbe.measureLargestFileBytes(testbed.cluster, "indexer-0")
                                    < MAX_STEADY_FILE_BYTES;
                }));
        verdict.putFigure("merged_disk_mib", measureDiskMebibytes(testbed.cluster));
    }

    private static double computeReaderMsPerQuery(TrialReport report) {
        return 1000
                * sumSeconds(report.cpuSeconds(), "reader")
                / report.queries().count();
    }
}
