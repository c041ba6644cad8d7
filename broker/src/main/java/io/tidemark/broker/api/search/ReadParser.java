package io.tidemark.broker.api.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.json.TimeoutScanner;
import io.tidemark.broker.search.FieldSelection;
import io.tidemark.broker.search.GetRequest;
import io.tidemark.broker.search.ScanRequest;
import io.tidemark.broker.search.SearchRequest;
import java.util.List;

/** Parses the bodies of {@code search}, {@code get} and {@code scan}. A null in an optional field means its default. */
public final class ReadParser {
    static final int DEFAULT_TIMEOUT_MS = 1_000;
    private static final int DEFAULT_SCAN_TIMEOUT_MS = 10_000;
    private static final int DEFAULT_SCAN_LIMIT = 1_000;

    private ReadParser() {}

    public static SearchRequest parseSearch(byte[] body) {
        return JsonInput.parseBody(body, input -> new SearchParser(input).readSearch());
    }

    public static GetRequest parseGet(byte[] body) {
        return JsonInput.parseBody(body, ReadParser::readGet);
    }

    /** Returns a timeout that is no shorter than that of the parsed search or get. */
    public static int scanTimeoutMs(byte[] body) {
        return TimeoutScanner.findTimeoutMs(body, DEFAULT_TIMEOUT_MS);
    }

    public static ScanRequest parseScan(byte[] body) {
        return JsonInput.parseOptionalBody(body, ReadParser::readScan);
    }

    private static GetRequest readGet(JsonInput input) {
        SnapshotFields snapshot = new SnapshotFields(input, DEFAULT_TIMEOUT_MS);
        List<ByteString> ids = null;
        FieldSelection fields = FieldSelection.ALL;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "ids" ->
                    ids = input
                            .readDistinctElements(
                                    Limits.MAX_OPERATION_COUNT,
                                    element -> element.readId().toStringUtf8())
                            .stream()
                            .map(ByteString::copyFromUtf8)
                            .toList();
                case "fields" -> fields = input.isNull() ? fields : SearchOptionParser.readFields(input);
                default -> snapshot.readField(name, "ids, fields");
            }
        }
        if (ids == null) {
            throw JsonInput.createFailure("'ids' is required; pass an array of document ids");
        }
        return new GetRequest(ids, fields, snapshot.createSnapshotRequest(), snapshot.getTimeoutMs());
    }

    private static ScanRequest readScan(JsonInput input) {
        SnapshotFields snapshot = new SnapshotFields(input, DEFAULT_SCAN_TIMEOUT_MS);
        int limit = DEFAULT_SCAN_LIMIT;
        String cursor = null;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "limit" -> limit = input.readOptionalInteger(1, Limits.MAX_OPERATION_COUNT, limit);
                case "cursor" -> cursor = input.isNull() ? null : input.readShortString();
                default -> snapshot.readField(name, "limit, cursor");
            }
        }
        return new ScanRequest(limit, cursor, snapshot.createSnapshotRequest(), snapshot.getTimeoutMs());
    }
}
