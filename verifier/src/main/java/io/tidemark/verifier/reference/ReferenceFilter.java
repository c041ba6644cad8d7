package io.tidemark.verifier.reference;

import io.tidemark.client.Filter;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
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
            case Filter.Exists exists -> attributes.containsKey(exists.field()) == exists.exists();
            case Filter.Range range ->
                ReferenceValues.streamScalars(attributes.get(range.field()))
                        .anyMatch(value -> satisfiesBound(value, range.gt(), order -> order > 0)
                                && satisfiesBound(value, range.gte(), order -> order >= 0)
                                && satisfiesBound(value, range.lt(), order -> order < 0)
                                && satisfiesBound(value, range.lte(), order -> order <= 0));
        };
    }

    private static boolean matchesOperand(@Nullable Object value, Object operand) {
        if (operand instanceof Number) {
            return ReferenceValues.streamScalars(value)
                    .anyMatch(scalar -> satisfiesBound(scalar, operand, order -> order == 0));
        }
        return value instanceof List<?> elements ? elements.contains(operand) : operand.equals(value);
    }

    private static boolean satisfiesBound(Object value, @Nullable Object bound, IntPredicate acceptsOrder) {
        return bound == null
                || (ReferenceValues.getType(value) == ReferenceValues.getType(bound)
                        && acceptsOrder.test(ReferenceValues.compareScalars(value, bound)));
    }
}
