package io.tidemark.verifier.reference;

import io.tidemark.client.Filter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates a filter on one document's attributes. */
public final class ReferenceFilter {
    private ReferenceFilter() {}

    /** A null {@code filter} matches every document. */
    public static boolean matchesFilter(@Nullable Filter filter, Map<String, Object> attributes) {
        return switch (filter) {
            case null -> true;
            case Filter.And and -> and.and().stream().allMatch(child -> matchesFilter(child, attributes));
            case Filter.Or or -> or.or().stream().anyMatch(child -> matchesFilter(child, attributes));
            case Filter.Not not -> !matchesFilter(not.not(), attributes);
            case Filter.Equal equal -> matchesOperand(attributes.get(equal.field()), equal.eq());
            case Filter.In in ->
                in.in().stream().anyMatch(operand -> matchesOperand(attributes.get(in.field()), operand));
            case Filter.Range range ->
                attributes.get(range.field()) instanceof Long value
                        && (range.gt() == null || value > range.gt())
                        && (range.gte() == null || value >= range.gte())
                        && (range.lt() == null || value < range.lt())
                        && (range.lte() == null || value <= range.lte());
        };
    }

    private static boolean matchesOperand(@Nullable Object value, Object operand) {
        return value instanceof List<?> elements ? elements.contains(operand) : operand.equals(value);
    }
}
