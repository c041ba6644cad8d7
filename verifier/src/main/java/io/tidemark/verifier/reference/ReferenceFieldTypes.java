package io.tidemark.verifier.reference;

import io.tidemark.client.Boost;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.Sort;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the fields that a search names with the attributes of the live documents. */
final class ReferenceFieldTypes {
    private final List<String> unknownFields = new ArrayList<>();
    private final List<String> mistypedFields = new ArrayList<>();
    private final Map<String, Set<Class<?>>> operandTypes = new LinkedHashMap<>();

    ReferenceFieldTypes(SearchRequest request, List<Boost> boosts, VersionTable.Snapshot snapshot) {
        addFilter(request.filter());
        for (Sort sort = request.sort(); sort != null; sort = sort.next()) {
            addOperands(sort.field(), List.of());
        }
        if (request.facets() != null) {
            request.facets().forEach(facet -> addOperands(facet.field(), List.of()));
        }
        if (request.collapse() != null) {
            addOperands(request.collapse(), List.of());
        }
        checkOperands(snapshot);
        for (Boost boost : boosts) {
            operandTypes.clear();
            switch (boost) {
                case Boost.Decay decay -> addOperands(decay.field(), List.of(decay.origin()));
                case Boost.Conditional conditional -> addFilter(conditional.filter());
            }
            checkOperands(snapshot);
        }
    }

    private void checkOperands(VersionTable.Snapshot snapshot) {
        operandTypes.forEach((field, expectedTypes) -> {
            Set<Class<?>> types = new HashSet<>();
            boolean isKnown = false;
            for (int index = 0; index < snapshot.liveRows().length; index++) {
                Object value = snapshot.getLiveVersion(index).attributes().get(field);
                if (value != null) {
                    isKnown = true;
                    ReferenceValues.streamScalars(value)
                            .map(ReferenceValues::getType)
                            .forEach(types::add);
                }
            }
            if (types.isEmpty()) {
                // An empty array could have elements of either type.
                types.addAll(List.of(String.class, Number.class));
            }
            if (!isKnown) {
                unknownFields.add(field);
            } else if (!expectedTypes.isEmpty() && Collections.disjoint(types, expectedTypes)) {
                mistypedFields.add(field);
            }
        });
    }

    List<String> listUnknownFields() {
        return unknownFields.stream().distinct().toList();
    }

    /** The search must be refused exactly if the result is not empty. */
    List<String> listMistypedFields() {
        return mistypedFields;
    }

    private void addFilter(@Nullable Filter filter) {
        switch (filter) {
            case null -> {}
            case Filter.And and -> and.and().forEach(this::addFilter);
            case Filter.Or or -> or.or().forEach(this::addFilter);
            case Filter.Not not -> addFilter(not.not());
            case Filter.Equal equal -> addOperands(equal.field(), List.of(equal.eq()));
            case Filter.In in -> addOperands(in.field(), in.in());
            case Filter.Range range ->
                addOperands(
                        range.field(),
                        Stream.of(range.gt(), range.gte(), range.lt(), range.lte())
                                .filter(Objects::nonNull)
                                .toList());
            case Filter.Exists exists -> addOperands(exists.field(), List.of());
        }
    }

    private void addOperands(String field, List<Object> operands) {
        Set<Class<?>> types = operandTypes.computeIfAbsent(field, _ -> new HashSet<>());
        operands.forEach(operand -> types.add(ReferenceValues.getType(operand)));
    }
}
