package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonGetter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A document to upsert. An attribute value is a String, a Long, a finite Double, a Boolean, or a List of strings or of integers.
 *
 * @param version if not null, the upsert applies only if this exceeds the version recorded for the id
 * @param vector only in a collection with {@code vector_dimensions}
 * @param texts by field name in a collection with {@code text_fields}, where {@code text} is empty; otherwise null
 */
public record Document(
        String id,
        String text,
        Map<String, Object> attributes,
        @Nullable Long version,
        @Nullable DenseVector vector,
        @Nullable Map<String, String> texts) {
    @JsonCreator
    public Document {
        attributes = Attributes.normalizeAttributes(attributes);
        if (texts != null) {
            if (text != null && !text.isEmpty()) {
                throw new IllegalArgumentException("Document '" + id + "' has both text and texts; pass only one");
            }
            text = "";
            texts = Collections.unmodifiableMap(new LinkedHashMap<>(texts));
        }
    }

    public Document(
            String id,
            String text,
            Map<String, Object> attributes,
            @Nullable Long version,
            @Nullable DenseVector vector) {
        this(id, text, attributes, version, vector, null);
    }

    public Document(String id, String text, Map<String, Object> attributes) {
        this(id, text, attributes, null, null);
    }

    public Document(String id, String text) {
        this(id, text, Map.of());
    }

    /** Returns a document for a collection with {@code text_fields}. */
    public static Document ofTexts(String id, Map<String, String> texts, Map<String, Object> attributes) {
        return new Document(id, "", attributes, null, null, texts);
    }

    @JsonGetter("text")
    @Nullable
    String getPlainText() {
        return texts == null ? text : null;
    }

    public Document withAttributes(Map<String, Object> attributes) {
        return new Document(id, text, attributes, version, vector, texts);
    }

    public Document withVersion(@Nullable Long version) {
        return new Document(id, text, attributes, version, vector, texts);
    }

    public Document withVector(@Nullable DenseVector vector) {
        return new Document(id, text, attributes, version, vector, texts);
    }
}
