package io.tidemark.broker.json;

import io.tidemark.api.Limits;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import java.util.ArrayList;
import java.util.List;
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

    private FilterParser(JsonInput input) {
        this.input = input;
    }

    public static Filter parseFilter(JsonInput input) {
        return new FilterParser(input).readCondition(1);
    }

    /** Reads a string, integer or boolean; {@code expected} describes the alternatives for a refusal. */
    public static Value readScalar(JsonInput input, String expected) {
        Value.Builder value = Value.newBuilder();
        switch (input.getToken()) {
            case VALUE_STRING -> value.setStringValue(input.readString());
            case VALUE_NUMBER_INT -> value.setIntegerValue(input.readInteger());
            case VALUE_TRUE, VALUE_FALSE -> value.setBooleanValue(input.readBoolean());
            default -> throw input.refuseType(expected);
        }
        return value.build();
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
                    bounds = bounds.addBound(name, input.readInteger());
                }
                case "and" -> filter.setAnd(readChildren(depth));
                case "or" -> filter.setOr(readChildren(depth));
                case "not" -> filter.setNot(readCondition(depth + 1));
                default -> throw input.refuseField("field, eq, in, gt, gte, lt, lte, and, or or not");
            }
        }
        if (operatorCount != 1) {
            throw input.refuseValue("must have exactly one of eq, in, a range (gt, gte, lt, lte), and, or, not;"
                    + " combine conditions with 'and'");
        }
        return completeCondition(filter, field, values, bounds);
    }

    private Filter completeCondition(
            Filter.Builder filter, @Nullable String field, @Nullable List<Value> values, @Nullable Bounds bounds) {
        if (field != null && values != null) {
            filter.setIn(Filter.In.newBuilder().setField(field).addAllValues(values));
        } else if (field != null && bounds != null) {
            filter.setRange(Filter.Range.newBuilder()
                    .setField(field)
                    .setMinimum(bounds.minimum())
                    .setMaximum(bounds.maximum()));
        } else if (field != null) {
            throw input.refuseValue("must not have 'field' beside and, or or not; move it into the inner condition");
        } else if (values != null || bounds != null) {
            throw input.refuseValue("lacks 'field'; name the attribute to compare");
        }
        return filter.build();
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
        return readScalar(input, "a string, an integer or a boolean");
    }

    private void countValue() {
        if (++valueCount > Limits.MAX_FILTER_VALUE_COUNT) {
            throw JsonInput.createFailure("'filter' has more than the limit of " + Limits.MAX_FILTER_VALUE_COUNT
                    + " values; split the search");
        }
    }

    /** Inclusive bounds. */
    private record Bounds(long minimum, long maximum) {
        static final Bounds UNBOUNDED = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);
        static final Bounds EMPTY = new Bounds(Long.MAX_VALUE, Long.MIN_VALUE);

        Bounds addBound(String operator, long operand) {
            return switch (operator) {
                case "gt" -> operand == Long.MAX_VALUE ? EMPTY : addBound("gte", operand + 1);
                case "lt" -> operand == Long.MIN_VALUE ? EMPTY : addBound("lte", operand - 1);
                case "gte" -> new Bounds(Math.max(minimum, operand), maximum);
                default -> new Bounds(minimum, Math.min(maximum, operand));
            };
        }
    }
}
