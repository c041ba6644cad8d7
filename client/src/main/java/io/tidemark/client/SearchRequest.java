package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/** A search. Null fields take the server's defaults. Start with {@link #of} and refine with the with-methods. */
public record SearchRequest(
        String query,
        SearchMode mode,
        @Nullable Filter filter,
        int limit,
        @Nullable Integer rankWindow,
        boolean exact,
        @Nullable Long minTs,
        @Nullable Long snapshotTs,
        @Nullable Integer timeoutMs,
        @Nullable Long cursorTtlMs,
        @Nullable String cursor) {
    public static final int DEFAULT_LIMIT = 10;

    /** Returns a hybrid search for the top ten hits. */
    public static SearchRequest of(String query) {
        return new SearchRequest(
                query, SearchMode.HYBRID, null, DEFAULT_LIMIT, null, false, null, null, null, null, null);
    }

    public SearchRequest withMode(SearchMode mode) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withFilter(@Nullable Filter filter) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withLimit(int limit) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withRankWindow(int rankWindow) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withExact(boolean exact) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withMinTs(long minTs) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withSnapshotTs(long snapshotTs) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withTimeoutMs(int timeoutMs) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withCursorTtlMs(long cursorTtlMs) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }

    public SearchRequest withCursor(@Nullable String cursor) {
        return new SearchRequest(
                query, mode, filter, limit, rankWindow, exact, minTs, snapshotTs, timeoutMs, cursorTtlMs, cursor);
    }
}
