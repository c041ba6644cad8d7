package io.tidemark.benchmarks.partition;

import com.google.common.hash.Hashing;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.benchmarks.workload.Workload.QueryLine;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A collection of {@code partitionCount} partitions with {@code documentCount} tickets each, and its queries. */
record PartitionWorkload(
        TextModel text,
        long seed,
        int documentCount,
        int partitionCount,
        AnalyzerKind analyzer,
        int vectorDimensionCount) {
    static final String ALL_QUERIES = "all";
    /** The workload's query texts, each with another user's permissions as its filter. */
    static final String PERMISSIONS = "permissions";

    static final List<String> QUERY_CLASSES = Stream.of("unfiltered", "filtered")
            .flatMap(filtering ->
                    Stream.of("word", "identifier", "short", "paragraph").map(length -> length + "/" + filtering))
            .toList();
    /** The whole mix, each class, and each kind of filter by its fields. */
    static final List<String> QUERY_GROUPS = Stream.of(
                    List.of(ALL_QUERIES),
                    QUERY_CLASSES,
                    List.of("status", "public+status", "created_at", "tags", "group", "assignee_id", PERMISSIONS))
            .flatMap(List::stream)
            .toList();

    Collection getCollection() {
        return Collection.newBuilder()
                .setAnalyzer(analyzer)
                .setVectorDimensionCount(vectorDimensionCount)
                .build();
    }

    SearchRequest parseQuery(io.tidemark.client.SearchRequest request) {
        return ReaderProtocol.bindCollection(
                ReadParser.parseSearch(Json.MAPPER.writeValueAsBytes(request)), getCollection());
    }

    IntFunction<Document> createTicketGenerator() {
        Tenant tenant = createTenant();
        return ticket -> tenant.generateTicket(ticket, 0);
    }

    Tenant createTenant() {
        return Tenant.createWholeCorpus(text, documentCount);
    }

    /** Names the documents in files that later runs reuse. Another source or generator gives another name. */
    String formatCorpusName() {
        List<String> texts =
                LongStream.range(0, 1000).mapToObj(createTenant()::generateText).toList();
        return documentCount + "-" + Hashing.murmur3_32_fixed().hashUnencodedChars(texts.toString());
    }

    /** Returns the endless queries of a class, a filter kind or {@link #ALL_QUERIES}. Each call gives the same ones. */
    Stream<SearchRequest> generateQueries(String group) {
        return generateLines(group).map(line -> parseQuery(line.toRequest()));
    }

    Stream<QueryLine> generateLines(String group) {
        Tenant tenant = createTenant();
        SplittableRandom random = new SplittableRandom(seed + ((long) group.hashCode() << Integer.SIZE));
        Stream<QueryLine> queries = Stream.generate(() -> tenant.generateQuery(random));
        return switch (group) {
            case ALL_QUERIES -> queries;
            case PERMISSIONS ->
                queries.map(query -> new QueryLine(
                        query.collection(),
                        query.mode(),
                        query.query(),
                        Tenant.generatePermissionFilter(random),
                        query.limit(),
                        1,
                        0));
            default -> queries.filter(query -> isInGroup(query, group));
        };
    }

    /** Returns word, identifier, short or paragraph. */
    static String classifyLength(QueryLine query) {
        return Tenant.isIdentifier(query.query())
                ? "identifier"
                : labelQuery(query).queryClass().split("/", -1)[1];
    }

    private static boolean isInGroup(QueryLine query, String group) {
        return group.contains("/")
                ? group.endsWith(query.filter() == null ? "/unfiltered" : "/filtered")
                        && group.startsWith(classifyLength(query))
                : query.filter() != null && labelQuery(query).filterFields().equals(group);
    }

    private static QueryLabels labelQuery(QueryLine query) {
        return QueryLabels.of(query.collection(), query.toRequest(), 0);
    }
}
