package io.tidemark.api;

import io.tidemark.api.proto.Value;

/** Compares integers and decimals by value. A <i>normalized</i> number is a decimal only if no 64-bit integer equals it. */
public final class Numbers {
    private static final double MAX_INTEGER_AS_DOUBLE = Math.nextDown(0x1p63);

    private Numbers() {}

    /** Returns true if a 64-bit integer equals {@code value}. */
    public static boolean isInteger(double value) {
        return value >= -0x1p63 && value < 0x1p63 && value == Math.rint(value);
    }

    public static boolean isNumber(Value value) {
        return value.hasIntegerValue() || value.hasDecimalValue();
    }

    public static Value wrapInteger(long value) {
        return Value.newBuilder().setIntegerValue(value).build();
    }

    public static Value normalizeDecimal(double value) {
        return isInteger(value)
                ? wrapInteger((long) value)
                : Value.newBuilder().setDecimalValue(value).build();
    }

    /** Returns a double that compares with every normalized decimal as {@code value} does. */
    static double approximateInteger(long value) {
        return Math.min((double) value, MAX_INTEGER_AS_DOUBLE);
    }
}
