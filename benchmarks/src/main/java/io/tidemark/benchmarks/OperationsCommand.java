package io.tidemark.benchmarks;

import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.operations.CollectionSettingSuite;
import io.tidemark.benchmarks.operations.OperationSuite;
import io.tidemark.benchmarks.operations.OperationTimer;
import io.tidemark.benchmarks.operations.SearchOptionSuite;
import io.tidemark.benchmarks.operations.TimedWorkload;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "operations",
        description = "Loads a whole-corpus workload and times each operation, one request at a time.",
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class OperationsCommand implements Callable<Integer> {
    private static final int LOAD_PARALLELISM = 8;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Option(names = "--workload-directory", required = true, paramLabel = "DIR", description = "From bench generate.")
    private Path directory;

    @Option(names = "--skip-load", description = "Use the documents that an earlier run loaded.")
    private boolean skipLoad;

    @Option(names = "--samples", paramLabel = "N", description = "Timed requests of each operation.")
    private int sampleCount = 200;

    @Option(
            names = "--collections",
            split = ",",
            paramLabel = "N",
            description = "Catalog sizes at which to time collection creation. The collections are not dropped.")
    private List<Integer> collectionCounts = new ArrayList<>();

    @Option(
            names = "--only",
            paramLabel = "REGEX",
            description = "Time only the operations whose name contains a match.")
    private Pattern selection = Pattern.compile(".*");

    @Option(
            names = "--vector-dimensions",
            paramLabel = "N",
            description = "Also load and time a copy with the english analyzer, versions and vectors of this length.")
    private @Nullable Integer vectorDimensionCount;

    @Option(names = "--launcher", paramLabel = "FILE", description = "bin/tidemark, to time command start-up.")
    private @Nullable Path launcher;

    @Override
    public Integer call() {
        if (sampleCount < 1) {
            throw new ParameterException(spec.commandLine(), "--samples must be positive, but is " + sampleCount);
        }
        Workload workload = new Workload(directory);
        try (TidemarkClient client = brokers.createClient(ClientOptions.NO_RETRIES)) {
            OperationTimer timer = new OperationTimer(sampleCount, selection.asPredicate(), this::printRow);
            TimedWorkload target = TimedWorkload.readWorkload(client, timer, workload);
            OperationSuite suite = new OperationSuite(target);
            Loader loader = new Loader(
                    new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION),
                    new ReplayListener() {},
                    LOAD_PARALLELISM);
            CollectionSettingSuite settings =
                    vectorDimensionCount == null ? null : new CollectionSettingSuite(target, vectorDimensionCount);
            if (!skipLoad) {
                loader.loadWorkload(workload);
            }
            suite.warmUpCluster();
            spec.commandLine().getOut().println("| Operation | Samples | p50 ms | p99 ms |\n|---|---|---|---|");
            suite.timeSearches();
            SearchOptionSuite options = new SearchOptionSuite(target);
            options.timeConditions();
            options.timeAggregations();
            options.timeResponseOptions();
            suite.timeLookups();
            suite.timeWrites();
            if (launcher != null) {
                suite.timeCommands(
                        launcher.toAbsolutePath().toString(),
                        brokers.getBrokers().getFirst().toString());
            }
            if (settings != null) {
                if (!skipLoad) {
                    settings.loadCopy(loader);
                }
                settings.timeOperations();
            }
            suite.timeCollectionCreation(
                    collectionCounts.stream().sorted().distinct().toList());
        }
        return 0;
    }

    private void printRow(String name, LatencySummary summary) {
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "| %s | %d | %.1f | %.1f |%n",
                        name,
                        summary.count(),
                        summary.p50Ms(),
                        summary.p99Ms());
    }
}
