package io.tidemark.benchmarks.partition;

import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.WriteRequest;
import io.tidemark.index.partition.PartitionIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Each ticket can be read by one department and up to four teams, and has an update time that is unrelated to its id. */
@Command(
        name = "benchmarks/filters",
        description = "Measures one lane's CPU time a query on one of 200 partitions, with filters that never repeat.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FilterBenchmark implements Callable<Integer> {
    private static final int PARTITION_COUNT = 200;

    /** A partition's part of the best 100 hits, without a floor. */
    private static final int KEYWORD_HIT_COUNT = 6;

    private static final int TEAM_COUNT = 100_000;
    private static final int DEPARTMENT_COUNT = 400;
    private static final long TIME_SPAN_SECONDS = 300_000_000;

    /** With equal merges, the build of release 0.3.0 fits on a disk of 24 GB. */
    private static final double[] SEGMENT_END_FRACTIONS = {0.25, 0.5, 0.75, 1};

    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "LANE", description = "KEYWORD or VECTOR.")
    private Lane lane;

    @Parameters(index = "1", paramLabel = "DIR", description = "Keeps the segments for later runs of the same build.")
    private Path indexDirectory;

    @Option(names = "--documents", paramLabel = "N", description = "The partition's documents.")
    private int documentCount = 15_000_000;

    @Option(names = "--queries", paramLabel = "N", description = "Queries in each measurement.")
    private int queryCount = 512;

    @Option(names = "--filters", paramLabel = "REGEX", description = "Selects filters by name.")
    private Pattern namePattern = Pattern.compile(".*");

    @Option(names = "--seed", paramLabel = "N", description = "The workload's seed.")
    private long seed = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FilterBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        PartitionWorkload workload = new PartitionWorkload(
                TextModel.createSynthetic(seed), seed, documentCount, PARTITION_COUNT, AnalyzerKind.STANDARD, 0);
        Path directory = indexDirectory.resolve(lane + "-" + workload.formatCorpusName());
        // Nothing is fetched, so the keyword lane needs no stored text.
        PartitionBuilder builder = new PartitionBuilder(
                directory, ReaderProtocol.getLane(lane).components().subList(0, 1), workload.getCollection());
        IntFunction<Document> tickets = workload.createTicketGenerator();
        builder.writeSegments(documentCount, ticket -> addAttributes(tickets.apply(ticket)), SEGMENT_END_FRACTIONS);
        IOUtils.rm(directory.resolve("runs"));
        try (PartitionIndex index = builder.openPartition(directory.resolve("runs"))) {
            builder.applyWrites(index, generateWrites(workload.createTenant()).limit(documentCount / 30));
            try (LoopbackReader reader = ReaderProtocol.openReader(lane, index, new ReaderLoad(4, 128))) {
                new PartitionReport(spec.commandLine().getOut())
                        .measureCpuTimes(
                                lane.name(),
                                generateQueries(workload),
                                Duration.ofSeconds(15),
                                lane == Lane.KEYWORD
                                        ? queries -> prepareKeywordCalls(reader, queries)
                                        : new VectorCalls(reader, PARTITION_COUNT)::prepareCalls);
            }
        }
        return 0;
    }

    private Document addAttributes(Document ticket) {
        SplittableRandom random = new SplittableRandom(seed + ticket.id().hashCode());
        List<Object> readers = new ArrayList<>(sampleNames(random, "department-", 1, DEPARTMENT_COUNT));
        readers.addAll(sampleNames(random, "team-", random.nextInt(5), TEAM_COUNT));
        Map<String, Object> attributes = new LinkedHashMap<>(ticket.attributes());
        attributes.put("readers", readers);
        attributes.put("updated_at", random.nextLong(TIME_SPAN_SECONDS));
        return new Document(ticket.id(), ticket.text(), attributes);
    }

    private static List<Object> sampleNames(SplittableRandom random, String prefix, int count, int bound) {
        return random.ints(0, bound)
                .distinct()
                .limit(count)
                .<Object>mapToObj(number -> prefix + number)
                .toList();
    }

    private Stream<WriteRequest> generateWrites(Tenant tenant) {
        SplittableRandom random = new SplittableRandom(seed);
        return Stream.generate(() -> tenant.generateWrite(random).toRequest())
                .map(write -> new WriteRequest(
                        write.upserts().stream().map(this::addAttributes).toList(), write.deletes()));
    }

    private Map<String, List<SearchRequest>> generateQueries(PartitionWorkload workload) {
        SplittableRandom random = new SplittableRandom(seed);
        IntFunction<Filter> teams = count -> new Filter.In("readers", sampleNames(random, "team-", count, TEAM_COUNT));
        IntFunction<Filter> departments =
                count -> new Filter.In("readers", sampleNames(random, "department-", count, DEPARTMENT_COUNT));
        Filter isActive = new Filter.In("status", List.of("new", "open", "pending"));
        Map<String, Supplier<@Nullable Filter>> filters = new LinkedHashMap<>();
        filters.put("none", () -> null);
        filters.put("5_teams/0.01%", () -> teams.apply(5));
        filters.put("50_teams/0.1%", () -> teams.apply(50));
        filters.put("200_teams/0.4%", () -> teams.apply(200));
        filters.put("5_departments/1.25%", () -> departments.apply(5));
        filters.put("40_departments/10%", () -> departments.apply(40));
        filters.put("200_departments/50%", () -> departments.apply(200));
        for (double percent : new double[] {0.01, 1, 50}) {
            filters.put("time/" + percent + "%", () -> sampleTimeRange(random, percent));
        }
        filters.put(
                "combination/1.2%",
                () -> new Filter.And(List.of(departments.apply(40), isActive, sampleTimeRange(random, 30))));
        filters.keySet().removeIf(namePattern.asMatchPredicate().negate());
        Map<String, List<SearchRequest>> queries = new LinkedHashMap<>();
        filters.forEach((name, filter) -> queries.put(
                name,
                workload.generateLines(PartitionWorkload.ALL_QUERIES)
                        .limit((PartitionReport.REPETITION_COUNT + 1L) * queryCount)
                        .map(line -> workload.parseQuery(line.toRequest().withFilter(filter.get())))
                        .toList()));
        return queries;
    }

    private static Filter sampleTimeRange(SplittableRandom random, double percent) {
        long length = (long) (TIME_SPAN_SECONDS * percent / 100);
        long start = random.nextLong(TIME_SPAN_SECONDS - length);
        return new Filter.Range("updated_at", null, start, start + length, null);
    }

    /** The statistics do not depend on the filter, so their round is not measured. */
    private static Runnable prepareKeywordCalls(LoopbackReader reader, List<SearchRequest> queries) {
        List<ReaderResponse> statistics = reader.executeCalls(queries.stream()
                .map(query -> ReaderRequest.newBuilder()
                        .setStatistics(StatisticsRequest.newBuilder().addAllTerms(query.terms())))
                .toList());
        List<ReaderRequest.Builder> calls = IntStream.range(0, queries.size())
                .mapToObj(i -> {
                    SearchRequest query = queries.get(i);
                    KeywordRequest.Builder request = KeywordRequest.newBuilder()
                            .addAllTerms(query.terms())
                            .setStatistics(statistics.get(i).getStatistics())
                            .setHitCount(KEYWORD_HIT_COUNT);
                    return ReaderRequest.newBuilder()
                            .setKeyword(query.filter() == null ? request : request.setFilter(query.filter()));
                })
                .toList();
        return () -> reader.executeCalls(calls);
    }
}
