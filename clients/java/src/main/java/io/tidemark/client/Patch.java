package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sets the named attributes of an existing document. A null value removes the attribute.
 *
 * @param vector if not null, replaces the document's vector
 * @param ifCommitTs if not null, the patch applies only if the live document still has this {@code commit_ts}
 */
public record Patch(
        String id,
        @JsonInclude(content = JsonInclude.Include.ALWAYS) Map<String, @Nullable Object> attributes,
        @Nullable DenseVector vector,
        @Nullable Long ifCommitTs) {
    @JsonCreator
    public Patch(
            String id,
            Map<String, @Nullable Object> attributes,
            @Nullable DenseVector vector,
            @Nullable Long ifCommitTs) {
        Map<String, @Nullable Object> normalized = new LinkedHashMap<>();
        if (attributes != null) {
            attributes.forEach(
                    (name, value) -> normalized.put(name, value == null ? null : Attributes.normalizeValue(value)));
        }
        this.id = id;
        this.attributes = Collections.unmodifiableMap(normalized);
        this.vector = vector;
        this.ifCommitTs = ifCommitTs;
    }

    public Patch(String id, Map<String, @Nullable Object> attributes) {
        this(id, attributes, null, null);
    }

    public static Patch ofVector(String id, DenseVector vector) {
        return new Patch(id, Map.of(), vector, null);
    }

    /** Returns this patch with {@code name} removed from the document, which {@code Map.of} cannot express. */
    public Patch withRemoval(String name) {
        Map<String, @Nullable Object> changed = new LinkedHashMap<>(attributes);
        changed.put(name, null);
        return new Patch(id, changed, vector, ifCommitTs);
    }

    public Patch withIfCommitTs(long ifCommitTs) {
        return new Patch(id, attributes, vector, ifCommitTs);
    }
}
