package io.tidemark.broker.json;

import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Splits the body of {@code /v1/batch}. It leaves the requests' bodies unparsed, so a bad one fails only by itself. */
public final class BatchParser {
    public static final int MAX_REQUEST_COUNT = 256;

    @SuppressWarnings("ArrayRecordComponent") // The body is parsed once and never compared.
    public record Item(String path, byte[] body) {}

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
                items.add(new Item(JsonInput.parseBody(lines.get(i), BatchParser::readPath), lines.get(i + 1)));
            } catch (TidemarkException e) {
                throw JsonInput.createFailure("The first line of the batch's request " + i / 2 + ": " + e.getMessage());
            }
        }
        return items;
    }

    private static String readPath(JsonInput input) {
        String path = null;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            if (!name.equals("path")) {
                throw input.refuseField("path");
            }
            path = input.readString();
        }
        if (path == null) {
            throw JsonInput.createFailure("'path' is required");
        }
        return path;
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
