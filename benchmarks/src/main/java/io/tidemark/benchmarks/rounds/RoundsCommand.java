package io.tidemark.benchmarks.rounds;

import com.google.common.collect.Lists;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "rounds",
        description = "Builds many partitions and measures how often a search needs a second round to all of them.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RoundsCommand implements Callable<Integer> {
    private static final int BATCH_QUERY_COUNT = 64;
    private static final int WARM_UP_CALL_COUNT = 60_000;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--index-directory",
            paramLabel = "DIR",
            required = true,
            description = "Keeps the segments for later runs. Needs about 1 KB a document.")
    private Path indexDirectory;

    @Option(names = "--partitions", paramLabel = "N", defaultValue = "32", description = "The collection's partitions.")
    private int partitionCount;

    @Option(
            names = "--documents-per-partition",
            paramLabel = "N",
            defaultValue = "250000",
            description = "The mean size of a partition.")
    private int documentsPerPartition;

    @Option(
            names = "--partitions-per-reader",
            paramLabel = "N",
            defaultValue = "1",
            description = "Partitions that one call searches.")
    private int partitionsPerReader;

    @Option(names = "--queries", paramLabel = "N", defaultValue = "10000", description = "Queries to measure.")
    private int queryCount;

    @Option(
            names = "--warm-up-queries",
            paramLabel = "N",
            description = "Default: " + WARM_UP_CALL_COUNT + " divided by --partitions.")
    private @Nullable Integer warmUpQueryCount;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The workload's seed.")
    private long seed;

    @Option(
            names = "--strategy",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "probe,statistics,cached,vector",
            description = "Any of ${COMPLETION-CANDIDATES}.")
    private Set<Strategy> strategies;

    private record Task(Strategy strategy, int batchIndex) {}

    @Override
    public Integer call() throws IOException {
        if (documentsPerPartition < 1
                || queryCount < 1
                || partitionsPerReader < 1
                || partitionCount <= partitionsPerReader) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--documents-per-partition, --queries and --partitions-per-reader must be positive, and --partitions"
                            + " above --partitions-per-reader");
        }
        try (PartitionedCorpus corpus =
                new PartitionedCorpus(indexDirectory, partitionCount, documentsPerPartition, seed)) {
            SplittableRandom random = new SplittableRandom(seed).split();
            measureQueries(
                            corpus,
                            Objects.requireNonNullElse(
                                    warmUpQueryCount, Math.ceilDiv(WARM_UP_CALL_COUNT, partitionCount)),
                            random)
                    .checkKeywordHits();
            RoundsReport report = measureQueries(corpus, queryCount, random);
            report.checkKeywordHits();
            report.printClasses(spec.commandLine().getOut());
            spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(report.createSummary()));
        }
        return 0;
    }

    private RoundsReport measureQueries(PartitionedCorpus corpus, int count, SplittableRandom random) {
        List<SearchRequest> queries = Stream.generate(
                        () -> corpus.getTenant().generateQuery(random).toRequest())
                .limit(count)
                .map(request -> ReadParser.parseSearch(Json.MAPPER.writeValueAsBytes(request))
                        .bindCollection(corpus.getCollection()))
                .toList();
        List<List<SearchRequest>> batches = Lists.partition(queries, BATCH_QUERY_COUNT);
        List<Task> tasks = new ArrayList<>();
        for (Strategy strategy : strategies) {
            IntStream.range(0, batches.size()).forEach(batchIndex -> tasks.add(new Task(strategy, batchIndex)));
        }
        // All strategies then run under the same machine load, and none finds its postings in a CPU cache.
        Collections.shuffle(tasks, new SplittableRandom(seed));
        RoundsReport report = new RoundsReport(queries);
        tasks.parallelStream().forEach(task -> {
            RoundExecutor readers = new RoundExecutor(corpus, partitionsPerReader, task.strategy.getRole());
            List<BatchSearch.Outcome> outcomes = new BatchSearch(
                            readers, batches.get(task.batchIndex), task.batchIndex % partitionCount)
                    .searchQueries(task.strategy);
            report.addBatch(task.strategy, task.batchIndex * BATCH_QUERY_COUNT, outcomes, readers.getCpuNanos());
        });
        return report;
    }
}
