package io.tidemark.benchmarks.partition;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Lane;
import io.tidemark.benchmarks.partition.NeighborSearch.Neighbor;
import io.tidemark.benchmarks.partition.TrueNeighbors.RecallQuery;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Document;
import io.tidemark.client.WriteRequest;
import io.tidemark.index.partition.PartitionIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures a collection's recall on one partition, which plays each of the collection's partitions in turn. Its own rows above a query's
 * 100th true score are deleted. Each turn then adds only the true neighbours that hash to that partition, and removes them afterwards,
 * so that a search sees as many good rows as it would in a real partition.
 */
final class PlantedRecall {
    private record PlantedNeighbor(int query, int rank, String id, Neighbor neighbor) {}

    private final PartitionWorkload workload;
    private final TrueNeighbors truth;
    private final PartitionBuilder builder;
    private final PartitionIndex index;
    private final ReaderLoad load;
    private final List<SearchRequest> queries;

    PlantedRecall(
            PartitionWorkload workload,
            TrueNeighbors truth,
            PartitionBuilder builder,
            PartitionIndex index,
            ReaderLoad load) {
        this.workload = workload;
        this.truth = truth;
        this.builder = builder;
        this.index = index;
        this.load = load;
        queries = truth.queries().stream()
                .map(query -> workload.parseQuery(query.line().toRequest()))
                .toList();
    }

    /**
     * Checks the method with fewer samples and no planted row: returns the recall of the partition's own rows that would rank in the
     * collection, which an exact search lists. Call it before {@link #measureRecall}.
     */
    RecallCounts measureOwnRowRecall() throws IOException {
        List<Hits> exactResults = callReader(calls -> calls.searchExactly(queries));
        List<Hits> results = callReader(calls -> calls.searchAtFullDepth(queries));
        RecallCounts counts = new RecallCounts();
        for (int query = 0; query < queries.size(); query++) {
            Hits exact = exactResults.get(query);
            for (int hit = 0; hit < countRankingHits(query, exact); hit++) {
                float score = exact.getScores(hit);
                long rank = truth.neighbors().get(query).stream()
                        .filter(neighbor -> neighbor.score() > score)
                        .count();
                counts.addNeighbor(
                        getQueryClass(query),
                        (int) rank,
                        results.get(query).getIdsList().contains(exact.getIds(hit)));
            }
        }
        return counts;
    }

    /** Changes the partition. */
    RecallCounts measureRecall() throws IOException {
        List<Hits> ownHits = callReader(calls -> calls.searchAtFullDepth(queries));
        deleteDocuments(IntStream.range(0, queries.size())
                .boxed()
                .flatMap(query -> ownHits.get(query).getIdsList().stream()
                        .limit(countRankingHits(query, ownHits.get(query)))
                        .map(ByteString::toStringUtf8)));
        RecallCounts counts = new RecallCounts();
        Tenant tenant = workload.createTenant();
        for (List<PlantedNeighbor> planted : groupByPartition().values()) {
            builder.applyWrites(
                    index, planted.stream().map(row -> WriteRequest.ofUpserts(List.of(createDocument(tenant, row)))));
            try (LoopbackReader reader = ReaderProtocol.openReader(Lane.VECTOR, index, load)) {
                searchNeighbors(new VectorCalls(reader, workload.partitionCount()), planted, counts);
            }
            deleteDocuments(planted.stream().map(PlantedNeighbor::id));
        }
        return counts;
    }

    private void searchNeighbors(VectorCalls calls, List<PlantedNeighbor> planted, RecallCounts counts) {
        List<Integer> searched =
                planted.stream().map(PlantedNeighbor::query).distinct().toList();
        List<Hits> firstResults =
                calls.searchFirstRound(searched.stream().map(queries::get).toList());
        List<Integer> repeated = planted.stream()
                .filter(row -> mayFollowLastHit(row, firstResults.get(searched.indexOf(row.query()))))
                .map(PlantedNeighbor::query)
                .distinct()
                .toList();
        List<Hits> secondResults =
                calls.searchAtFullDepth(repeated.stream().map(queries::get).toList());
        for (PlantedNeighbor row : planted) {
            Hits hits = repeated.contains(row.query())
                    ? secondResults.get(repeated.indexOf(row.query()))
                    : firstResults.get(searched.indexOf(row.query()));
            // The neighbours of similar queries can fill the page. Such a row is neither found nor missed.
            if (hits.getScoresCount() < NeighborSearch.NEIGHBOR_COUNT || !mayFollowLastHit(row, hits)) {
                counts.addNeighbor(getQueryClass(row.query()), row.rank(), isFound(row, hits));
            }
        }
    }

    private static boolean isFound(PlantedNeighbor row, Hits hits) {
        int hit = hits.getIdsList().indexOf(ByteString.copyFromUtf8(row.id()));
        if (hit >= 0 && hits.getScores(hit) != row.neighbor().score()) {
            throw new IllegalStateException("the reader gave the score " + hits.getScores(hit) + " to " + row);
        }
        return hit >= 0;
    }

    private static boolean mayFollowLastHit(PlantedNeighbor row, Hits hits) {
        return !isFound(row, hits)
                && hits.getScoresCount() > 0
                && hits.getScoresList().getLast() >= row.neighbor().score();
    }

    /** Rows that tie with the 100th neighbour do not count: planted ids sort before theirs. */
    private long countRankingHits(int query, Hits hits) {
        float lastScore = truth.neighbors().get(query).getLast().score();
        return hits.getScoresList().stream().filter(score -> score > lastScore).count();
    }

    private Map<Integer, List<PlantedNeighbor>> groupByPartition() {
        Map<Integer, List<PlantedNeighbor>> partitions = new TreeMap<>();
        for (int query = 0; query < queries.size(); query++) {
            // A filtered query needs its own copy of a ticket, with attributes that match.
            String suffix = queries.get(query).filter() == null ? "" : "-" + query;
            int rank = 0;
            for (Neighbor neighbor : truth.neighbors().get(query)) {
                String id = "n-" + neighbor.ticket() + suffix;
                partitions
                        .computeIfAbsent(
                                new SplittableRandom(id.hashCode()).nextInt(workload.partitionCount()),
                                _ -> new ArrayList<>())
                        .add(new PlantedNeighbor(query, rank++, id, neighbor));
            }
        }
        return partitions;
    }

    private Document createDocument(Tenant tenant, PlantedNeighbor row) {
        RecallQuery query = truth.queries().get(row.query());
        return new Document(
                row.id(),
                tenant.generateText(row.neighbor().ticket()),
                query.matchingAttributes()
                        .get(row.rank() % query.matchingAttributes().size()));
    }

    private String getQueryClass(int query) {
        return truth.queries().get(query).queryClass();
    }

    private void deleteDocuments(Stream<String> ids) throws IOException {
        builder.applyWrites(index, ids.distinct().map(id -> new WriteRequest(List.of(), List.of(id))));
    }

    private List<Hits> callReader(Function<VectorCalls, List<Hits>> search) throws IOException {
        try (LoopbackReader reader = ReaderProtocol.openReader(Lane.VECTOR, index, load)) {
            return search.apply(new VectorCalls(reader, workload.partitionCount()));
        }
    }
}
