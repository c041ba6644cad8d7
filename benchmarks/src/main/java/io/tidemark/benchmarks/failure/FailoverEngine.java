package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ApiError;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Repeats a request on the other broker if its broker is down, as a load balancer would. A broker's own refusal is never
 * repeated, and the latency covers both attempts.
 */
public record FailoverEngine(SearchEngine delegate) implements SearchEngine {
    @Override
    public void createCollection(Workload.CollectionLine collection) {
        delegate.createCollection(collection);
    }

    @Override
    public long write(String collection, WriteRequest request) {
        return sendRequest(() -> delegate.write(collection, request), Set.of(ApiError.CONNECTION_FAILED));
    }

    @Override
    public SearchResponse search(String collection, SearchRequest request) {
        return sendRequest(
                () -> delegate.search(collection, request), Set.of(ApiError.CONNECTION_FAILED, ApiError.NO_RESPONSE));
    }

    private static <T> T sendRequest(Supplier<T> request, Set<String> repeatedCodes) {
        try {
            return request.get();
        } catch (TidemarkClientException failure) {
            if (repeatedCodes.contains(failure.getCode())) {
                return request.get();
            }
            throw failure;
        }
    }
}
