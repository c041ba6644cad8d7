package io.tidemark.benchmarks.partition;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.broker.json.ReadParser;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Json;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.reader.ReaderLane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "partition",
        description = "Builds one full partition and measures each lane's CPU time a query.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class PartitionCommand implements Callable<Integer> {
    private static final int REPETITION_COUNT = 3;
    /** An exact search costs about a hundred approximate ones. */
    private static final int MAX_RECALL_QUERY_COUNT = 1024;

    private static final Map<String, Predicate<SearchRequest>> QUERY_CLASSES = new LinkedHashMap<>();

    static {
        QUERY_CLASSES.put("", _ -> true);
        QUERY_CLASSES.put("unfiltered_", query -> query.filter() == null);
        QUERY_CLASSES.put("filtered_", query -> query.filter() != null);
    }

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Needs about 2 KB a document.")
    private Path scratchDirectory;

    @Option(names = "--documents", paramLabel = "N", defaultValue = "15000000", description = "Documents to build.")
    private int documentCount;

    @Option(names = "--edits", paramLabel = "N", defaultValue = "500000", description = "Write requests to apply.")
    private int editCount;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            defaultValue = "200",
            description = "The collection's partitions.")
    private int partitionCount;

    @Option(names = "--queries", paramLabel = "N", defaultValue = "8192", description = "Queries in each measurement.")
    private int queryCount;

    @Option(names = "--threads", paramLabel = "N", defaultValue = "4", description = "The reader's search threads.")
    private int threadCount;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The workload's seed.")
    private long seed;

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            split = ",",
            defaultValue = "vector-reader,keyword-reader",
            description = "The readers to measure.")
    private List<String> roleNames;

    private final Map<String, Double> results = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        if (documentCount < 1 || editCount < 0 || partitionCount < 1 || queryCount < 1 || threadCount < 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--documents, --partitions, --queries and --threads must be positive, and --edits at least 0");
        }
        List<Role> roles = Stream.of(Role.VECTOR_READER, Role.KEYWORD_READER)
                .filter(role -> roleNames.contains(role.getWireName()))
                .toList();
        if (roles.size() != roleNames.size()) {
            throw new ParameterException(
                    spec.commandLine(), "--role must list vector-reader, keyword-reader or both, but is " + roleNames);
        }
        for (Role role : roles) {
            measureLane(role);
        }
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(results));
        return 0;
    }

    /** Each lane gets its own build, as each reader holds only its lane's files. */
    private void measureLane(Role role) throws IOException {
        ReaderLane lane = ReaderLane.fromRoles(Set.of(role));
        Tenant tenant = Tenant.createWholeCorpus(seed, documentCount);
        Path directory = Files.createTempDirectory(Files.createDirectories(scratchDirectory), "tidemark-partition-");
        long startNanos = System.nanoTime();
        PartitionBuilder builder = new PartitionBuilder(directory, lane.components(), tenant);
        try (PartitionIndex index = builder.openPartition(builder.writeSegments(documentCount), editCount, seed);
                LoopbackReader reader = new LoopbackReader(lane, index, threadCount)) {
            printLine("Built the %s's partition in %.0f s", role.getWireName(), (System.nanoTime() - startNanos) / 1e9);
            LaneCalls calls = new LaneCalls(reader, partitionCount);
            SplittableRandom random = new SplittableRandom(seed + 1);
            QUERY_CLASSES.forEach((prefix, isMember) -> {
                List<SearchRequest> queries = Stream.generate(() -> generateQuery(tenant, random))
                        .filter(isMember)
                        .limit((REPETITION_COUNT + 1L) * queryCount)
                        .toList();
                if (role == Role.KEYWORD_READER) {
                    measureCpuTime("keyword_" + prefix + "core_ms", queries, calls::searchKeywords);
                } else {
                    measureCpuTime(
                            "vector_" + prefix + "core_ms",
                            queries,
                            batch -> calls.searchVectors(batch, /* exact= */ false));
                    int recallQueryCount = Math.min(queryCount, MAX_RECALL_QUERY_COUNT / (prefix.isEmpty() ? 1 : 2));
                    double recall = calls.measureRecall(queries.subList(0, recallQueryCount));
                    recordResult("vector_" + prefix + "recall", recall, "");
                }
            });
        } finally {
            IOUtils.rm(directory);
        }
    }

    static SearchRequest generateQuery(Tenant tenant, SplittableRandom random) {
        return ReadParser.parseSearch(Json.MAPPER.writeValueAsBytes(
                        tenant.generateQuery(random).toRequest()))
                .bindCollection(Collection.newBuilder()
                        .setAnalyzer(AnalyzerKind.STANDARD)
                        .build());
    }

    /** Records the median CPU time of the whole process, client included. The first repetition is the warm-up. */
    private void measureCpuTime(String name, List<SearchRequest> queries, Consumer<List<SearchRequest>> search) {
        double[] millis = new double[REPETITION_COUNT + 1];
        for (int i = 0; i < millis.length; i++) {
            long startNanos = readCpuNanos();
            search.accept(queries.subList(i * queryCount, (i + 1) * queryCount));
            millis[i] = (readCpuNanos() - startNanos) / 1e6 / queryCount;
        }
        double[] measured = Arrays.stream(millis).skip(1).sorted().toArray();
        recordResult(
                name,
                measured[REPETITION_COUNT / 2],
                String.format(Locale.ROOT, " (%.3f to %.3f)", measured[0], measured[REPETITION_COUNT - 1]));
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private void recordResult(String name, double value, String range) {
        results.put(name, Math.round(value * 1000) / 1000.0);
        printLine("%s %.3f%s", name, value, range);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printLine(String format, Object... arguments) {
        spec.commandLine().getOut().println(String.format(Locale.ROOT, format, arguments));
    }
}
