package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.broker.snapshot.SnapshotRequest;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A validated search with its defaults applied. {@code terms} are the distinct tokens of {@code query}. */
public record SearchRequest(
        ByteString query,
        List<ByteString> terms,
        SearchMode mode,
        @Nullable Filter filter,
        int limit,
        int rankWindow,
        boolean exact,
        SnapshotRequest snapshot,
        int timeoutMs,
        OptionalLong cursorTtlMs,
        @Nullable String cursor) {}
