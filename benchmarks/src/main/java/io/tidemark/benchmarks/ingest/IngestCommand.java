package io.tidemark.benchmarks.ingest;

import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Inserts new documents into a new local cluster, as fast as its backpressure allows. */
@Command(
        name = "ingest",
        description = "Measures write throughput. Exits with 0 if 99%% of the writes were searchable within 2 s.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class IngestCommand implements Callable<Integer> {
    private static final String COLLECTION = "tickets";
    private static final int BATCH_DOCUMENT_COUNT = 1000;
    private static final double MAX_SEARCHABLE_MS = 2000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);

    /**
     * @param acknowledged from a batch's first attempt, so it includes backpressure
     * @param searchable from a batch's first attempt until a search saw it
     */
    private record Phase(
            int parallelism,
            long documentCount,
            double documentsPerSecond,
            LatencySummary acknowledged,
            LatencySummary searchable,
            long finalDeltaRowCount,
            Map<String, Double> cpuSeconds) {
        boolean meetsLimit() {
            return searchable.p99Ms() <= MAX_SEARCHABLE_MS;
        }
    }

    /**
     * @param documentsPerSecond of the last trial
     * @param documentsPerCpuSecond of all nodes, from the first write of the warm-up until everything is flushed
     */
    private record Report(
            double documentsPerSecond,
            boolean searchableWithinLimit,
            double documentsPerCpuSecond,
            double drainSeconds,
            Map<String, Double> cpuSeconds,
            Phase warmUp,
            List<Phase> trials) {}

    @Spec
    private CommandSpec spec;

    @Option(names = "--launcher", paramLabel = "FILE", defaultValue = "bin/tidemark", description = "Runs the cluster.")
    private Path launcher;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Holds the cluster's data, about 4 kB a document, until the run ends.")
    private Path scratchDirectory;

    @Option(names = "--partitions", paramLabel = "N", defaultValue = "8", description = "Partitions of the cluster.")
    private int partitionCount;

    @Option(
            names = "--collection-partitions",
            paramLabel = "N",
            description = "Partitions of the collection. Default: all.")
    private int collectionPartitionCount;

    @Option(names = "--cluster-option", paramLabel = "OPTION", description = "Passed to `cluster up`.")
    private List<String> clusterOptions = List.of();

    @Option(
            names = "--parallelism",
            paramLabel = "N",
            split = ",",
            description = "Batches in flight. Each is tried in turn, until the writes are searchable within 2 s.")
    private List<Integer> parallelisms = Stream.of(32, 16, 8, 4, 2)
            .filter(parallelism -> parallelism <= 2 * Runtime.getRuntime().availableProcessors())
            .toList();

    @Option(
            names = "--texts",
            paramLabel = "N",
            defaultValue = "500000",
            description = "Generated tickets. They repeat under new ids.")
    private int textCount;

    @Option(
            names = "--warm-up",
            defaultValue = "15s",
            converter = DurationConverter.class,
            description = "Not measured.")
    private Duration warmUp;

    @Option(names = "--duration", defaultValue = "30s", converter = DurationConverter.class, description = "Measured.")
    private Duration duration;

    private long sentDocumentCount;

    @Override
    public Integer call() throws IOException {
        Path scratch = Files.createTempDirectory(scratchDirectory, "tidemark-ingest-");
        try {
            Workload workload = new Workload(scratch.resolve("workload"));
            new WorkloadGenerator(1, textCount, 1, 1, 1).writeWorkload(workload);
            List<Workload.LoadLine> tickets =
                    NdjsonReader.readAllRecords(workload.getLoadFile(), Workload.LoadLine.class);
            List<String> arguments = new ArrayList<>(clusterOptions);
            arguments.add("--partitions=" + partitionCount);
            try (ManagedCluster cluster =
                            ManagedCluster.start(launcher, scratch.resolve("cluster"), arguments, List.of());
                    TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
                Report report = measureIngestion(client, new CpuMonitor(cluster.getDescriptorFile()), tickets);
                spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(report));
                return report.searchableWithinLimit() ? 0 : 1;
            }
        } finally {
            IOUtils.rm(scratch);
        }
    }

    private Report measureIngestion(TidemarkClient client, CpuMonitor cpu, List<Workload.LoadLine> tickets) {
        client.createCollection(COLLECTION, collectionPartitionCount == 0 ? partitionCount : collectionPartitionCount);
        Map<Long, Duration> startTimes = cpu.readCpuTimes();
        Phase warmUpPhase = runPhase(client, cpu, tickets, parallelisms.getFirst(), warmUp);
        List<Phase> trials = new ArrayList<>();
        for (int parallelism : parallelisms) {
            trials.add(runPhase(client, cpu, tickets, parallelism, duration));
            if (trials.getLast().meetsLimit()) {
                break;
            }
        }
        long drainStartNanos = System.nanoTime();
        ManagedCluster.waitUntil(
                "the flush of all rows", DRAIN_TIMEOUT, () -> client.getStatus().deltaRowCount() == 0);
        double drainSeconds = (System.nanoTime() - drainStartNanos) / 1e9;
        Map<String, Double> cpuSeconds = cpu.computeSecondsByRole(startTimes);
        long storedCount = client.getCollection(COLLECTION).documentCount();
        if (storedCount != sentDocumentCount) {
            throw new IllegalStateException(
                    "sent " + sentDocumentCount + " documents, but the collection has " + storedCount);
        }
        double nodeSeconds = cpuSeconds.entrySet().stream()
                .filter(entry -> !entry.getKey().equals("replayer"))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        return new Report(
                trials.getLast().documentsPerSecond(),
                trials.getLast().meetsLimit(),
                Math.rint(sentDocumentCount / nodeSeconds),
                drainSeconds,
                cpuSeconds,
                warmUpPhase,
                trials);
    }

    private Phase runPhase(
            TidemarkClient client, CpuMonitor cpu, List<Workload.LoadLine> tickets, int parallelism, Duration length) {
        Loader loader = new Loader(
                new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION),
                new ReplayListener() {},
                parallelism);
        LatencyDistribution acknowledgments = new LatencyDistribution();
        Map<Long, Duration> startTimes = cpu.readCpuTimes();
        long firstNumber = sentDocumentCount;
        long startNanos = System.nanoTime();
        VisibilityProbe probe = VisibilityProbe.start(client, COLLECTION);
        try (probe;
                BoundedExecutor writers = new BoundedExecutor(parallelism)) {
            for (; System.nanoTime() - startNanos < length.toNanos(); sentDocumentCount += BATCH_DOCUMENT_COUNT) {
                List<Document> batch = buildBatch(tickets, sentDocumentCount);
                writers.submitTask(() -> {
                    long sentNanos = System.nanoTime();
                    probe.addWrite(loader.writeBatch(COLLECTION, batch), sentNanos);
                    acknowledgments.recordNanos(System.nanoTime() - sentNanos);
                });
            }
        }
        long documentCount = sentDocumentCount - firstNumber;
        return new Phase(
                parallelism,
                documentCount,
                Math.rint(documentCount * 1e9 / (System.nanoTime() - startNanos)),
                acknowledgments.summarizeLatencies(),
                probe.summarizeDelays(),
                client.getStatus().deltaRowCount(),
                cpu.computeSecondsByRole(startTimes));
    }

    private static List<Document> buildBatch(List<Workload.LoadLine> tickets, long firstNumber) {
        return LongStream.range(firstNumber, firstNumber + BATCH_DOCUMENT_COUNT)
                .mapToObj(number -> {
                    Workload.LoadLine ticket = tickets.get((int) (number % tickets.size()));
                    return new Document("t-" + number, ticket.text(), ticket.attributes());
                })
                .toList();
    }
}
