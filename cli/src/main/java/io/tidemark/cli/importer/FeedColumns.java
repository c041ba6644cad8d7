package io.tidemark.cli.importer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidemark.client.DenseVector;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** The optional columns that hold a row's version, its vector, and whether it is a delete. */
public record FeedColumns(
        @Nullable String versionColumn,
        @Nullable String vectorColumn,
        @Nullable String deletedColumn) {
    public static final FeedColumns NONE = new FeedColumns(null, null, null);

    private static final Pattern INTEGER = Pattern.compile("[0-9]+(\\.0{1,2})?");
    /** As dates, 1.1.10 and 2.2.01 would not keep the order of releases. */
    private static final Pattern RELEASE_NUMBER = Pattern.compile("[0-9]{1,2}(\\.[0-9]{1,2}){2}");

    private static final Pattern DECIMAL = Pattern.compile("[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?");
    private static final CharMatcher VECTOR_PADDING =
            CharMatcher.anyOf("[](){}").or(CharMatcher.whitespace());

    List<String> listNames() {
        return Stream.of(versionColumn, vectorColumn, deletedColumn)
                .filter(Objects::nonNull)
                .toList();
    }

    /** A date becomes microseconds since the Unix epoch. An empty value is an error, because it would always win. */
    long parseVersion(JsonNode value) {
        String text = value.isNumber()
                ? value.numberValue().toString()
                : value.asString("").strip();
        long version;
        try {
            version = INTEGER.matcher(text).matches()
                    ? new BigDecimal(text).longValueExact()
                    : Timestamps.parseInstant(text)
                            .filter(_ -> !RELEASE_NUMBER.matcher(text).matches())
                            .map(date -> convertToMicros(date, value))
                            .orElse(-1L);
        } catch (ArithmeticException tooLarge) {
            version = -1;
        }
        if (version < 0) {
            throw AttributeColumn.createFailure(
                    "'" + versionColumn + "'", value, "an integer from 0 to 2^63 - 1, or " + Timestamps.DESCRIPTION);
        }
        return version;
    }

    private long convertToMicros(Instant date, JsonNode value) {
        if (!date.truncatedTo(ChronoUnit.MICROS).equals(date)) {
            throw AttributeColumn.createFailure(
                    "'" + versionColumn + "'", value, "a date without digits beyond microseconds, or an integer");
        }
        return ChronoUnit.MICROS.between(Instant.EPOCH, date);
    }

    /** {@code value} must be a valid version. */
    static boolean isDateVersion(JsonNode value) {
        return value.isString() && !INTEGER.matcher(value.stringValue().strip()).matches();
    }

    boolean parseDeleted(JsonNode value) {
        return !value.isNull() && AttributeColumn.parseBoolean("'" + deletedColumn + "'", value);
    }

    /** Accepts a JSON array, or a cell of numbers that commas or spaces separate. */
    @Nullable
    DenseVector parseVector(JsonNode value) {
        List<JsonNode> elements = listElements(value);
        if (elements.isEmpty() && (value.isNull() || value.isArray() || value.isString())) {
            return null;
        }
        float[] components = new float[elements.size()];
        boolean isValid = !elements.isEmpty() && !value.isObject();
        for (int index = 0; index < components.length && isValid; index++) {
            components[index] = parseComponent(elements.get(index));
            isValid = Float.isFinite(components[index]);
        }
        if (!isValid) {
            throw AttributeColumn.createFailure(
                    "'" + vectorColumn + "'", value, "a list of float32 numbers, such as [0.5, -1e-3]");
        }
        return DenseVector.of(components);
    }

    /** Returns whether {@code value} is a list of several numbers. */
    static boolean isVector(JsonNode value) {
        List<JsonNode> elements = listElements(value);
        return elements.size() > 1 && elements.stream().allMatch(element -> Float.isFinite(parseComponent(element)));
    }

    private static List<JsonNode> listElements(JsonNode value) {
        return value.isString()
                ? splitCell(value.stringValue())
                : value.valueStream().toList();
    }

    private static List<JsonNode> splitCell(String cell) {
        Splitter splitter = cell.contains(",")
                ? Splitter.on(',').trimResults()
                : Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
        return splitter.splitToStream(VECTOR_PADDING.trimFrom(cell))
                .<JsonNode>map(StringNode::valueOf)
                .toList();
    }

    private static float parseComponent(JsonNode element) {
        if (element.isNumber()) {
            return Float.parseFloat(element.asString());
        }
        return element.isString() && DECIMAL.matcher(element.stringValue()).matches()
                ? Float.parseFloat(element.stringValue())
                : Float.NaN;
    }
}
