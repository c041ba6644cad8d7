package io.tidemark.broker.json;

import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Splits the body of {@code /v1/batch}. It leaves the requests' bodies unparsed, so a bad one fails only by itself. */
public final class BatchParser {
    public static final int MAX_REQUEST_COUNT = 256;
    public static final int UNLIMITED_RESPONSE_BYTES = Integer.MAX_VALUE;
    /** Exceeds the successful response of a write, which must never be replaced by a refusal. */
    private static final int MIN_RESPONSE_LIMIT_BYTES = 1 << 10;

    private static final int MAX_RESPONSE_LIMIT_BYTES = 128 << 10;

    @SuppressWarnings("ArrayRecordComponent") // The body is parsed once and never compared.
    public record Item(String path, int maxResponseBytes, byte[] body) {}

    private BatchParser() {}

    public static List<Item> parseBatch(byte[] body) {
        List<byte[]> lines = splitLines(body);
        if (lines.isEmpty() || lines.size() % 2 != 0) {
            throw JsonInput.createFailure(
                    "A batch needs two lines for each request, {\"path\": ...} and its body, but has " + lines.size()
                            + " lines");
        }
        List<Item> items = new ArrayList<>(lines.size() / 2);
        for (int i = 0; i < lines.size(); i += 2) {
            try {
                byte[] requestBody = lines.get(i + 1);
                items.add(JsonInput.parseBody(lines.get(i), input -> readItem(input, requestBody)));
            } catch (TidemarkException e) {
                throw JsonInput.createFailure("The first line of the batch's request " + i / 2 + ": " + e.getMessage());
            }
        }
        return items;
    }

    /** Returns the {@code path} of the first line of {@code prefix}, the start of a batch. */
    public static String parseFirstPath(byte[] prefix) {
        byte[] line = splitLines(prefix).stream().findFirst().orElse(prefix);
        return JsonInput.parseBody(line, input -> readItem(input, line)).path();
    }

    private static Item readItem(JsonInput input, byte[] body) {
        String path = null;
        int maxResponseBytes = UNLIMITED_RESPONSE_BYTES;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "path" -> path = input.readString();
                case "max_response_bytes" ->
                    maxResponseBytes = input.readOptionalInteger(
                            MIN_RESPONSE_LIMIT_BYTES, MAX_RESPONSE_LIMIT_BYTES, UNLIMITED_RESPONSE_BYTES);
                default -> throw input.refuseField("path or max_response_bytes");
            }
        }
        if (path == null) {
            throw JsonInput.createFailure("'path' is required");
        }
        return new Item(path, maxResponseBytes, body);
    }

    /** Skips empty lines. */
    private static List<byte[]> splitLines(byte[] body) {
        List<byte[]> lines = new ArrayList<>();
        for (int start = 0, end; start < body.length; start = end + 1) {
            end = start;
            while (end < body.length && body[end] != '\n') {
                end++;
            }
            if (end == start || (end == start + 1 && body[start] == '\r')) {
                continue;
            }
            if (lines.size() == 2 * MAX_REQUEST_COUNT) {
                throw JsonInput.createFailure("A batch has at most " + MAX_REQUEST_COUNT + " requests; split it");
            }
            lines.add(Arrays.copyOfRange(body, start, end));
        }
        return lines;
    }
}
