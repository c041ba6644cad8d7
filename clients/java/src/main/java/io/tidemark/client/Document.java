package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A document to upsert. An attribute value is a String, a Long, a Boolean or a List of strings.
 *
 * @param version if not null, the upsert applies only if this exceeds the version recorded for the id
 * @param vector only in a collection with {@code vector_dimensions}
 */
public record Document(
        String id,
        String text,
        Map<String, Object> attributes,
        @Nullable Long version,
        @Nullable DenseVector vector) {
    @JsonCreator
    public Document {
        attributes = Attributes.normalizeAttributes(attributes);
    }

    public Document(String id, String text, Map<String, Object> attributes) {
        this(id, text, attributes, null, null);
    }

    public Document(String id, String text) {
        this(id, text, Map.of());
    }

    public Document withVersion(@Nullable Long version) {
        return new Document(id, text, attributes, version, vector);
    }

    public Document withVector(@Nullable DenseVector vector) {
        return new Document(id, text, attributes, version, vector);
    }
}
