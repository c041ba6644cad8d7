package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A document as the write at {@code commitTs} left it. A field that the request's {@code fields} omits is empty or null.
 *
 * @param version the version recorded for the id, if any
 * @param texts by field name in a collection with {@code text_fields}, where {@code text} is empty
 */
public record StoredDocument(
        String id,
        long commitTs,
        String text,
        Map<String, Object> attributes,
        @Nullable Long version,
        @Nullable DenseVector vector,
        @Nullable Map<String, String> texts) {
    @JsonCreator
    public StoredDocument {
        text = Objects.requireNonNullElse(text, "");
        attributes = Attributes.normalizeAttributes(attributes);
        texts = texts == null ? null : Collections.unmodifiableMap(new LinkedHashMap<>(texts));
    }

    public StoredDocument(
            String id,
            long commitTs,
            String text,
            Map<String, Object> attributes,
            @Nullable Long version,
            @Nullable DenseVector vector) {
        this(id, commitTs, text, attributes, version, vector, null);
    }

    public StoredDocument(String id, long commitTs, String text, Map<String, Object> attributes) {
        this(id, commitTs, text, attributes, null, null);
    }

    public Document toDocument() {
        return new Document(id, text, attributes, version, vector, texts);
    }
}
