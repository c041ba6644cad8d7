package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.index.spi.Rows.RowRange;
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
        Candidates candidates = new Candidates();
        List<QuerySearch> searches = new ArrayList<>();
        Map<SharedRange, List<SourceSearch>> groups = new LinkedHashMap<>();
        for (VectorQuery query : queries) {
            QuerySearch search = new QuerySearch(query, candidates, minListDocumentCount);
            searches.add(search);
            for (SourceSearch source : search.getSources()) {
                SharedRange range = new SharedRange(
                        source.rows().getIndex(), source.rows().getRange(), source.layout() instanceof ListLayout);
                groups.computeIfAbsent(range, _ -> new ArrayList<>()).add(source);
            }
        }
        groups.values().forEach(VectorSearch::searchGroup);
        return searches.stream().map(QuerySearch::finishSearch).toList();
    }

    /** The queries take turns on each window of blocks, whose codes stay in the level 2 cache. */
    private static void searchGroup(List<SourceSearch> group) {
        BlockLayout layout = group.getFirst().layout();
        for (int block = layout.getFirstBlock(); block < layout.getEndBlock(); block += BlockMasks.CAPACITY) {
            int endBlock = Math.min(layout.getEndBlock(), block + BlockMasks.CAPACITY);
            for (SourceSearch source : group) {
                source.query().searchBlocks(source, block, endBlock);
            }
        }
    }

    /** Indexes are compared by identity. */
    private record SharedRange(VectorIndex index, RowRange range, boolean isListLayout) {}
}
