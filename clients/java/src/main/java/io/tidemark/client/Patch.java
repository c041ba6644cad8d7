package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sets the named attributes of an existing document. A null value removes the attribute. */
public record Patch(
        String id,
        @JsonInclude(content = JsonInclude.Include.ALWAYS) Map<String, @Nullable Object> attributes) {
    public Patch(String id, Map<String, @Nullable Object> attributes) {
        Map<String, @Nullable Object> normalized = new LinkedHashMap<>();
        attributes.forEach(
                (name, value) -> normalized.put(name, value == null ? null : Attributes.normalizeValue(value)));
        this.id = id;
        this.attributes = Collections.unmodifiableMap(normalized);
    }

    /** Returns this patch with {@code name} removed from the document, which {@code Map.of} cannot express. */
    public Patch withRemoval(String name) {
        Map<String, @Nullable Object> changed = new LinkedHashMap<>(attributes);
        changed.put(name, null);
        return new Patch(id, changed);
    }
}
