package io.tidemark.broker.json;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Filter;
import io.tidemark.broker.search.GetRequest;
import io.tidemark.broker.search.SearchMode;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.text.Analyzer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Parses the bodies of {@code search} and {@code get}. A null in an optional field means its default. */
public final class ReadParser {
    public static final long MAX_TIMESTAMP = (1L << 53) - 1;
    private static final int DEFAULT_TIMEOUT_MS = 1_000;
    private static final int DEFAULT_LIMIT = 10;
    private static final int DEFAULT_RANK_WINDOW = 100;
    private static final long MAX_CURSOR_TTL_MS = TimeUnit.DAYS.toMillis(365);

    private final JsonInput input;
    private long minTs;
    private OptionalLong snapshotTs = OptionalLong.empty();
    private int timeoutMs = DEFAULT_TIMEOUT_MS;
    private int tokenCount;

    private ReadParser(JsonInput input) {
        this.input = input;
    }

    public static SearchRequest parseSearch(byte[] body) {
        return JsonInput.parseBody(body, input -> new ReadParser(input).readSearch());
    }

    public static GetRequest parseGet(byte[] body) {
        return JsonInput.parseBody(body, input -> new ReadParser(input).readGet());
    }

    private SearchRequest readSearch() {
        ByteString query = null;
        SearchMode mode = SearchMode.HYBRID;
        Filter filter = null;
        int limit = DEFAULT_LIMIT;
        int rankWindow = 0;
        boolean exact = false;
        OptionalLong cursorTtlMs = OptionalLong.empty();
        String cursor = null;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "query" -> query = input.readUtf8(Limits.MAX_TEXT_BYTES);
                case "mode" -> mode = readMode();
                case "filter" -> filter = input.isNull() ? null : FilterParser.parseFilter(input);
                case "limit" -> limit = input.readOptionalInteger(1, Limits.MAX_HIT_COUNT, DEFAULT_LIMIT);
                case "rank_window" -> rankWindow = input.readOptionalInteger(1, Limits.MAX_HIT_COUNT, 0);
                case "exact" -> exact = !input.isNull() && input.readBoolean();
                case "cursor_ttl_ms" -> cursorTtlMs = input.readOptionalLong(1, MAX_CURSOR_TTL_MS);
                case "cursor" -> cursor = input.isNull() ? null : input.readString();
                default ->
                    readSnapshotField(name, "query, mode, filter, limit, rank_window, exact, cursor, cursor_ttl_ms");
            }
        }
        if (query == null) {
            throw JsonInput.createFailure("'query' is required; pass the text to search for");
        }
        return new SearchRequest(
                query,
                listTerms(query),
                mode,
                filter,
                limit,
                rankWindow == 0 ? Math.max(DEFAULT_RANK_WINDOW, limit) : rankWindow,
                exact,
                createSnapshotRequest(),
                timeoutMs,
                cursorTtlMs,
                cursor);
    }

    private GetRequest readGet() {
        List<ByteString> ids = null;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            if (name.equals("ids")) {
                ids = readIds();
            } else {
                readSnapshotField(name, "ids");
            }
        }
        if (ids == null) {
            throw JsonInput.createFailure("'ids' is required; pass an array of document ids");
        }
        return new GetRequest(ids, createSnapshotRequest(), timeoutMs);
    }

    private List<ByteString> readIds() {
        input.requireArray();
        Set<ByteString> ids = new LinkedHashSet<>();
        while (input.advanceElement()) {
            ids.add(input.readId());
            if (ids.size() > Limits.MAX_OPERATION_COUNT) {
                throw JsonInput.createFailure(
                        "'ids' has more than the limit of " + Limits.MAX_OPERATION_COUNT + " ids; split the request");
            }
        }
        return List.copyOf(ids);
    }

    private SearchMode readMode() {
        return switch (input.isNull() ? "hybrid" : input.readString()) {
            case "hybrid" -> SearchMode.HYBRID;
            case "keyword" -> SearchMode.KEYWORD;
            case "vector" -> SearchMode.VECTOR;
            default -> throw input.refuseType("hybrid, keyword or vector");
        };
    }

    private void readSnapshotField(String name, String otherNames) {
        switch (name) {
            case "min_ts" -> minTs = input.readOptionalLong(0, MAX_TIMESTAMP).orElse(0);
            case "snapshot_ts" -> snapshotTs = input.readOptionalLong(0, MAX_TIMESTAMP);
            case "timeout_ms" -> timeoutMs = input.readOptionalInteger(1, Limits.MAX_TIMEOUT_MS, DEFAULT_TIMEOUT_MS);
            default -> throw input.refuseField(otherNames + ", min_ts, snapshot_ts or timeout_ms");
        }
    }

    private SnapshotRequest createSnapshotRequest() {
        if (snapshotTs.orElse(minTs) < minTs) {
            throw JsonInput.createFailure("'snapshot_ts' is below 'min_ts'; pass only one of them");
        }
        return new SnapshotRequest(minTs, snapshotTs);
    }

    private List<ByteString> listTerms(ByteString query) {
        Set<ByteString> terms = new LinkedHashSet<>();
        Analyzer.tokenizeText(query, (buffer, offset, length) -> {
            if (++tokenCount <= Limits.MAX_QUERY_TOKEN_COUNT) {
                terms.add(ByteString.copyFrom(buffer, offset, length));
            }
        });
        if (tokenCount > Limits.MAX_QUERY_TOKEN_COUNT) {
            throw JsonInput.createFailure("'query' has " + tokenCount + " tokens, but the limit is "
                    + Limits.MAX_QUERY_TOKEN_COUNT + "; shorten it");
        }
        return List.copyOf(terms);
    }
}
