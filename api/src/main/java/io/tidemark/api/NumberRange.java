package io.tidemark.api;

import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;

/** A range of {@link Numbers normalized numbers}, as inclusive bounds for the integers and for the decimals in it. */
public record NumberRange(long minimum, long maximum, double decimalMinimum, double decimalMaximum) {
    public static final NumberRange ALL =
            new NumberRange(Long.MIN_VALUE, Long.MAX_VALUE, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** Returns the part of this range above {@code bound}, a normalized number, or below it if {@code isLower} is false. */
    public NumberRange addBound(Value bound, boolean isLower, boolean isInclusive) {
        if (bound.hasDecimalValue()) {
            double decimal = bound.getDecimalValue();
            return isLower
                    ? raiseMinimum(
                            (long) Math.ceil(decimal), decimal >= 0x1p63, isInclusive ? decimal : Math.nextUp(decimal))
                    : lowerMaximum(
                            (long) Math.floor(decimal),
                            decimal < -0x1p63,
                            isInclusive ? decimal : Math.nextDown(decimal));
        }
        long integer = bound.getIntegerValue();
        double decimal = Numbers.approximateInteger(integer);
        int step = isInclusive ? 0 : 1;
        return isLower
                ? raiseMinimum(integer + step, !isInclusive && integer == Long.MAX_VALUE, decimal)
                : lowerMaximum(integer - step, !isInclusive && integer == Long.MIN_VALUE, decimal);
    }

    private NumberRange raiseMinimum(long integer, boolean excludesIntegers, double decimal) {
        return new NumberRange(
                excludesIntegers ? Long.MAX_VALUE : Math.max(minimum, integer),
                excludesIntegers ? Long.MIN_VALUE : maximum,
                Math.max(decimalMinimum, decimal),
                decimalMaximum);
    }

    private NumberRange lowerMaximum(long integer, boolean excludesIntegers, double decimal) {
        return new NumberRange(
                excludesIntegers ? Long.MAX_VALUE : minimum,
                excludesIntegers ? Long.MIN_VALUE : Math.min(maximum, integer),
                decimalMinimum,
                Math.min(decimalMaximum, decimal));
    }

    public Filter toFilter(String field) {
        return Filter.newBuilder()
                .setRange(Filter.Range.newBuilder()
                        .setField(field)
                        .setMinimum(minimum)
                        .setMaximum(maximum)
                        .setDecimalMinimum(decimalMinimum)
                        .setDecimalMaximum(decimalMaximum))
                .build();
    }
}
