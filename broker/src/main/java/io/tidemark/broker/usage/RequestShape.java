package io.tidemark.broker.usage;

import io.tidemark.broker.json.JsonBody;
import java.io.StringWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;

/**
 * A read's body without the values that can come from documents or users. Queries are often whole tickets, and no erasure
 * reaches a log. A value is kept only under a name that is listed here, so a new option is redacted by default.
 */
final class RequestShape {
    private static final Set<String> KEPT_NAMES = Set.of(
            "mode",
            "match",
            "limit",
            "rank_window",
            "exact",
            "timeout_ms",
            "min_ts",
            "snapshot_ts",
            "count",
            "phrases",
            "exclusions",
            "prefix",
            "typos",
            "explain",
            "highlight",
            "field",
            "exists",
            "order",
            "interval",
            "facets",
            "facet_limit",
            "fields",
            "search_fields",
            "collapse",
            "weight",
            "half_life");

    private static final int MAX_LENGTH = 4096;

    private RequestShape() {}

    /** Returns JSON, or null if {@code body} is malformed or the result would exceed {@link #MAX_LENGTH} characters. */
    static @Nullable String describeRequest(byte[] body) {
        StringWriter text = new StringWriter();
        try (JsonParser input = JsonBody.FACTORY.createParser(ObjectReadContext.empty(), body);
                JsonGenerator output = JsonBody.FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
            if (input.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            copyValue(input, output, false);
        } catch (JacksonException _) {
            return null;
        }
        return text.getBuffer().length() <= MAX_LENGTH ? text.toString() : null;
    }

    private static void copyValue(JsonParser input, JsonGenerator output, boolean isKept) {
        JsonToken token = input.currentToken();
        if (token == JsonToken.START_OBJECT) {
            output.writeStartObject();
            for (String name = input.nextName(); name != null; name = input.nextName()) {
                output.writeName(name);
                input.nextToken();
                copyValue(input, output, KEPT_NAMES.contains(name));
            }
            output.writeEndObject();
        } else if (token == JsonToken.START_ARRAY) {
            copyArray(input, output, isKept);
        } else if (isKept || token == JsonToken.VALUE_NULL) {
            output.copyCurrentEvent(input);
        } else {
            output.writeString(
                    token == JsonToken.VALUE_STRING ? "<" + input.getStringLength() + " characters>" : "<value>");
        }
    }

    private static void copyArray(JsonParser input, JsonGenerator output, boolean isKept) {
        output.writeStartArray();
        int redactedCount = 0;
        while (input.nextToken() != JsonToken.END_ARRAY) {
            if (isKept || input.currentToken().isStructStart()) {
                copyValue(input, output, isKept);
            } else {
                redactedCount++;
            }
        }
        if (redactedCount > 0) {
            output.writeString("<" + redactedCount + " values>");
        }
        output.writeEndArray();
    }
}
