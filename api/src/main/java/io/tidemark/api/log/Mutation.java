package io.tidemark.api.log;

import io.tidemark.api.proto.Operation;

/** One committed operation. */
public record Mutation(long commitTs, long collectionId, Operation operation) {
    /** Returns the size of the id, text, vector and attributes. Every limit on the bytes of mutations uses this. */
    public int getSizeBytes() {
        return operation.getSerializedSize();
    }
}
