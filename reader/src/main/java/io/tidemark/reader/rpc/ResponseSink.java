package io.tidemark.reader.rpc;

import io.tidemark.api.proto.ReaderResponse;

/** Receives the response to one call. It is thread-safe and never waits for the network. */
public interface ResponseSink {
    void addResponse(ReaderResponse response);

    /** Sends the broker's buffered responses as one message, now or as soon as the transport accepts it. */
    default void flushResponses() {}

    /** Returns true if so many response bytes are unsent that the call may not run. */
    default boolean isCongested() {
        return false;
    }

    default boolean isCancelled() {
        return false;
    }
}
