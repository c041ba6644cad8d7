package io.tidemark.benchmarks.peer;

import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchMode;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A peer's servers. All collections share one index, and a document's key is its number. Requests throw {@link
 * TidemarkClientException} on a refusal. Timestamps count acknowledged batches.
 */
interface PeerDatabase extends AutoCloseable {
    /** The effort that asks for exact vector search. */
    int EXACT_EFFORT = 0;

    /** An upsert, or a delete if {@code document} is null. */
    record Change(int number, String collection, @Nullable Document document) {}

    /**
     * @param filter includes the condition on the collection
     * @param effort the HNSW candidate count, or {@link #EXACT_EFFORT}
     */
    record Query(String text, SearchMode mode, @Nullable Filter filter, int depth, int effort, long minTs) {}

    /** @param score in the vector lane, the cosine */
    record Match(int number, float score) {}

    /** @param visibleTs every batch up to this one was searchable when the query started */
    record Lanes(long visibleTs, int copyIndex, List<Match> keyword, List<Match> vector) {}

    /** Derives the schema from the documents to load. Called first, also when the image already exists. */
    void inspectDocuments(List<Document> documents);

    /** Starts one server, on all cores, that writes a new index to {@code imageDirectory}. */
    void startLoad(Path imageDirectory) throws IOException;

    /** Builds and optimizes the index, and stops the server. */
    void finishLoad() throws IOException;

    /** Starts two searchable copies of {@code imageDirectory}, which stays unchanged. */
    void startCopies(Path imageDirectory) throws IOException;

    /** Returns the batch's timestamp once every copy has made it durable. */
    long writeChanges(List<Change> changes);

    Lanes searchLanes(Query query);

    /** Returns the texts of the documents that still exist. */
    Map<Integer, String> fetchTexts(int copyIndex, List<Integer> numbers);

    /** Returns the segment and merge counts. */
    ClusterStatus getStatus();

    int getMaxEffort();

    @Override
    void close();
}
