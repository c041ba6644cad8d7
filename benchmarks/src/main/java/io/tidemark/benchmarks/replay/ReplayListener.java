package io.tidemark.benchmarks.replay;

import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.util.List;

/** Receives the outcome of every request, concurrently, on the request's own thread. */
public interface ReplayListener {
    default void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {}

    default void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {}

    /** {@code writeNumber} counts the writes that a {@link Replayer} has read from its source, from 0. */
    default void onNumberedWriteCommitted(int writeNumber, long commitTs) {}

    /** Called only for a write that was sent. */
    default void onNumberedWriteFailed(int writeNumber, WriteRequest request, TidemarkClientException failure) {}

    /** Called once a page. */
    default void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {}

    default void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {}

    /** Called after a query's last page with the pages that were answered, if any. It may send further requests. */
    default void onQueryFinished(
            String collection, QueryLabels labels, SearchRequest request, List<SearchResponse> pages) {}
}
