package io.tidemark.broker.search;

import io.tidemark.api.proto.StoredDocument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search response. {@code documents} is parallel to {@code hits}. */
public record SearchPage(
        long snapshotTs,
        long manifestVersion,
        List<RankedHit> hits,
        List<StoredDocument> documents,
        @Nullable String nextCursor,
        boolean isWindowExhausted) {}
