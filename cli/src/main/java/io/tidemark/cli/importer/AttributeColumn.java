package io.tidemark.cli.importer;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A column that becomes an attribute.
 *
 * @param type null keeps the input's type, which for CSV is a string
 */
public record AttributeColumn(String name, @Nullable Type type) {
    // "1.000" in a cell may mean one or one thousand.
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[0-9]+\\.[0-9]{3}");
    private static final String INTEGERS_DESCRIPTION = "a list of 64-bit integers, such as 1, 2 or [1, 2] or {1,2}";
    private static final Pattern TRUE = Pattern.compile("(?i)true|t|yes|y|1");
    private static final Pattern FALSE = Pattern.compile("(?i)false|f|no|n|0");

    public enum Type {
        STRING,
        INTEGER,
        DECIMAL,
        /** A list of integers. */
        INTEGERS,
        BOOLEAN,
        LIST,
        /** A list whose elements commas separate. Quotes and brackets are text. */
        SPLIT,
        TIMESTAMP
    }

    /** Parses {@code NAME} or {@code NAME:TYPE}. */
    public static AttributeColumn parseOption(String option) {
        int separator = option.lastIndexOf(':');
        if (separator < 0) {
            return new AttributeColumn(option, null);
        }
        String typeName = option.substring(separator + 1);
        Type type = Arrays.stream(Type.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(typeName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the type in --attribute " + option
                        + " must be string, integer, decimal, integers, boolean, list, split or timestamp"));
        return new AttributeColumn(option.substring(0, separator), type);
    }

    /** Throws {@link IllegalArgumentException} if {@code value} is not a valid attribute of this column's type. */
    Object convertValue(JsonNode value) {
        if (value.isArray()
                && value.valueStream().allMatch(JsonNode::isString)
                && (type == null || type == Type.LIST || type == Type.SPLIT)) {
            return value.valueStream().map(JsonNode::stringValue).toList();
        }
        if (value.isArray()
                && (type == Type.INTEGERS
                        || (type == null && value.valueStream().allMatch(JsonNode::isIntegralNumber)))) {
            return parseIntegers(
                    value, value.valueStream().map(element -> element.isValueNode() ? element.asString("") : ""));
        }
        if (value.isContainer()) {
            throw createFailure(
                    value,
                    "a string, a number, a boolean or an array of strings or of integers, as its type allows; pass --ignore-column to leave it out");
        }
        Type inputType = value.isNumber() ? findNumberType(value) : value.isBoolean() ? Type.BOOLEAN : Type.STRING;
        return switch (type == null ? inputType : type) {
            case STRING -> value.asString();
            case INTEGER -> parseInteger(value);
            case DECIMAL -> parseDecimal(value);
            case INTEGERS ->
                parseIntegers(
                        value,
                        ListCells.parseCell(value.asString())
                                .orElseThrow(() -> createFailure(value, INTEGERS_DESCRIPTION))
                                .stream());
            case TIMESTAMP ->
                Timestamps.parseEpochMs(value.asString().strip())
                        .orElseThrow(() -> createFailure(value, Timestamps.DESCRIPTION));
            case BOOLEAN -> parseBoolean("attribute '" + name + "'", value);
            case SPLIT -> Splitter.on(',').trimResults().omitEmptyStrings().splitToList(value.asString());
            case LIST ->
                ListCells.parseCell(value.asString())
                        .orElseThrow(() -> createFailure(
                                value,
                                ListCells.DESCRIPTION + "; pass --attribute " + name
                                        + ":split to split it at commas only"));
        };
    }

    /** A whole number such as 2.0 is an integer, which keeps all its digits. */
    private static Type findNumberType(JsonNode number) {
        return number.isIntegralNumber()
                        || (number.canConvertToLong()
                                && number.decimalValue().stripTrailingZeros().scale() <= 0)
                ? Type.INTEGER
                : Type.DECIMAL;
    }

    private double parseDecimal(JsonNode value) {
        String expected = "a number such as 1234.5, within the range of float64; pass --attribute " + name
                + ":string to keep it as text";
        try {
            double decimal = new BigDecimal(value.asString().strip()).doubleValue();
            if (Double.isInfinite(decimal)) {
                throw createFailure(value, expected);
            }
            return decimal;
        } catch (NumberFormatException exception) {
            throw createFailure(value, expected);
        }
    }

    private List<Long> parseIntegers(JsonNode value, Stream<String> elements) {
        try {
            return elements.map(element -> new BigDecimal(element.strip()).longValueExact())
                    .toList();
        } catch (ArithmeticException | NumberFormatException exception) {
            throw createFailure(value, INTEGERS_DESCRIPTION);
        }
    }

    private long parseInteger(JsonNode value) {
        if (value.isInt() || value.isLong()) {
            return value.longValue();
        }
        String text = value.asString().strip();
        String expected =
                "a 64-bit integer without separators; pass --attribute " + name + ":string to keep it as text";
        if (value.isString() && AMBIGUOUS_NUMBER.matcher(text).matches()) {
            throw createFailure(value, expected);
        }
        try {
            // Spreadsheets and data frames write whole numbers as 2.0 or 2E+00.
            return new BigDecimal(text).longValueExact();
        } catch (ArithmeticException | NumberFormatException exception) {
            throw createFailure(value, expected);
        }
    }

    static boolean isTrue(JsonNode value) {
        return TRUE.matcher(value.asString("").strip()).matches();
    }

    static boolean parseBoolean(String subject, JsonNode value) {
        boolean isTrue = isTrue(value);
        if (!isTrue && !FALSE.matcher(value.asString("").strip()).matches()) {
            throw createFailure(subject, value, "true, false, yes, no, 1 or 0");
        }
        return isTrue;
    }

    private IllegalArgumentException createFailure(JsonNode value, String expected) {
        return createFailure("attribute '" + name + "'", value, expected);
    }

    static IllegalArgumentException createFailure(String subject, JsonNode value, String expected) {
        String text = value.toString();
        return new IllegalArgumentException(subject + " is "
                + (text.length() > 60 ? text.substring(0, 60) + "..." : text) + ", but must be " + expected);
    }
}
