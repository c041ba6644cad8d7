package io.tidemark.reader.rpc;

import io.tidemark.api.proto.ReaderResponse;

/** Collects the responses for one broker. It is thread-safe and never waits for the network. */
public interface ResponseSink {
    void addResponse(ReaderResponse response);

    /** Sends all buffered responses as one message, now or as soon as the transport accepts it. */
    void flushResponses();

    /** Returns true if so many response bytes are unsent that no further call may run. */
    boolean isCongested(long collectionId);
}
