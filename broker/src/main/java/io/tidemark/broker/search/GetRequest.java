package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.broker.snapshot.SnapshotRequest;
import java.util.List;

/** A validated read of documents by their distinct ids. */
public record GetRequest(List<ByteString> ids, FieldSelection fields, SnapshotRequest snapshot, int timeoutMs) {}
