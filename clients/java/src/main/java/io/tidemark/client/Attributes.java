package io.tidemark.client;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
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
     * Widens integers to Long and floats to Double, and copies a collection or an array to an immutable list.
     *
     * @throws IllegalArgumentException for a value that JSON lacks, because Jackson would write NaN, a date or bytes as a string
     */
    static Object normalizeValue(Object value) {
        if (value instanceof String || value instanceof Long || value instanceof Boolean) {
            return value;
        }
        if (value instanceof Double number) {
            if (!Double.isFinite(number)) {
                throw new IllegalArgumentException("a number must be within the range of float64, but is " + number);
            }
            return number;
        }
        if (value instanceof Float number) {
            return normalizeValue(Double.valueOf(number.toString()));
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
        if (value instanceof Integer
                || value instanceof Short
                || value instanceof Byte
                || value instanceof AtomicInteger
                || value instanceof AtomicLong) {
            return ((Number) value).longValue();
        }
        if (value instanceof AtomicBoolean flag) {
            return flag.get();
        }
        if (value instanceof CharSequence || value instanceof Character || value instanceof UUID) {
            return value.toString();
        }
        if (value instanceof BigDecimal || value instanceof BigInteger || value instanceof Enum) {
            return value;
        }
        throw new IllegalArgumentException(
                "a value must be a string, a number, a boolean or a list of strings or of integers, but is "
                        + (value == null ? "null" : "a " + value.getClass().getTypeName()));
    }
}
