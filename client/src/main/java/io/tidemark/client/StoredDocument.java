package io.tidemark.client;

import java.util.Map;

/** The version of a document that the write at {@code commitTs} created. */
public record StoredDocument(String id, long commitTs, String text, Map<String, Object> attributes) {
    public StoredDocument {
        attributes = Attributes.normalizeAttributes(attributes);
    }
}
