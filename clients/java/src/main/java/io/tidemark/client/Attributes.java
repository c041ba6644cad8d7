package io.tidemark.client;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

    /**
     * Widens integers to Long and floats to Double, and copies a collection or an array to an immutable list. Unsupported types pass through: the
     * server refuses them by name.
     */
    static Object normalizeValue(Object value) {
        if (value instanceof Integer number) {
            return number.longValue();
        }
        if (value instanceof Float number) {
            return Double.valueOf(number.toString());
        }
        if (value instanceof long[] elements) {
            return Arrays.stream(elements).boxed().toList();
        }
        if (value instanceof int[] elements) {
            return Arrays.stream(elements).asLongStream().boxed().toList();
        }
        if (value instanceof Collection<?> elements) {
            return elements.stream().map(Attributes::normalizeValue).toList();
        }
        if (value instanceof Object[] elements) {
            return normalizeValue(Arrays.asList(elements));
        }
        if (value instanceof AtomicInteger || value instanceof AtomicLong) {
            return ((Number) value).longValue();
        }
        if (value instanceof AtomicBoolean flag) {
            return flag.get();
        }
        return value instanceof CharSequence text ? text.toString() : value;
    }
}
