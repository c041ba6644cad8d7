package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.WriteRequest;

/** The system under test. Methods are called concurrently, and throw {@link TidemarkClientException} on a refusal. */
public interface SearchEngine {
    void createCollection(Workload.CollectionLine collection);

    /** Returns the commit timestamp. */
    long write(String collection, WriteRequest request);

    SearchResponse search(String collection, SearchRequest request);
}
