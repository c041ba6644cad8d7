package io.tidemark.api;

import io.tidemark.api.proto.Value;
import java.util.StringJoiner;

/** A set of attribute types as the bits of an int. An array has the type of its elements. */
public final class AttributeTypes {
    public static final int NONE = 0;
    public static final int STRING = 1;
    public static final int NUMBER = 2;
    public static final int BOOLEAN = 4;
    public static final int ALL = STRING | NUMBER | BOOLEAN;

    /** Is no type. A field that has only empty arrays takes string and number operands. */
    public static final int EMPTY_ARRAY = 8;

    private AttributeTypes() {}

    public static int getType(Value.KindCase kind) {
        return switch (kind) {
            case STRING_VALUE, STRING_LIST -> STRING;
            case INTEGER_VALUE, DECIMAL_VALUE, INTEGER_LIST -> NUMBER;
            case BOOLEAN_VALUE -> BOOLEAN;
            case KIND_NOT_SET -> NONE;
        };
    }

    /** Returns a text such as "string or boolean". */
    public static String formatTypes(int types) {
        StringJoiner names = new StringJoiner(" or ");
        if ((types & STRING) != 0) {
            names.add("string");
        }
        if ((types & NUMBER) != 0) {
            names.add("integer or decimal");
        }
        if ((types & BOOLEAN) != 0) {
            names.add("boolean");
        }
        return names.toString();
    }
}
