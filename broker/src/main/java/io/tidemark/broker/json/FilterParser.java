package io.tidemark.broker.json;

import io.tidemark.api.Limits;
import io.tidemark.api.NumberRange;
import io.tidemark.api.Numbers;
import io.tidemark.api.StringRange;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one filter, and enforces its limits while it reads. */
public final class FilterParser {
    /** Bounds filters that have many conditions but no values, such as nested empty conjunctions. */
    private static final int MAX_CONDITION_COUNT = 5 * Limits.MAX_FILTER_VALUE_COUNT;

    private static final Set<String> BOUND_NAMES = Set.of("gt", "gte", "lt", "lte");

    private final JsonInput input;
    private int valueCount;
    private int conditionCount;

    /** The filters that one instance reads share its limits. */
    public FilterParser(JsonInput input) {
        this.input = input;
    }

    public static Filter parseFilter(JsonInput input) {
        return new FilterParser(input).readFilter();
    }

    public Filter readFilter() {
        return readCondition(1);
    }

    /** Reads a string, number or boolean; {@code expected} describes the alternatives for a refusal. */
    public static Value readScalar(JsonInput input, String expected) {
        Value.Builder value = Value.newBuilder();
        switch (input.getToken()) {
            case VALUE_STRING -> value.setStringValue(input.readString());
            case VALUE_NUMBER_INT -> value.setIntegerValue(input.readInteger());
            case VALUE_NUMBER_FLOAT -> value.setDecimalValue(input.readDecimal());
            case VALUE_TRUE, VALUE_FALSE -> value.setBooleanValue(input.readBoolean());
            default -> throw input.refuseType(expected);
        }
        return value.build();
    }

    /** As {@link #readScalar}, with a number {@link Numbers normalized}. */
    public static Value readOperand(JsonInput input, String expected) {
        Value value = readScalar(input, expected);
        return value.hasDecimalValue() ? Numbers.normalizeDecimal(value.getDecimalValue()) : value;
    }

    private Filter readCondition(int depth) {
        input.requireObject();
        if (depth > Limits.MAX_FILTER_DEPTH) {
            throw JsonInput.createFailure(
                    "'filter' is nested deeper than the limit of " + Limits.MAX_FILTER_DEPTH + " levels; flatten it");
        }
        if (++conditionCount > MAX_CONDITION_COUNT) {
            throw JsonInput.createFailure(
                    "'filter' has more than the limit of " + MAX_CONDITION_COUNT + " conditions; use 'in' for lists");
        }
        Filter.Builder filter = Filter.newBuilder();
        String field = null;
        List<Value> values = null;
        Bounds bounds = null;
        Boolean exists = null;
        int operatorCount = 0;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            if (input.isNull() && BOUND_NAMES.contains(name)) {
                continue;
            }
            operatorCount++;
            switch (name) {
                case "field" -> {
                    field = input.readString();
                    operatorCount--;
                }
                case "eq" -> values = List.of(readValue());
                case "in" -> values = readValues();
                case "gt", "gte", "lt", "lte" -> {
                    if (bounds == null) {
                        bounds = Bounds.UNBOUNDED;
                    } else {
                        operatorCount--;
                    }
                    countValue();
                    bounds = readBound(name, bounds);
                }
                case "exists" -> {
                    countValue();
                    exists = input.readBoolean();
                }
                case "and" -> filter.setAnd(readChildren(depth));
                case "or" -> filter.setOr(readChildren(depth));
                case "not" -> filter.setNot(readCondition(depth + 1));
                default -> throw input.refuseField("field, eq, in, gt, gte, lt, lte, exists, and, or or not");
            }
        }
        if (operatorCount != 1) {
            throw input.refuseValue("must have exactly one of eq, in, a range (gt, gte, lt, lte), exists, and, or, not;"
                    + " combine conditions with 'and'");
        }
        if (filter.getKindCase() != Filter.KindCase.KIND_NOT_SET) {
            if (field != null) {
                throw input.refuseValue(
                        "must not have 'field' beside and, or or not; move it into the inner condition");
            }
            return filter.build();
        }
        if (field == null) {
            throw input.refuseValue("lacks 'field'; name the attribute to compare");
        }
        if (values != null) {
            return filter.setIn(Filter.In.newBuilder().setField(field).addAllValues(values))
                    .build();
        }
        if (bounds != null) {
            return bounds.toFilter(field);
        }
        Filter hasField = filter.setExists(field).build();
        return Objects.equals(exists, true)
                ? hasField
                : Filter.newBuilder().setNot(hasField).build();
    }

    private Bounds readBound(String operator, Bounds bounds) {
        String expected = bounds.numbers() == null
                ? "a string, like the other bound"
                : bounds.strings() == null ? "a number, like the other bound" : "an integer, a decimal or a string";
        Value bound = readOperand(input, expected);
        boolean isLower = operator.startsWith("g");
        boolean isInclusive = operator.endsWith("e");
        if (bounds.numbers() != null && Numbers.isNumber(bound)) {
            return new Bounds(bounds.numbers().addBound(bound, isLower, isInclusive), null);
        }
        if (bounds.strings() != null && bound.hasStringValue()) {
            return new Bounds(null, bounds.strings().addBound(bound.getStringValueBytes(), isLower, isInclusive));
        }
        throw input.refuseType(expected);
    }

    private Filter.Children.Builder readChildren(int depth) {
        input.requireArray();
        Filter.Children.Builder children = Filter.Children.newBuilder();
        while (input.advanceElement()) {
            children.addFilters(readCondition(depth + 1));
        }
        return children;
    }

    private List<Value> readValues() {
        input.requireArray();
        List<Value> values = new ArrayList<>();
        while (input.advanceElement()) {
            values.add(readValue());
        }
        return values;
    }

    private Value readValue() {
        countValue();
        return readOperand(input, "a string, a number or a boolean");
    }

    private void countValue() {
        if (++valueCount > Limits.MAX_FILTER_VALUE_COUNT) {
            throw JsonInput.createFailure("'filter' has more than the limit of " + Limits.MAX_FILTER_VALUE_COUNT
                    + " values; split the search");
        }
    }

    /** The first bound decides the type of a range, and makes the other component null. */
    private record Bounds(
            @Nullable NumberRange numbers, @Nullable StringRange strings) {
        static final Bounds UNBOUNDED = new Bounds(NumberRange.ALL, StringRange.ALL);

        Filter toFilter(String field) {
            return numbers != null
                    ? numbers.toFilter(field)
                    : Objects.requireNonNull(strings).toFilter(field);
        }
    }
}
