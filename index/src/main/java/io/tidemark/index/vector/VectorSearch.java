package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Searches vector indexes. Thread-safe.
 *
 * <p>Vector API code is slow until it is compiled, so warm up before serving. A large {@code collection_partition_count}
 * makes a partition of a few thousand rows take the approximate path, which runs every kernel.
 */
public final class VectorSearch {
    public static final int MAX_BATCH_SIZE = 64;

    /** From this many documents in a partition, lists save more than their misses cost. It determines results. */
    private static final int MIN_LIST_DOCUMENT_COUNT = 4_000_000;

    private VectorSearch() {}

    /**
     * Returns the hits of each query, in order. Queries can differ in every respect; those that search the same source
     * and collection read its memory once.
     */
    public static List<Hits> searchBatch(List<VectorQuery> queries) {
        return searchBatch(queries, MIN_LIST_DOCUMENT_COUNT);
    }

    static List<Hits> searchBatch(List<VectorQuery> queries, int minListDocumentCount) {
        if (queries.size() > MAX_BATCH_SIZE) {
            throw new IllegalArgumentException(
                    "queries has " + queries.size() + " elements; the limit is " + MAX_BATCH_SIZE);
        }
        try (RowBuffer buffer = new RowBuffer()) {
            List<QuerySearch> searches = runSearches(queries, minListDocumentCount, buffer, /* isPredicting= */ true);
            List<Hits> hits = new ArrayList<>(queries.size());
            for (int i = 0; i < queries.size(); i++) {
                QuerySearch search = searches.get(i).isComplete()
                        ? searches.get(i)
                        : runSearches(List.of(queries.get(i)), minListDocumentCount, buffer, /* isPredicting= */ false)
                                .getFirst();
                hits.add(search.toHits());
            }
            return hits;
        }
    }

    private static List<QuerySearch> runSearches(
            List<VectorQuery> queries, int minListDocumentCount, RowBuffer buffer, boolean isPredicting) {
        List<QuerySearch> searches = new ArrayList<>(queries.size());
        for (VectorQuery query : queries) {
            searches.add(new QuerySearch(query, buffer, minListDocumentCount, isPredicting));
        }
        Map<ScanRange, List<SourceSearch>> groups = new LinkedHashMap<>();
        int partitionCount = queries.stream()
                .mapToInt(query -> query.partitions().size())
                .max()
                .orElse(0);
        // The queries also take turns on each partition, so that only the first misses the cache for its metadata.
        for (int partition = 0; partition < partitionCount; partition++) {
            for (int i = 0; i < queries.size(); i++) {
                if (partition < queries.get(i).partitions().size()) {
                    addToGroups(
                            searches.get(i)
                                    .startPartition(queries.get(i).partitions().get(partition)),
                            groups);
                }
            }
            groups.forEach(VectorSearch::searchGroup);
            groups.clear();
        }
        do {
            groups.clear();
            searches.forEach(search -> addToGroups(search.startPass(), groups));
            groups.forEach(VectorSearch::searchGroup);
        } while (!groups.isEmpty());
        return searches;
    }

    private static void addToGroups(List<SourceSearch> sources, Map<ScanRange, List<SourceSearch>> groups) {
        for (SourceSearch source : sources) {
            groups.computeIfAbsent(source.getScanRange(), _ -> new ArrayList<>())
                    .add(source);
        }
    }

    /** The queries take turns on each window of blocks. */
    private static void searchGroup(ScanRange range, List<SourceSearch> group) {
        int windowBlockCount = range.windowBlockCount();
        int endBlock = range.endBlock();
        for (int block = range.firstBlock(); block < endBlock; block += windowBlockCount) {
            for (SourceSearch source : group) {
                source.searchBlocks(block, Math.min(endBlock, block + windowBlockCount));
            }
        }
    }
}
