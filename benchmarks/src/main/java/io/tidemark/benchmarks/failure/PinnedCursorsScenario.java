package io.tidemark.benchmarks.failure;

import com.google.common.collect.Iterators;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine.Command;

/** Pages through old snapshots while merges replace their files, and readers and brokers restart. */
@Command(name = "pinned-cursors", description = "10,000 cursors must survive merges and restarts.")
final class PinnedCursorsScenario extends Scenario {
    /** Four times the size up to which the vector lane is exact. */
    private static final int DOCUMENT_COUNT = 200_000;

    private static final int CURSOR_COUNT = 10_000;
    /** A query with few matches ends after its first page. */
    private static final int SPARE_CURSOR_COUNT = 200;

    private static final int PARTITION_COUNT = 4;
    private static final double MIN_MERGES_PER_HOUR = 5000;
    private static final double MIN_WORKLOAD_QUERY_RATE = 20;
    private static final double MAX_DISK_GROWTH = 1.15;
    private static final double MAX_FINAL_DISK_SHARE = 0.8;
    private static final Duration RETENTION = Duration.ofSeconds(70);
    private static final Duration RESTART_INTERVAL = Duration.ofSeconds(30);
    private static final Duration DISK_SAMPLE_INTERVAL = Duration.ofSeconds(2);
    /** From the expiry of the last cursor until its files must be gone. */
    private static final Duration DELETION_DELAY = Duration.ofSeconds(30);

    private static final List<String> RESTARTED_NODES = List.of(
            "vector-reader-0", "keyword-reader-0", "broker-0", "vector-reader-1", "keyword-reader-1", "broker-1");

    private record DiskSample(double elapsedSeconds, long objectStoreBytes, long readerBytes, long documentCount) {
        double computeBytesPerDocument() {
            return (double) (objectStoreBytes + readerBytes) / documentCount;
        }
    }

    @Override
    Setup createSetup() {
        return new Setup(
                List.of(
                        "--partitions=" + PARTITION_COUNT,
                        "--set=flush_interval=1s",
                        // With a longer one, the store keeps replaced files for its copies until after the last sample.
                        "--set=log_retention=2m",
                        "--set=snapshot_retention=" + RETENTION.toSeconds() + "s"),
                new WorkloadGenerator(seed, DOCUMENT_COUNT, 1, 500_000, 2),
                DOCUMENT_COUNT / PARTITION_COUNT);
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        double cursorRate = CursorPool.computeRequestRate(CURSOR_COUNT + SPARE_CURSOR_COUNT);
        double rate = Math.max(LOAD_SHARE * findGoodput(testbed, verdict, 600), cursorRate + MIN_WORKLOAD_QUERY_RATE);
        Duration openingDuration = RESTART_INTERVAL.multipliedBy(RESTARTED_NODES.size());
        Traffic traffic = new Traffic(testbed, verdict, rate, openingDuration.plus(CursorPool.CURSOR_DURATION));
        Iterator<Workload.QueryLine> queries = Iterators.cycle(
                NdjsonReader.readAllRecords(testbed.workload.getQueriesFile(), Workload.QueryLine.class));
        CursorPool cursors = new CursorPool(testbed.engine, traffic, queries::next, CURSOR_COUNT + SPARE_CURSOR_COUNT);
        List<DiskSample> samples = new ArrayList<>();
        System.gc();
        traffic.startReplay(cursorRate, List.of());
        traffic.runPhase("paging", EnumSet.allOf(Gate.class), () -> {
            String collection = testbed.workload.readCollections().getFirst().collection();
            try (ChangeFollower _ = new ChangeFollower(
                            testbed.mirror, testbed.client, collection, /* ignoresRetryableErrors= */ false);
                    BoundedExecutor tasks = new BoundedExecutor(2)) {
                tasks.submitTask(() -> cursors.runCursors(openingDuration));
                tasks.submitTask(() -> restartNodes(testbed.cluster, verdict));
                samples.addAll(sampleDisk(testbed, traffic, openingDuration.plus(CursorPool.CURSOR_DURATION)));
            }
        });
        TrialReport report = Objects.requireNonNull(traffic.finishReplay().get("paging"));
        cursors.checkCursors(verdict, CURSOR_COUNT);
        double mergesPerHour = report.backlog().mergeCount() * 3600 / report.durationSeconds();
        verdict.putFigure("merges_per_hour", mergesPerHour);
        verdict.checkGate("merge_rate", mergesPerHour >= MIN_MERGES_PER_HOUR);
        verdict.putFigure("retaining_reader_heap_mib", ResourceProbe.measureReaderHeapMebibytes(testbed.cluster));
        List<DiskSample> idleSamples = sampleDisk(testbed, traffic, RETENTION.plus(DELETION_DELAY));
        verdict.putFigure("final_reader_heap_mib", ResourceProbe.measureReaderHeapMebibytes(testbed.cluster));
        checkDisk(verdict, samples, idleSamples.getLast());
        samples.addAll(idleSamples);
        writeSamples(testbed.outputDirectory.resolve("disk.csv"), samples);
    }

