package io.tidemark.broker.json;

import tools.jackson.core.JsonGenerator;

/** Writes array properties. */
public final class JsonArrays {
    private JsonArrays() {}

    public static void writeStrings(JsonGenerator json, String fieldName, Iterable<String> values) {
        json.writeArrayPropertyStart(fieldName);
        values.forEach(json::writeString);
        json.writeEndArray();
    }
}
