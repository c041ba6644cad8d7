package io.tidemark.api;

import io.tidemark.api.proto.Value;
import java.math.BigDecimal;

/** The values of a facet with intervals. They are exact, because the bounds of two intervals can round to one float64. */
public final class IntervalBounds {
    /** Only one interval of a facet can start below it. */
    private static final BigDecimal MIN_BOUND = BigDecimal.valueOf(-Double.MAX_VALUE);

    private IntervalBounds() {}

    /** Returns a 64-bit integer, or else a string with a JSON number that has a fraction or an exponent. Equal bounds give equal values. */
    public static Value encodeBound(BigDecimal bound) {
        long integer = bound.longValue();
        if (bound.compareTo(BigDecimal.valueOf(integer)) == 0) {
            return Numbers.wrapInteger(integer);
        }
        BigDecimal decimal = bound.max(MIN_BOUND).stripTrailingZeros();
        return Value.newBuilder()
                .setStringValue((decimal.scale() == 0 ? decimal.setScale(1) : decimal).toString())
                .build();
    }

    public static BigDecimal decodeBound(Value value) {
        return value.hasStringValue()
                ? new BigDecimal(value.getStringValue())
                : BigDecimal.valueOf(value.getIntegerValue());
    }
}
