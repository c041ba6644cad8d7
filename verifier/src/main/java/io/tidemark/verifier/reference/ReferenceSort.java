package io.tidemark.verifier.reference;

import io.tidemark.client.Sort;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order of attribute values under a sort. */
record ReferenceSort(Sort sort) {
    private static final List<Class<?>> TYPE_ORDER = List.of(Number.class, String.class, Boolean.class);

    int compareDocuments(DocumentVersion left, DocumentVersion right) {
        int order = Comparator.nullsLast(this::compareValues).compare(findValue(left), findValue(right));
        return order != 0 || sort.next() == null ? order : new ReferenceSort(sort.next()).compareDocuments(left, right);
    }

    private @Nullable Object findValue(DocumentVersion document) {
        Object value = document.attributes().get(sort.field());
        return value instanceof List<?> elements
                ? elements.stream().min(this::compareValues).orElse(null)
                : value;
    }

    private int compareValues(Object left, Object right) {
        int typeOrder =
                TYPE_ORDER.indexOf(ReferenceValues.getType(left)) - TYPE_ORDER.indexOf(ReferenceValues.getType(right));
        if (typeOrder != 0) {
            return typeOrder;
        }
        int order = ReferenceValues.compareScalars(left, right);
        return sort.order() == Sort.Order.ASCENDING ? order : -order;
    }
}
