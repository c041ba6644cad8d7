package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.index.vector.search.BatchSearch;
import io.tidemark.index.work.TaskRunner;
import java.util.List;

/**
 * Searches vector indexes. Thread-safe.
 *
 * <p>Vector API code is slow until it is compiled, so warm up before serving. A large {@code collection_partition_count}
 * makes a partition of a few thousand rows take the approximate path, which runs every kernel.
 */
public final class VectorSearch {
    public static final int MAX_BATCH_SIZE = 256;

    /** From this many live documents in a partition, lists save more than their misses cost. It determines results. */
    private static final int MIN_LIST_DOCUMENT_COUNT = 2_000_000;

    private VectorSearch() {}

    /**
     * Returns the hits of each query, in order. Queries can differ in every respect; those that search the same source
     * read its memory once.
     */
    public static List<Hits> searchBatch(List<VectorQuery> queries) {
        return searchBatch(queries, TaskRunner.SERIAL);
    }

    /** As {@link #searchBatch(List)}, and may use the threads of {@code runner}. */
    public static List<Hits> searchBatch(List<VectorQuery> queries, TaskRunner runner) {
        return searchBatch(queries, MIN_LIST_DOCUMENT_COUNT, runner);
    }

    /** @param minListDocumentCount a partition with this many of the collection's live documents uses lists */
    static List<Hits> searchBatch(List<VectorQuery> queries, int minListDocumentCount, TaskRunner runner) {
        if (queries.size() > MAX_BATCH_SIZE) {
            throw new IllegalArgumentException(
                    "queries has " + queries.size() + " elements; the limit is " + MAX_BATCH_SIZE);
        }
        BatchSearch batch = new BatchSearch(minListDocumentCount, runner);
        for (VectorQuery query : queries) {
            batch.addQuery(query.partitions(), query.collectionId(), query.snapshotTs(), query.request());
        }
        return batch.searchHits();
    }
}
