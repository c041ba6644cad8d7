package io.tidemark.query.stream;

import io.tidemark.api.proto.ReaderResponse;

/** Receives the results of one batch, each query's at most once. Thread-safe. */
public interface BatchSink {
    /** Buffers the result until the next flush. */
    void addResult(int queryIndex, ReaderResponse result);

    /** Passes the buffered results on without waiting for the network. */
    void flushResults();
}
