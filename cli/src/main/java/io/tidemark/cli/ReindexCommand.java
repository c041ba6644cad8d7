package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tidemark.api.proto.Collection;
import io.tidemark.cli.bulk.BulkLoader;
import io.tidemark.cli.bulk.LoadRequest;
import io.tidemark.cli.bulk.LoaderOptions;
import io.tidemark.cli.bulk.ReindexInput;
import io.tidemark.cli.bulk.TaskPool;
import io.tidemark.cli.exporter.RenewedPin;
import io.tidemark.client.Analyzer;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code tidemark reindex}. */
@Command(
        name = "reindex",
        description = "Rebuilds a collection under its own name while it serves, and loses no write.",
        sortOptions = false)
public final class ReindexCommand implements Callable<Integer> {
    private static final Duration PIN_TTL = Duration.ofMinutes(2);

    /** With a shorter {@code erasure_interval_ms}, a default of that length would fail ordinary runs. */
    private static final Duration MIN_DEFAULT_TIMEOUT = Duration.ofHours(1);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--collection", paramLabel = "NAME", required = true, description = "The collection to rebuild.")
    private String collection = "";

    @Option(
            names = "--partitions",
            paramLabel = "COUNT",
            description = "The new partition count, at most the cluster's; see `set-partitions`. Default: unchanged.")
    private @Nullable Integer partitionCount;

    @Option(
            names = "--analyzer",
            paramLabel = "NAME",
            description =
                    "The new analyzer: multilingual, multilingual_english, standard or english. Default: the latest revision of the current one.")
    private @Nullable Analyzer analyzer;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = BackupCommand.DurationConverter.class,
            description =
                    "Ends the command, which delays all erasure while it runs. Default: the longest run that keeps"
                            + " max_erasure_delay, and at least 1h.")
    private @Nullable Duration timeout;

    @Mixin
    private LoaderOptions loaderOptions = new LoaderOptions();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        CollectionInfo original;
        JsonNode status;
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            original = client.getCollection(collection);
            status = client.getStatusJson();
        }
        checkPartitionCount(status.required("partition_count").intValue());
        Duration effectiveTimeout = Objects.requireNonNullElse(timeout, computeDefaultTimeout(status));
        CollectionSettings settings = original.toSettings()
                .withPartitions(Objects.requireNonNullElse(partitionCount, original.partitions()))
                .withAnalyzer(Objects.requireNonNullElse(analyzer, original.analyzer()));
        Consumer<String> messages = spec.commandLine().getErr()::println;
        messages.accept("The reindex must finish within --timeout of " + formatSeconds(effectiveTimeout) + " s");
        try (TidemarkClient client = brokers.createClient(BulkLoader.CLIENT_OPTIONS);
                BulkLoader loader = loaderOptions.createLoader(client, messages);
                RenewedPin _ = RenewedPin.createHoldingChanges(client, PIN_TTL, messages)) {
            // Only the switch may drop the original.
            LoadRequest request =
                    LoadRequest.forOneWorker(collection, settings, /* replaces= */ false, original.origin());
            ReindexInput input = new ReindexInput(client, collection, original, messages);
            Collection published =
                    runWithTimeout(() -> loader.runLoad(request, input).getCollection(), effectiveTimeout);
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            "Reindexed '%s' in %.1f s (partitions %d, published_ts %d)%n",
                            collection,
                            stopwatch.elapsed().toMillis() / 1e3,
                            published.getPartitionCount(),
                            published.getPublishedTs());
        }
        return 0;
    }

    static Duration computeDefaultTimeout(JsonNode status) {
        return Comparators.max(
                MIN_DEFAULT_TIMEOUT,
                Duration.ofMillis(status.required("erasure_interval_ms").longValue()));
    }

    /** The interrupted load drops its copy before this method returns, and reports a switch that had begun. */
    private static Collection runWithTimeout(Callable<Collection> load, Duration timeout)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Collection> result = executor.invokeAll(List.of(load), timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .getFirst();
            if (result.isCancelled()) {
                throw new IOException("The reindex did not finish within --timeout of " + formatSeconds(timeout)
                        + " s. Nothing that is deleted during it is erased before its end, so raise max_erasure_delay, or"
                        + " pass a longer --timeout to accept a later erasure");
            }
            return TaskPool.awaitResult(result);
        }
    }

    private void checkPartitionCount(int clusterPartitionCount) {
        if (partitionCount != null && (partitionCount < 1 || partitionCount > clusterPartitionCount)) {
            throw new IllegalArgumentException("--partitions must be from 1 to " + clusterPartitionCount + ", but is "
                    + partitionCount + "; `set-partitions` raises the cluster's count");
        }
    }

    private static String formatSeconds(Duration duration) {
        return BigDecimal.valueOf(duration.toMillis(), 3).stripTrailingZeros().toPlainString();
    }
}
