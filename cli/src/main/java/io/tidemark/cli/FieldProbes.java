package io.tidemark.cli;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.tidemark.client.Filter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the documents by which a filter passes the broker's check of its fields and their types. */
final class FieldProbes {
    private final Set<String> fields = new LinkedHashSet<>();
    private final SetMultimap<String, Filter> typeFiltersByField = LinkedHashMultimap.create();

    private FieldProbes() {}

    /** For each field of {@code filter}, one probe matches any value, and another the types of the field's operands. */
    static Stream<Filter> streamProbes(Filter filter) {
        FieldProbes probes = new FieldProbes();
        probes.addFilter(filter);
        return Stream.concat(
                probes.fields.stream().map(field -> new Filter.Exists(field, true)),
                probes.typeFiltersByField.asMap().values().stream().map(types -> new Filter.Or(List.copyOf(types))));
    }

    private void addFilter(Filter filter) {
        switch (filter) {
            case Filter.Equal equal -> addField(equal.field(), Stream.of(equal.eq()));
            case Filter.In in -> addField(in.field(), in.in().stream());
            case Filter.Range range ->
                addField(
                        range.field(),
                        Stream.of(range.gt(), range.gte(), range.lt(), range.lte())
                                .filter(Objects::nonNull));
            case Filter.Exists exists -> addField(exists.field(), Stream.empty());
            case Filter.And and -> and.and().forEach(this::addFilter);
            case Filter.Or or -> or.or().forEach(this::addFilter);
            case Filter.Not not -> addFilter(not.not());
        }
    }

    private void addField(String field, Stream<Object> operands) {
        fields.add(field);
        operands.forEach(operand -> typeFiltersByField.put(field, createTypeFilter(field, operand)));
    }

    private static Filter createTypeFilter(String field, Object operand) {
        return operand instanceof Boolean
                ? new Filter.In(field, List.of(false, true))
                : new Filter.Range(field, null, operand instanceof String ? "" : -Double.MAX_VALUE, null, null);
    }
}
