package io.tidemark.index.vector;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.work.TaskRunner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs queries and compares their results. */
final class Searches {
    record Hit(ByteString id, float score, long commitTs) {}

    private Searches() {}

    static Hits search(VectorQuery query) {
        return VectorSearch.searchBatch(List.of(query)).getFirst();
    }

    static List<Hits> searchInBatches(List<VectorQuery> queries, int batchSize) {
        return queries.stream()
                .gather(Gatherers.windowFixed(batchSize))
                .flatMap(batch -> VectorSearch.searchBatch(batch).stream())
                .toList();
    }

    /** Makes every partition use lists. */
    static List<Hits> searchWithLists(
            List<VectorQuery> queries, List<PartitionSources<VectorIndex>> layout, int batchSize) {
        return queries.stream()
                .map(query -> withPartitions(query, layout))
                .gather(Gatherers.windowFixed(batchSize))
                .flatMap(batch ->
                        VectorSearch.searchBatch(batch, /* minListDocumentCount= */ 0, TaskRunner.SERIAL).stream())
                .toList();
    }

    static List<Hits> searchExactly(List<VectorQuery> queries) {
        return searchInBatches(
                queries.stream()
                        .map(query ->
                                withRequest(query, query.request().toBuilder().setExact(true)))
                        .toList(),
                VectorSearch.MAX_BATCH_SIZE);
    }

    /** Takes the layouts in turn, like replicas that serve successive pages. */
    static List<Hit> readPages(
            VectorQuery query, int pageSize, int hitCount, List<List<PartitionSources<VectorIndex>>> layouts) {
        return readPages(query, pageSize, hitCount, layouts, Searches::search);
    }

    static List<Hit> readPagesWithLists(
            VectorQuery query, int pageSize, int hitCount, List<List<PartitionSources<VectorIndex>>> layouts) {
        return readPages(
                query,
                pageSize,
                hitCount,
                layouts,
                page -> searchWithLists(List.of(page), page.partitions(), 1).getFirst());
    }

    private static List<Hit> readPages(
            VectorQuery query,
            int pageSize,
            int hitCount,
            List<List<PartitionSources<VectorIndex>>> layouts,
            Function<VectorQuery, Hits> searcher) {
        List<Hit> hits = new ArrayList<>();
        VectorRequest.Builder request = query.request().toBuilder();
        for (int page = 0; hits.size() < hitCount; page++) {
            request.setHitCount(Math.min(pageSize, hitCount - hits.size()));
            Hits pageHits =
                    searcher.apply(withPartitions(withRequest(query, request), layouts.get(page % layouts.size())));
            streamHits(pageHits).forEach(hits::add);
            if (pageHits.getIdsCount() < request.getHitCount()) {
                break;
            }
            request.setAfter(SearchAfter.newBuilder()
                    .setScore(hits.getLast().score())
                    .setId(hits.getLast().id()));
        }
        return hits;
    }

    /** Compares ids, so a different hit with a tied score counts as a miss. */
    static double computeRecall(List<Hits> actual, List<Hits> expected, int depth) {
        long foundCount = 0;
        long expectedCount = 0;
        for (int i = 0; i < expected.size(); i++) {
            List<ByteString> expectedIds =
                    expected.get(i).getIdsList().stream().limit(depth).toList();
            foundCount += actual.get(i).getIdsList().stream()
                    .limit(depth)
                    .filter(expectedIds::contains)
                    .count();
            expectedCount += expectedIds.size();
        }
        return (double) foundCount / expectedCount;
    }

    static ByteString toBytes(float[] vector) {
        ByteBuffer bytes = ByteBuffer.allocate(Float.BYTES * vector.length).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asFloatBuffer().put(vector);
        return ByteString.copyFrom(bytes);
    }

    static VectorQuery withRequest(VectorQuery query, VectorRequest.Builder request) {
        return new VectorQuery(query.partitions(), query.collectionId(), query.snapshotTs(), request.build());
    }

    static VectorQuery withPartitions(VectorQuery query, List<PartitionSources<VectorIndex>> partitions) {
        return new VectorQuery(partitions, query.collectionId(), query.snapshotTs(), query.request());
    }

    static Hits rankHits(Stream<Hit> hits, VectorQuery query) {
        Hits.Builder ranking = Hits.newBuilder();
        hits.sorted(Comparator.comparingDouble(Hit::score)
                        .reversed()
                        .thenComparing(Hit::id, ByteString.unsignedLexicographicalComparator()))
                .limit(query.request().getHitCount())
                .forEach(hit -> ranking.addIds(hit.id()).addScores(hit.score()).addCommitTimestamps(hit.commitTs()));
        return ranking.build();
    }

    static Stream<Hit> streamHits(Hits hits) {
        return IntStream.range(0, hits.getIdsCount())
                .mapToObj(i -> new Hit(hits.getIds(i), hits.getScores(i), hits.getCommitTimestamps(i)));
    }
}
