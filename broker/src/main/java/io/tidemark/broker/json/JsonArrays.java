package io.tidemark.broker.json;

import tools.jackson.core.JsonGenerator;

/** Writes array properties. */
final class JsonArrays {
    private JsonArrays() {}

    static void writeStrings(JsonGenerator json, String fieldName, Iterable<String> values) {
        json.writeArrayPropertyStart(fieldName);
        values.forEach(json::writeString);
        json.writeEndArray();
    }
}
