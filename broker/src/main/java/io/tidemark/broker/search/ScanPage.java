package io.tidemark.broker.search;

import io.tidemark.api.proto.StoredDocument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scan response. {@code entries} are live documents, and deleted ids that have a version. */
public record ScanPage(
        long snapshotTs,
        List<StoredDocument> entries,
        @Nullable String nextCursor) {}
