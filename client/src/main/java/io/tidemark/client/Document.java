package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Map;

/** A document to upsert. An attribute value is a String, a Long, a Boolean or a List of strings. */
public record Document(String id, String text, Map<String, Object> attributes) {
    @JsonCreator
    public Document {
        attributes = Attributes.normalizeAttributes(attributes);
    }

    public Document(String id, String text) {
        this(id, text, Map.of());
    }
}
