package io.tidemark.broker.search;

import io.tidemark.api.AttributeTypes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.FieldProbe;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the attribute names and operand types of a search against the documents that are live at its snapshot.
 *
 * @param probes one for each field of the filter, the sort, the facets and collapse, in that order, and then for each of the boosts
 */
record FieldCheck(List<FieldProbe> probes, int firstBoostIndex) {
    static FieldCheck fromRequest(SearchRequest request) {
        Map<String, Integer> operandTypes = new LinkedHashMap<>();
        if (request.filter() != null) {
            addOperandTypes(request.filter(), operandTypes);
        }
        for (Sort sort = request.sort(); sort != null; sort = sort.hasNext() ? sort.getNext() : null) {
            operandTypes.putIfAbsent(sort.getField(), AttributeTypes.NONE);
        }
        for (String field : request.response().aggregation().facetFields()) {
            operandTypes.putIfAbsent(field, AttributeTypes.NONE);
        }
        if (request.reranking().collapseField() != null) {
            operandTypes.putIfAbsent(request.reranking().collapseField(), AttributeTypes.NONE);
        }
        List<FieldProbe> probes = new ArrayList<>(operandTypes.size());
        addProbes(operandTypes, probes);
        for (Boost boost : request.reranking().boosts()) {
            Map<String, Integer> boostTypes = new LinkedHashMap<>();
            switch (boost) {
                case Boost.Decay decay -> boostTypes.put(decay.field(), AttributeTypes.NUMBER);
                case Boost.Conditional conditional -> addOperandTypes(conditional.filter(), boostTypes);
            }
            addProbes(boostTypes, probes);
        }
        return new FieldCheck(probes, operandTypes.size());
    }

    private static void addProbes(Map<String, Integer> operandTypes, List<FieldProbe> probes) {
        operandTypes.forEach((field, types) -> probes.add(FieldProbe.newBuilder()
                .setField(field)
                .setExpectedTypes(types == AttributeTypes.NONE ? AttributeTypes.ALL : types)
                .build()));
    }

    /**
     * Returns the fields that no live document has. Throws {@code invalid_request} for a field that has only other types than
     * its operands, because the negation of such a comparison would match every document.
     *
     * @param foundTypes merged over all partitions
     */
    List<String> checkFields(List<Integer> foundTypes, long snapshotTs) {
        List<String> unknownFields = new ArrayList<>();
        for (int index = 0; index < foundTypes.size(); index++) {
            FieldProbe probe = probes.get(index);
            int types = foundTypes.get(index) == AttributeTypes.EMPTY_ARRAY
                    ? AttributeTypes.STRING | AttributeTypes.NUMBER
                    : foundTypes.get(index);
            if (types == AttributeTypes.NONE) {
                unknownFields.add(probe.getField());
            } else if ((types & probe.getExpectedTypes()) == 0) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        (index < firstBoostIndex ? "'filter'" : "'boosts'") + " compares field '" + probe.getField()
                                + "' with type "
                                + AttributeTypes.formatTypes(probe.getExpectedTypes())
                                + ", which it has in no document at snapshot_ts " + snapshotTs + "; it has type "
                                + AttributeTypes.formatTypes(types)
                                + ", so change the operand or rewrite the documents");
            }
        }
        return firstBoostIndex == probes.size()
                ? unknownFields
                : unknownFields.stream().distinct().toList();
    }

    private static void addOperandTypes(Filter filter, Map<String, Integer> operandTypes) {
        switch (filter.getKindCase()) {
            case IN -> {
                int types = AttributeTypes.NONE;
                for (Value value : filter.getIn().getValuesList()) {
                    types |= AttributeTypes.getType(value.getKindCase());
                }
                operandTypes.merge(filter.getIn().getField(), types, (left, right) -> left | right);
            }
            case RANGE ->
                operandTypes.merge(filter.getRange().getField(), AttributeTypes.NUMBER, (left, right) -> left | right);
            case STRING_RANGE ->
                operandTypes.merge(
                        filter.getStringRange().getField(), AttributeTypes.STRING, (left, right) -> left | right);
            case EXISTS -> operandTypes.putIfAbsent(filter.getExists(), AttributeTypes.NONE);
            case AND -> filter.getAnd().getFiltersList().forEach(child -> addOperandTypes(child, operandTypes));
            case OR -> filter.getOr().getFiltersList().forEach(child -> addOperandTypes(child, operandTypes));
            case NOT -> addOperandTypes(filter.getNot(), operandTypes);
            case KIND_NOT_SET -> {}
        }
    }
}
