package io.tidemark.benchmarks.scale;

import io.tidemark.api.proto.LoadStatus;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload.LoadBatch;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.cli.bulk.BulkLoader;
import io.tidemark.cli.bulk.LoadRequest;
import io.tidemark.cli.bulk.LoaderOptions;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "load",
        description = "Generates and writes this client's share of the documents. It needs no reader.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class LoadCommand implements Callable<Integer> {
    private static final int BATCH_DOCUMENT_COUNT = 1000;
    private static final int PROGRESS_LINE_COUNT = 20;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private WorkloadOptions options;

    @Option(names = "--parallelism", paramLabel = "N", description = "Batches in flight from this client.")
    private int parallelism = 32;

    @Option(names = "--max-rate", paramLabel = "N", description = "Documents a second from all clients together.")
    private double maxRate = Double.POSITIVE_INFINITY;

    @Option(
            names = "--bulk",
            description = "Creates the collection with a bulk load, of which each client is a worker. Omit `create`.")
    private boolean isBulk;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Of the collection that --bulk creates. Default: all.")
    private @Nullable Integer partitionCount;

    @Option(
            names = "--load-id",
            paramLabel = "TEXT",
            description = "With --bulk: the same for all clients, and new for each load.")
    private String loadId = "scale";

    @Mixin
    private LoaderOptions loaderOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (isBulk) {
            runBulkLoad();
        } else {
            writeBatches();
        }
        return 0;
    }

    private void runBulkLoad() throws IOException, InterruptedException {
        List<Workload.CollectionLine> collections = options.createWorkload(0).listCollections();
        if (collections.size() != 1) {
            throw new IllegalArgumentException("--bulk loads one collection, so --tenants must be 1");
        }
        Shard shard = options.getShard();
        LoadRequest request = new LoadRequest(
                collections.getFirst().collection(),
                TidemarkEngine.SETTINGS.withPartitions(partitionCount),
                true,
                null,
                shard.count() == 1 ? null : loadId,
                shard.index(),
                shard.count());
        long startNanos = System.nanoTime();
        try (TidemarkClient client = brokers.createClient(BulkLoader.CLIENT_OPTIONS);
                BulkLoader loader =
                        loaderOptions.createLoader(client, spec.commandLine().getErr()::println)) {
            LoadStatus status = loader.runLoad(
                    request, new GeneratedInput(options.describeReplay(0).corpus(), shard.count()));
            if (status.hasDocumentCount()) {
                printProgress("Loaded", status.getDocumentCount(), startNanos);
            }
        }
    }

    private void writeBatches() {
        if (parallelism < 1 || !(maxRate > 0)) {
            throw new IllegalArgumentException("--parallelism and --max-rate must be positive");
        }
        List<LoadBatch> batches = new ArrayList<>(options.createWorkload(0).listLoadBatches(BATCH_DOCUMENT_COUNT));
        if (!batches.getFirst().tenant().equals(batches.getLast().tenant())) {
            // In order, all clients would write to the partition of one tenant at a time.
            Collections.shuffle(batches, new Random(options.getShard().index()));
        }
        long startNanos = System.nanoTime();
        long documentCount = 0;
        try (TidemarkClient client = brokers.createClient(ClientOptions.NO_RETRIES);
                BoundedExecutor executor = new BoundedExecutor(parallelism)) {
            Loader loader = new Loader(
                    new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION),
                    new ReplayListener() {},
                    parallelism);
            for (int index = 0; index < batches.size(); index++) {
                LoadBatch batch = batches.get(index);
                Replayer.waitUntil(startNanos
                        + (long) (documentCount * 1e9 * options.getShard().count() / maxRate));
                executor.submitTask(() -> loader.writeBatch(
                        batch.tenant().getName(), batch.tenant().generateInitialTickets(batch.start(), batch.end())));
                documentCount += batch.end() - batch.start();
                if ((index + 1) % Math.ceilDiv(batches.size(), PROGRESS_LINE_COUNT) == 0) {
                    printProgress("Sent", documentCount, startNanos);
                }
            }
        }
        printProgress("Loaded", documentCount, startNanos);
    }

    private void printProgress(String verb, long documentCount, long startNanos) {
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "%s %d documents in %.1f s%n",
                        verb,
                        documentCount,
                        (System.nanoTime() - startNanos) / 1e9);
    }
}