    private static void restartNodes(ManagedCluster cluster, Verdict verdict) {
        for (String name : RESTARTED_NODES) {
            Testbed.waitFor(RESTART_INTERVAL);
            verdict.printProgress("restarting " + name);
            cluster.restartNode(name);
        }
    }

    private static List<DiskSample> sampleDisk(Testbed testbed, Traffic traffic, Duration duration) {
        String collection = testbed.workload.readCollections().getFirst().collection();
        List<DiskSample> samples = new ArrayList<>();
        long endNanos = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            samples.add(new DiskSample(
                    traffic.getElapsedSeconds(),
                    ResourceProbe.measureObjectStoreBytes(testbed.cluster),
                    ResourceProbe.measureDiskBytes(testbed.cluster, "keyword-reader")
                            + ResourceProbe.measureDiskBytes(testbed.cluster, "vector-reader"),
                    testbed.client.getCollection(collection).documentCount()));
            Testbed.waitFor(DISK_SAMPLE_INTERVAL);
        }
        return samples;
    }

    /** The workload creates more documents than it deletes, so the gates compare bytes for each live document. */
    private static void checkDisk(Verdict verdict, List<DiskSample> samples, DiskSample finalSample) {
        int third = samples.size() / 3;
        double middleBytes = computeMeanBytes(samples.subList(third, 2 * third));
        double lastBytes = computeMeanBytes(samples.subList(2 * third, samples.size()));
        verdict.putFigure("middle_third_bytes_per_document", middleBytes);
        verdict.putFigure("last_third_bytes_per_document", lastBytes);
        verdict.putFigure("final_bytes_per_document", finalSample.computeBytesPerDocument());
        verdict.checkGate("disk_levels_off", lastBytes <= MAX_DISK_GROWTH * middleBytes);
        verdict.checkGate("disk_falls_back", finalSample.computeBytesPerDocument() <= MAX_FINAL_DISK_SHARE * lastBytes);
    }

    private static double computeMeanBytes(List<DiskSample> samples) {
        return samples.stream()
                .mapToDouble(DiskSample::computeBytesPerDocument)
                .average()
                .orElseThrow();
    }

    private static void writeSamples(Path file, List<DiskSample> samples) throws IOException {
        List<String> rows = new ArrayList<>(List.of("elapsed_s,object_store_mib,reader_mib,document_count"));
        samples.forEach(sample -> rows.add(String.format(
                Locale.ROOT,
                "%.1f,%.0f,%.0f,%d",
                sample.elapsedSeconds(),
                sample.objectStoreBytes() / ResourceProbe.MEBIBYTE,
                sample.readerBytes() / ResourceProbe.MEBIBYTE,
                sample.documentCount())));
        Files.write(file, rows);
    }
}
