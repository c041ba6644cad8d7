package io.tidemark.benchmarks.partition;

import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Lane;
import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.workload.RealText;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Document;
import io.tidemark.index.partition.PartitionIndex;
import java.io.IOException;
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
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "partition",
        description =
                "Builds one partition of a collection, and measures each lane's CPU time a query and the collection's recall.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class PartitionCommand implements Callable<Integer> {
    private static final int DOCUMENTS_PER_EDIT = 30;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Needs up to 2 KB a document.")
    private Path scratchDirectory;

    @Option(
            names = "--index-directory",
            paramLabel = "DIR",
            description = "Keeps the segments for later runs. Empty it after a change to a segment writer.")
    private @Nullable Path indexDirectory;

    @Option(
            names = "--cache-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:user.home}/.cache/tidemark/partition",
            description = "Keeps the true neighbours and the probes' results, which depend on no index format.")
    private Path cacheDirectory;

    @Option(names = "--documents", paramLabel = "N", description = "The partition's documents.")
    private int documentCount = 15_000_000;

    @Option(names = "--partitions", paramLabel = "N", description = "The collection's partitions.")
    private int partitionCount = 200;

    @Option(
            names = "--edits",
            paramLabel = "N",
            description = "Write requests in the delta; by default one for 30 documents.")
    private @Nullable Integer editCount;

    @Option(names = "--data-set", paramLabel = "PATH", description = "Uses real text, as `bench generate` does.")
    private List<Path> dataSets = new ArrayList<>();

    @Option(
            names = "--learned-vectors",
            paramLabel = "DIR",
            description = "Uses client vectors from a workload that benchmarks/learned-vectors/embed has embedded.")
    private @Nullable Path learnedDirectory;

    @Option(names = "--analyzer", paramLabel = "NAME", description = "The collection's analyzer.")
    private String analyzerName = "standard";

    @Option(names = "--seed", paramLabel = "N", description = "The workload's seed.")
    private long seed = 1;

    @Option(names = "--queries", paramLabel = "N", description = "Queries in each measurement of the whole mix.")
    private int queryCount = 8192;

    @Option(
            names = "--class-queries",
            paramLabel = "N",
            description = "Queries in each measurement of one class or filter; 0 skips those.")
    private int classQueryCount = 512;

    @Option(names = "--recall-queries", paramLabel = "N", description = "Queries of each class for recall; 0 skips it.")
    private int recallQueryCount = 192;

    @Option(
            names = "--check-own-rows",
            description = "Also measures the recall of the partition's own rows, by exact search.")
    private boolean checksOwnRows;

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            description = "Queries in a batch. A replica at 12,500 queries/s gets 125 in 10 ms.")
    private int batchSize = 128;

    @Option(names = "--threads", paramLabel = "N", description = "The reader's search threads.")
    private int threadCount = 4;

    @Option(
            names = "--warm-up",
            paramLabel = "<duration>",
            defaultValue = "15s",
            converter = DurationConverter.class,
            description = "The least unmeasured time for each lane.")
    private Duration warmUp;

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            split = ",",
            defaultValue = "vector-reader,keyword-reader",
            description = "The readers to measure.")
    private List<String> roleNames;

    private PartitionWorkload workload;
    private PartitionReport report;
    private ReaderLoad load;
    private Path temporaryDirectory;

    @Override
    public Integer call() throws IOException {
        validateOptions();
        workload = new PartitionWorkload(
                dataSets.isEmpty() ? TextModel.createSynthetic(seed) : new RealText(seed, dataSets),
                seed,
                documentCount,
                partitionCount,
                AnalyzerKind.valueOf(analyzerName.toUpperCase(Locale.ROOT)),
                learnedDirectory == null ? 0 : LearnedVectors.DIMENSION_COUNT);
        report = new PartitionReport(spec.commandLine().getOut());
        load = new ReaderLoad(threadCount, batchSize);
        Files.createDirectories(cacheDirectory);
        temporaryDirectory =
                Files.createTempDirectory(Files.createDirectories(scratchDirectory), "tidemark-partition-");
        try {
            if (learnedDirectory != null) {
                measureLearnedVectors(new Workload(learnedDirectory));
            } else {
                if (roleNames.contains("vector-reader")) {
                    measureVectorLane();
                    IOUtils.rm(temporaryDirectory);
                }
                if (roleNames.contains("keyword-reader")) {
                    measureKeywordLane();
                }
            }
        } finally {
            IOUtils.rm(temporaryDirectory);
        }
        report.printResults();
        return 0;
    }

    private void validateOptions() {
        if (IntStream.of(documentCount, partitionCount, queryCount, batchSize, threadCount)
                        .anyMatch(count -> count < 1)
                || IntStream.of(getEditCount(), classQueryCount, recallQueryCount)
                        .anyMatch(count -> count < 0)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--documents, --partitions, --queries, --batch-size and --threads must be positive, and other counts at least 0");
        }
        if (!Set.of("vector-reader", "keyword-reader").containsAll(roleNames)) {
            throw new ParameterException(
                    spec.commandLine(), "--role must list vector-reader, keyword-reader or both, but is " + roleNames);
        }
    }

    private void measureVectorLane() throws IOException {
        PartitionBuilder builder = buildSegments(Lane.VECTOR, workload.createTicketGenerator());
        try (PartitionIndex index = openPartition(builder, getEditCount())) {
            try (LoopbackReader reader = ReaderProtocol.openReader(Lane.VECTOR, index, load)) {
                report.measureCpuTimes(
                        "vector",
                        generateQueries(workload::generateQueries),
                        warmUp,
                        new VectorCalls(reader, partitionCount)::prepareCalls);
            }
            if (recallQueryCount > 0) {
                report.printProgress("Finding the true neighbours, unless they are in " + cacheDirectory);
                TrueNeighbors truth = TrueNeighbors.findNeighbors(workload, recallQueryCount, cacheDirectory);
                report.printProgress("Measuring recall");
                PlantedRecall recall = new PlantedRecall(workload, truth, builder, index, load);
                if (checksOwnRows) {
                    report.printRecall("own_row_recall", recall.measureOwnRowRecall());
                }
                report.printRecall("vector_recall", recall.measureRecall());
            }
        }
    }

    private void measureKeywordLane() throws IOException {
        Map<String, List<SearchRequest>> queries = generateQueries(workload::generateQueries);
        KeywordCalls calls = new KeywordCalls(workload);
        report.printProgress("Preparing the keyword calls");
        calls.probeOtherPartition(
                queries.values().stream().flatMap(List::stream).toList(), cacheDirectory, temporaryDirectory);
        try (PartitionIndex index =
                        openPartition(buildSegments(Lane.KEYWORD, workload.createTicketGenerator()), getEditCount());
                LoopbackReader reader = ReaderProtocol.openReader(Lane.KEYWORD, index, load)) {
            report.measureCpuTimes("keyword", queries, warmUp, part -> calls.prepareCalls(reader, part));
        }
    }

    /** The vectors are too few for several partitions, so the truth is the reader's exact search. There is no delta. */
    private void measureLearnedVectors(Workload embedded) throws IOException {
        LearnedVectors documents = LearnedVectors.mapFile(embedded.directory().resolve("load.f32"));
        LearnedVectors queryVectors =
                LearnedVectors.mapFile(embedded.directory().resolve("queries.f32"));
        if (documentCount > documents.getCount() || (partitionCount > 1 && recallQueryCount > 0)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--learned-vectors needs --documents of at most " + documents.getCount()
                            + ", and --partitions 1 or --recall-queries 0");
        }
        IntFunction<Document> tickets = workload.createTicketGenerator();
        PartitionBuilder builder =
                buildSegments(Lane.VECTOR, ticket -> tickets.apply(ticket).withVector(documents.getVector(ticket)));
        try (PartitionIndex index = openPartition(builder, 0);
                LoopbackReader reader = ReaderProtocol.openReader(Lane.VECTOR, index, load)) {
            VectorCalls calls = new VectorCalls(reader, partitionCount);
            LearnedQueries queries = LearnedQueries.readQueries(workload, embedded, queryVectors);
            report.measureCpuTimes("vector", generateQueries(queries::generateQueries), warmUp, calls::prepareCalls);
            report.printRecall("vector_recall", queries.measureRecall(calls, recallQueryCount));
        }
    }

    /** Each lane gets its own build, as each reader holds only its lane's files. */
    private PartitionBuilder buildSegments(Lane lane, IntFunction<Document> tickets) throws IOException {
        String name = String.join(
                "-",
                lane.name(),
                workload.formatCorpusName(),
                analyzerName,
                Integer.toString(workload.vectorDimensionCount()));
        PartitionBuilder builder = new PartitionBuilder(
                Objects.requireNonNullElse(indexDirectory, temporaryDirectory).resolve(name),
                ReaderProtocol.getLane(lane).components(),
                workload.getCollection());
        builder.writeSegments(documentCount, tickets);
        String laneName = lane.name().toLowerCase(Locale.ROOT);
        report.recordResult(
                laneName + "_bytes_per_document", Math.rint((double) builder.countSegmentBytes() / documentCount));
        report.printProgress("The " + laneName + " lane's segments are ready");
        return builder;
    }

    private PartitionIndex openPartition(PartitionBuilder builder, int writeCount) throws IOException {
        PartitionIndex index = builder.openPartition(temporaryDirectory.resolve("runs"));
        Tenant tenant = workload.createTenant();
        SplittableRandom random = new SplittableRandom(seed);
        builder.applyWrites(
                index,
                Stream.generate(() -> tenant.generateWrite(random).toRequest()).limit(writeCount));
        report.printProgress("Applied " + writeCount + " edits");
        return index;
    }

    private Map<String, List<SearchRequest>> generateQueries(Function<String, Stream<SearchRequest>> generator) {
        Map<String, List<SearchRequest>> queriesByGroup = new LinkedHashMap<>();
        for (String group : PartitionWorkload.QUERY_GROUPS) {
            int count = group.equals(PartitionWorkload.ALL_QUERIES) ? queryCount : classQueryCount;
            if (count > 0) {
                queriesByGroup.put(
                        group,
                        generator
                                .apply(group)
                                .limit((PartitionReport.REPETITION_COUNT + 1L) * count)
                                .toList());
            }
        }
        return queriesByGroup;
    }

    private int getEditCount() {
        return Objects.requireNonNullElse(editCount, documentCount / DOCUMENTS_PER_EDIT);
    }
}
