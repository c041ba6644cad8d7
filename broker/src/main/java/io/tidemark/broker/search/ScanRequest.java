package io.tidemark.broker.search;

import io.tidemark.broker.snapshot.SnapshotRequest;
import org.jspecify.annotations.Nullable;

/** A validated request for one page of all of a collection's documents. */
public record ScanRequest(int limit, @Nullable String cursor, SnapshotRequest snapshot, int timeoutMs) {}
