package io.tidemark.broker.json;

import io.tidemark.api.TidemarkException;
import io.tidemark.broker.json.BatchLines.Line;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Splits the body of {@code /v1/batch}. It leaves the requests' bodies unparsed, so a bad one fails only by itself. */
public final class BatchParser {
    public static final int MAX_REQUEST_COUNT = 256;
    public static final int UNLIMITED_RESPONSE_BYTES = Integer.MAX_VALUE;
    /** Exceeds the successful response of a write, which must never be replaced by a refusal. */
    private static final int MIN_RESPONSE_LIMIT_BYTES = 1 << 10;

    private static final int MAX_RESPONSE_LIMIT_BYTES = 128 << 10;

    public record Item(String path, int maxResponseBytes, Line body) {}

    private BatchParser() {}

    /** {@code lineReader} is called only for the first line of each request. */
    public static List<Item> parseBatch(List<Line> lines, Function<Line, byte[]> lineReader) {
        if (lines.isEmpty() || lines.size() % 2 != 0) {
            throw JsonInput.createFailure(
                    "A batch needs two lines for each request, {\"path\": ...} and its body, but has " + lines.size()
                            + " lines");
        }
        List<Item> items = new ArrayList<>(lines.size() / 2);
        for (int i = 0; i < lines.size(); i += 2) {
            byte[] firstLine = lineReader.apply(lines.get(i));
            Line requestBody = lines.get(i + 1);
            try {
                items.add(JsonInput.parseBody(firstLine, input -> readItem(input, requestBody)));
            } catch (TidemarkException e) {
                throw JsonInput.createFailure("The first line of the batch's request " + i / 2 + ": " + e.getMessage());
            }
        }
        return items;
    }

    /** Returns the {@code path} of the first line of {@code prefix}, the start of a batch. */
    public static String parseFirstPath(byte[] prefix) {
        Line line = splitLines(prefix).stream().findFirst().orElse(new Line(0, prefix.length));
        return JsonInput.parseBody(copyLine(prefix, line), input -> readItem(input, line))
                .path();
    }

    private static Item readItem(JsonInput input, Line body) {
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

    public static List<Line> splitLines(byte[] body) {
        BatchLines lines = new BatchLines();
        lines.addBytes(body, body.length);
        return lines.finishLines();
    }

    public static byte[] copyLine(byte[] body, Line line) {
        return Arrays.copyOfRange(body, line.offset(), line.offset() + line.length());
    }
}
