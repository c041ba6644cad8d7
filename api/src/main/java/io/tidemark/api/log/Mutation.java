package io.tidemark.api.log;

import io.tidemark.api.proto.Operation;

/** One committed operation. */
public record Mutation(long commitTs, long collectionId, Operation operation) {}
