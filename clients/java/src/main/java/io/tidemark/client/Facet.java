package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Counts the values of an attribute or, with an {@code interval}, its numbers in intervals of that width. */
public record Facet(String field, @Nullable Number interval) {
    public Facet {
        interval = interval == null ? null : (Number) Attributes.normalizeValue(interval);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Facet parseFacet(JsonNode node) {
        return node.isString()
                ? new Facet(node.stringValue(), null)
                : new Facet(
                        node.required("field").stringValue(),
                        node.hasNonNull("interval") ? node.get("interval").numberValue() : null);
    }

    @JsonValue
    Object toJson() {
        return interval == null ? field : Map.of("field", field, "interval", interval);
    }
}
