package io.tidemark.verifier.reference;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types and the order of scalar attribute values. */
final class ReferenceValues {
    private ReferenceValues() {}

    /** Returns the elements of an array, a scalar alone, or nothing for null. */
    static Stream<Object> streamScalars(@Nullable Object value) {
        return value instanceof List<?> elements ? elements.stream().map(Object.class::cast) : Stream.ofNullable(value);
    }

    static Class<?> getType(Object scalar) {
        return scalar instanceof Number ? Number.class : scalar.getClass();
    }

    /** Both scalars must have one {@link #getType type}. */
    static int compareScalars(Object left, Object right) {
        return switch (left) {
            case Long integer when right instanceof Long other -> integer.compareTo(other);
            case Number number -> toExactDecimal(number).compareTo(toExactDecimal((Number) right));
            case Boolean flag -> flag.compareTo((Boolean) right);
            default -> DocumentVersion.ID_ORDER.compare((String) left, (String) right);
        };
    }

    /** Replaces a number by the Long that equals it, if there is one. */
    static Object normalizeScalar(Object scalar) {
        return scalar instanceof Number number && compareScalars(number, number.longValue()) == 0
                ? (Object) number.longValue()
                : scalar;
    }

    private static BigDecimal toExactDecimal(Number number) {
        return number instanceof Long integer ? BigDecimal.valueOf(integer) : new BigDecimal(number.doubleValue());
    }
}
