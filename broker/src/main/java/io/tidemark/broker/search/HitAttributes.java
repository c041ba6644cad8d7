package io.tidemark.broker.search;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.Numbers;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the attributes by which a search is reranked. */
final class HitAttributes {
    private HitAttributes() {}

    /** Returns a fetcher of only the attributes and filter results that {@code reranking} needs. */
    static DocumentFetcher createFetcher(SnapshotRead read, Reranking reranking) {
        Set<String> names = new HashSet<>();
        List<Filter> filters = new ArrayList<>();
        for (Boost boost : reranking.boosts()) {
            switch (boost) {
                case Boost.Decay decay -> names.add(decay.field());
                case Boost.Conditional conditional -> filters.add(conditional.filter());
            }
        }
        if (reranking.collapseField() != null) {
            names.add(reranking.collapseField());
        }
        return new DocumentFetcher(
                read,
                new FieldSelection(false, Set.of(), false, names, false),
                TextFields.ALL_FIELDS,
                /* includesDeleted= */ false,
                /* measuresContent= */ false,
                filters);
    }

    /** Returns the factor for the score of {@code document}, which a fetcher for {@code boosts} has read. */
    static double computeMultiplier(List<Boost> boosts, StoredDocument document) {
        double sum = 0;
        int filterMask = document.getPassedFilterMask();
        Attributes attributes = parseAttributes(document);
        for (Boost boost : boosts) {
            switch (boost) {
                case Boost.Decay decay ->
                    sum += decay.weight() * computeFactor(decay, findAttribute(attributes, decay.field()));
                case Boost.Conditional conditional -> {
                    sum += conditional.weight() * (filterMask & 1);
                    filterMask >>>= 1;
                }
            }
        }
        return 1 + sum;
    }

    private static double computeFactor(Boost.Decay decay, Value value) {
        double distance = Double.POSITIVE_INFINITY;
        if (Numbers.isNumber(value)) {
            double number = value.hasIntegerValue() ? (double) value.getIntegerValue() : value.getDecimalValue();
            distance = Math.abs(number - decay.origin());
        }
        var elements = value.getIntegerList();
        for (int index = 0; index < elements.getValuesCount(); index++) {
            distance = Math.min(distance, Math.abs((double) elements.getValues(index) - decay.origin()));
        }
        return StrictMath.pow(0.5, distance / decay.halfLife());
    }

    /** Returns the attribute's scalar or its array's elements, with numbers normalized. */
    static List<Value> listValues(StoredDocument document, String field) {
        Value value = findAttribute(parseAttributes(document), field);
        return switch (value.getKindCase()) {
            case KIND_NOT_SET -> List.of();
            case STRING_VALUE, INTEGER_VALUE, BOOLEAN_VALUE -> List.of(value);
            case DECIMAL_VALUE -> List.of(Numbers.normalizeDecimal(value.getDecimalValue()));
            case INTEGER_LIST ->
                value.getIntegerList().getValuesList().stream()
                        .map(Numbers::wrapInteger)
                        .toList();
            case STRING_LIST ->
                value.getStringList().getValuesList().stream()
                        .map(element ->
                                Value.newBuilder().setStringValue(element).build())
                        .toList();
        };
    }

    private static Value findAttribute(Attributes attributes, String field) {
        for (Attribute attribute : attributes.getEntriesList()) {
            if (attribute.getName().equals(field)) {
                return attribute.getValue();
            }
        }
        return Value.getDefaultInstance();
    }

    private static Attributes parseAttributes(StoredDocument document) {
        try {
            return Attributes.parseFrom(document.getAttributes());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A stored document has malformed attributes", e);
        }
    }
}
