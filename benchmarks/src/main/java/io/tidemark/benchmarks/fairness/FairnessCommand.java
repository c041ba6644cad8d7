package io.tidemark.benchmarks.fairness;

import com.google.common.collect.Streams;
import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Sends one collection's searches at a fixed rate, beside each {@link FloodKind} in turn. */
@Command(
        name = "fairness",
        description = "Floods some collections. Exits with 0 if another has no refusal and a p99 within 150 ms.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FairnessCommand implements Callable<Integer> {
    private static final String MEASURED_COLLECTION = "measured";
    private static final int MEASURED_DOCUMENT_COUNT = 20_000;
    private static final double MAX_P99_MS = 150;

    /**
     * @param floodRate the flood's answered searches or written documents a second
     * @param searches those of the measured collection
     */
    private record Trial(String flood, double floodRate, LatencySummary searches) {
        boolean missesGate() {
            return searches.p99Ms() > MAX_P99_MS || searches.countRefusals() > 0;
        }
    }

    private record Report(List<String> failedFloods, List<Trial> trials) {}

    @Spec
    private CommandSpec spec;

    @Option(names = "--launcher", paramLabel = "FILE", defaultValue = "bin/tidemark", description = "Runs the cluster.")
    private Path launcher;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Holds the cluster's data until the run ends.")
    private Path scratchDirectory;

    @Option(names = "--flood", paramLabel = "KIND", split = ",", description = "The floods to run, in turn.")
    private List<FloodKind> floods = List.of(FloodKind.values());

    @Option(names = "--cluster-cpus", paramLabel = "LIST", description = "The cluster's CPUs, in taskset's syntax.")
    private @Nullable String clusterCpus;

    @Option(
            names = "--reader-cpus",
            paramLabel = "LIST",
            arity = "4",
            description = "Restarts the two keyword and the two vector readers, each on these CPUs.")
    private List<String> readerCpus = List.of();

    @Option(names = "--documents", paramLabel = "N", description = "Documents of the largest flooded collection.")
    private int documentCount = 400_000;

    @Option(names = "--rate", paramLabel = "N", description = "Measured searches a second.")
    private double searchRate = 100;

    @Option(names = "--warm-up", defaultValue = "60s", converter = DurationConverter.class, description = "In total.")
    private Duration warmUp;

    @Option(
            names = "--duration",
            defaultValue = "20s",
            converter = DurationConverter.class,
            description = "Of a flood.")
    private Duration duration;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Tenant tenant = Tenant.createWholeCorpus(1, MEASURED_DOCUMENT_COUNT);

    @Override
    public Integer call() throws IOException {
        Path scratch = Files.createTempDirectory(scratchDirectory, "tidemark-fairness-");
        List<String> commandPrefix = clusterCpus == null ? List.of() : List.of("taskset", "-c", clusterCpus);
        try (ManagedCluster cluster = ManagedCluster.start(launcher, scratch, List.of(), commandPrefix);
                FloodClient floodClient = new FloodClient(cluster.getBrokers(), tenant);
                TidemarkClient client = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES)) {
            floodClient.loadCollection(MEASURED_COLLECTION, MEASURED_DOCUMENT_COUNT);
            floodClient.loadFloodedCollections(documentCount);
            pinReaders(cluster);
            List<Trial> trials = runTrials(floodClient, client);
            List<String> failedFloods =
                    trials.stream().filter(Trial::missesGate).map(Trial::flood).toList();
            printLine(new Report(failedFloods, trials));
            return failedFloods.isEmpty() ? 0 : 1;
        } finally {
            IOUtils.rm(scratch);
        }
    }

    private void pinReaders(ManagedCluster cluster) {
        Streams.forEachPair(
                Stream.of("keyword-reader", "vector-reader").flatMap(role -> cluster.listNodeNames(role).stream()),
                readerCpus.stream(),
                cluster::restartNodeOnCpus);
    }

    /** An import also runs without searches, which gives its unloaded rate. */
    private List<Trial> runTrials(FloodClient floodClient, TidemarkClient client) {
        runTrial(floodClient, client, FloodKind.NONE, 5 * searchRate, warmUp.dividedBy(2));
        for (FloodKind kind : floods) {
            runTrial(
                    floodClient,
                    client,
                    kind == FloodKind.IMPORT ? FloodKind.NONE : kind,
                    searchRate,
                    warmUp.dividedBy(2L * floods.size()));
        }
        List<Trial> trials = new ArrayList<>();
        for (FloodKind kind : floods) {
            for (double rate : kind == FloodKind.IMPORT ? List.of(searchRate, 0.0) : List.of(searchRate)) {
                trials.add(runTrial(floodClient, client, kind, rate, duration));
                printLine(trials.getLast());
            }
        }
        return trials;
    }

    private Trial runTrial(
            FloodClient floodClient, TidemarkClient client, FloodKind kind, double rate, Duration trialDuration) {
        long startNanos = System.nanoTime();
        long endNanos = startNanos + trialDuration.toNanos();
        LongAdder floodCount = new LongAdder();
        LatencyDistribution latencies = new LatencyDistribution();
        // On virtual threads, building a flood's requests would delay the measured ones.
        List<CompletableFuture<Void>> floodClients = random.splits(kind.clientCount)
                .map(clientRandom -> CompletableFuture.runAsync(
                        () -> {
                            while (System.nanoTime() - endNanos < 0) {
                                floodCount.add(floodClient.sendRequest(kind, clientRandom));
                            }
                        },
                        Thread.ofPlatform().daemon()::start))
                .toList();
        try (BoundedExecutor executor = new BoundedExecutor(Integer.MAX_VALUE)) {
            for (long scheduledNanos = startNanos;
                    rate > 0 && scheduledNanos - endNanos < 0;
                    scheduledNanos += (long) (random.nextExponential() / rate * 1e9)) {
                long sendNanos = scheduledNanos;
                SearchRequest request = tenant.generateQuery(random).toRequest();
                Replayer.waitUntil(sendNanos);
                executor.submitTask(() -> timeSearch(client, request, sendNanos, latencies));
            }
        }
        floodClients.forEach(CompletableFuture::join);
        double floodRate = Math.rint(floodCount.sum() * 1e9 / (System.nanoTime() - startNanos));
        return new Trial(kind.toString(), floodRate, latencies.summarizeLatencies());
    }

    private static void timeSearch(
            TidemarkClient client, SearchRequest request, long scheduledNanos, LatencyDistribution latencies) {
        try {
            client.search(MEASURED_COLLECTION, request);
            latencies.recordNanos(System.nanoTime() - scheduledNanos);
        } catch (TidemarkClientException e) {
            latencies.recordRefusal(e.getCode());
        }
    }

    private void printLine(Object value) {
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(value));
        spec.commandLine().getOut().flush();
    }
}
