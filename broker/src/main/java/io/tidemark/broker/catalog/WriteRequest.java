package io.tidemark.broker.catalog;

import io.tidemark.api.proto.Operation;
import java.util.List;

/** A validated write. Its operations have distinct ids, and no partition yet. */
public record WriteRequest(List<Operation.Builder> operations, int timeoutMs) {}
