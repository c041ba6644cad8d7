package io.tidemark.cli.importer;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * A column that becomes an attribute.
 *
 * @param type null keeps the input's type, which for CSV is a string
 */
public record AttributeColumn(String name, @Nullable Type type) {
    // "1.000" in a cell may mean one or one thousand.
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[0-9]+\\.[0-9]{3}");
    // "[1,000]", "1,250, 12,500" and "1,234,567" may have thousands separators.
    private static final Pattern THOUSANDS_COMMA = Pattern.compile("[0-9],0[0-9]{2}\\b|^(?=.*,\\s).*[0-9],[0-9]{3}\\b"
            + "|^\\s*[+-]?[0-9]{1,3}(?:,[0-9]{3})++(?:\\.[0-9]*)?\\s*$");
    private static final String INTEGERS_DESCRIPTION =
            "a list of 64-bit integers without thousands separators, such as 1, 2 or [1, 2] or {1,2}";
    private static final Splitter COMMA_SPLITTER =
            Splitter.on(',').trimResults().omitEmptyStrings();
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
        if (value instanceof RepeatedCells && type == Type.SPLIT) {
            return value.valueStream()
                    .flatMap(cell -> COMMA_SPLITTER.splitToStream(cell.stringValue()))
                    .toList();
        }
        if (value.isArray()
                && value.valueStream().allMatch(JsonNode::isString)
                && (type == null || type == Type.LIST || type == Type.SPLIT)) {
            return value.valueStream().map(JsonNode::stringValue).toList();
        }
        if (value.isArray()
                && (type == Type.INTEGERS
                        || (type == null && value.valueStream().allMatch(JsonNode::isIntegralNumber)))) {
            return parseIntegers(value, value.valueStream());
        }
        if (value.isContainer()) {
            throw createFailure(
                    value,
                    "a string, a number, a boolean or an array of strings or of integers, as its type allows; pass --ignore-column to leave it out");
        }
        Type inputType = value.isIntegralNumber()
                ? Type.INTEGER
                : value.isNumber() ? Type.DECIMAL : value.isBoolean() ? Type.BOOLEAN : Type.STRING;
        return switch (type == null ? inputType : type) {
            case STRING -> value.asString();
            case INTEGER ->
                parseInteger(value)
                        .orElseThrow(() -> createFailure(
                                value,
                                "a 64-bit integer without separators; pass --attribute " + name
                                        + ":string to keep it as text"));
            case DECIMAL -> parseDecimal(value);
            case INTEGERS ->
                parseIntegers(
                        value,
                        ListCells.parseCell(value.asString())
                                .filter(_ -> !THOUSANDS_COMMA
                                        .matcher(value.asString())
                                        .find())
                                .orElseThrow(() -> createFailure(value, INTEGERS_DESCRIPTION))
                                .stream()
                                .map(StringNode::valueOf));
            case TIMESTAMP ->
                Timestamps.parseEpochMs(value.asString().strip())
                        .orElseThrow(() -> createFailure(value, Timestamps.DESCRIPTION));
            case BOOLEAN -> parseBoolean("attribute '" + name + "'", value);
            case SPLIT -> COMMA_SPLITTER.splitToList(value.asString());
            case LIST ->
                ListCells.parseCell(value.asString())
                        .orElseThrow(() -> createFailure(
                                value,
                                ListCells.DESCRIPTION + "; pass --attribute " + name
                                        + ":split to split it at commas only"));
        };
    }

    private double parseDecimal(JsonNode value) {
        String expected = "a number such as 1234.5, within the range of float64; pass --attribute " + name
                + ":string to keep it as text";
        try {
            String text = value.asString().strip();
            // BigDecimal has no negative zero.
            double decimal = Math.copySign(new BigDecimal(text).doubleValue(), text.startsWith("-") ? -1 : 1);
            if (Double.isInfinite(decimal)) {
                throw createFailure(value, expected);
            }
            return decimal;
        } catch (NumberFormatException exception) {
            throw createFailure(value, expected);
        }
    }

    private List<Long> parseIntegers(JsonNode value, Stream<JsonNode> elements) {
        return elements.map(
                        element -> parseInteger(element).orElseThrow(() -> createFailure(value, INTEGERS_DESCRIPTION)))
                .toList();
    }

    private static OptionalLong parseInteger(JsonNode value) {
        if (value.isInt() || value.isLong()) {
            return OptionalLong.of(value.longValue());
        }
        String text = value.isValueNode() ? value.asString("").strip() : "";
        if (value.isString() && AMBIGUOUS_NUMBER.matcher(text).matches()) {
            return OptionalLong.empty();
        }
        try {
            // Spreadsheets and data frames write whole numbers as 2.0 or 2E+00.
            return OptionalLong.of(new BigDecimal(text).longValueExact());
        } catch (ArithmeticException | NumberFormatException exception) {
            return OptionalLong.empty();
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
