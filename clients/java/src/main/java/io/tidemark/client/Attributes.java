package io.tidemark.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives attribute values one representation, so that equal attributes compare equal after a round trip. */
final class Attributes {
    private Attributes() {}

    /** Returns an immutable copy without null values, which mean "absent". */
    static Map<String, Object> normalizeAttributes(@Nullable Map<String, ? extends @Nullable Object> attributes) {
        if (attributes == null) {
            return Map.of();
        }
        Map<String, Object> normalized = new LinkedHashMap<>();
        attributes.forEach((name, value) -> {
            if (value != null) {
                normalized.put(name, normalizeValue(value));
            }
        });
        return Collections.unmodifiableMap(normalized);
    }

    /** Widens integers to Long. Unsupported types pass through: the server refuses them by name. */
    static Object normalizeValue(Object value) {
        return value instanceof Integer number ? Long.valueOf(number.longValue()) : value;
    }
}
