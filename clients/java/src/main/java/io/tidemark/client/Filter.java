package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A condition on attributes. A missing field, or a value of another type, does not match. A search is refused if documents have a field, but none with the type of any of its operands. */
public sealed interface Filter {
    /** The field equals {@code eq}, or is an array that contains it. */
    record Equal(String field, Object eq) implements Filter {
        public Equal {
            eq = Attributes.normalizeValue(eq);
        }
    }

    /** The field equals one of {@code in}, or is an array that contains one. */
    record In(String field, List<Object> in) implements Filter {
        public In {
            in = in.stream().map(Attributes::normalizeValue).toList();
        }
    }

    /** The field, or one element of it, is within every bound that is not null. The bounds are all numbers or all strings. */
    record Range(
            String field,
            @Nullable Object gt,
            @Nullable Object gte,
            @Nullable Object lt,
            @Nullable Object lte) implements Filter {
        public Range {
            gt = normalizeBound(gt);
            gte = normalizeBound(gte);
            lt = normalizeBound(lt);
            lte = normalizeBound(lte);
        }

        private static @Nullable Object normalizeBound(@Nullable Object bound) {
            return bound == null ? null : Attributes.normalizeValue(bound);
        }
    }

    /** The document has the field, even as an empty array, or lacks it if {@code exists} is false. */
    record Exists(String field, boolean exists) implements Filter {}

    record And(List<Filter> and) implements Filter {
        public And {
            and = List.copyOf(and);
        }
    }

    record Or(List<Filter> or) implements Filter {
        public Or {
            or = List.copyOf(or);
        }
    }

    record Not(Filter not) implements Filter {}

    /**
     * Converts the API's JSON form of a filter.
     *
     * @throws IllegalArgumentException if {@code node} has no operator, or keys that do not belong to its operator
     */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Filter parseFilter(JsonNode node) {
        Set<String> keys = new HashSet<>(node.propertyNames());
        if (keys.equals(Set.of("and"))) {
            return new And(parseElements(node.get("and"), Filter::parseFilter));
        }
        if (keys.equals(Set.of("or"))) {
            return new Or(parseElements(node.get("or"), Filter::parseFilter));
        }
        if (keys.equals(Set.of("not"))) {
            return new Not(parseFilter(node.get("not")));
        }
        if (keys.equals(Set.of("field", "eq"))) {
            return new Equal(node.get("field").stringValue(), parseValue(node.get("eq")));
        }
        if (keys.equals(Set.of("field", "in"))) {
            return new In(node.get("field").stringValue(), parseElements(node.get("in"), Filter::parseValue));
        }
        if (keys.equals(Set.of("field", "exists")) && node.get("exists").isBoolean()) {
            return new Exists(
                    node.get("field").stringValue(), node.get("exists").booleanValue());
        }
        if (keys.size() > 1
                && keys.contains("field")
                && Set.of("field", "gt", "gte", "lt", "lte").containsAll(keys)) {
            return new Range(
                    node.get("field").stringValue(),
                    parseBound(node, "gt"),
                    parseBound(node, "gte"),
                    parseBound(node, "lt"),
                    parseBound(node, "lte"));
        }
        throw new IllegalArgumentException(
                "filter must have one of and, or, not, or field with eq, in, exists (true or false) or a range: "
                        + node);
    }

    private static <T> List<T> parseElements(JsonNode array, Function<JsonNode, T> parser) {
        if (!array.isArray()) {
            throw new IllegalArgumentException("filter operators and, or and in take an array: " + array);
        }
        return array.valueStream().map(parser).toList();
    }

    private static Object parseValue(JsonNode value) {
        if (value.isString() || value.isBoolean() || value.isNumber()) {
            return Json.MAPPER.treeToValue(value, Object.class);
        }
        throw new IllegalArgumentException("filter value must be a string, a number or a boolean: " + value);
    }

    private static @Nullable Object parseBound(JsonNode node, String name) {
        JsonNode bound = node.get(name);
        if (bound == null || bound.isNull()) {
            return null;
        }
        if (bound.isString() || bound.isFloatingPointNumber()) {
            return parseValue(bound);
        }
        if (!bound.isIntegralNumber() || !bound.canConvertToLong()) {
            throw new IllegalArgumentException(
                    "filter bound " + name + " must be an integer of 64 bits, a decimal or a string: " + bound);
        }
        return bound.longValue();
    }
}
