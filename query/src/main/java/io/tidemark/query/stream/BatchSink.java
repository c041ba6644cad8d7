package io.tidemark.query.stream;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ReaderResponse;

/** Receives the results of one batch, each query's at most once. Thread-safe. */
public interface BatchSink {
    /** Buffers the result until the next flush. */
    void addResult(int queryIndex, ReaderResponse result);

    /** Tells the caller which partitions have not answered yet, so that it can name one at its deadline. */
    void reportMissingPartitions(ByteString partitions);

    /** Runs {@code task}, which must not block, once the results so far take no memory here. A flush must follow. */
    default void runAfterDelivery(Runnable task) {
        task.run();
    }

    /** Passes the buffered results on without waiting for the network. */
    void flushResults();
}
