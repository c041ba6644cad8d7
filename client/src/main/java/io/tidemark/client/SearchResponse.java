package io.tidemark.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of hits at one snapshot.
 *
 * @param nextCursor null on the last page
 * @param windowExhausted whether this is the last page although more documents match than the ranking covers
 */
public record SearchResponse(
        long snapshotTs, long manifestVersion, @Nullable String nextCursor, List<Hit> hits, boolean windowExhausted) {}
