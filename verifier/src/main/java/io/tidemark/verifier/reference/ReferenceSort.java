package io.tidemark.verifier.reference;

import io.tidemark.client.Sort;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order of attribute values under a sort. */
record ReferenceSort(Sort sort) {
    private static final List<Class<?>> TYPE_ORDER = List.of(Long.class, String.class, Boolean.class);

    int compareDocuments(DocumentVersion left, DocumentVersion right) {
        return Comparator.nullsLast(this::compareValues).compare(findValue(left), findValue(right));
    }

    private @Nullable Object findValue(DocumentVersion document) {
        Object value = document.attributes().get(sort.field());
        return value instanceof List<?> elements
                ? elements.stream().min(this::compareValues).orElse(null)
                : value;
    }

    private int compareValues(Object left, Object right) {
        int typeOrder = TYPE_ORDER.indexOf(left.getClass()) - TYPE_ORDER.indexOf(right.getClass());
        if (typeOrder != 0) {
            return typeOrder;
        }
        int order = switch (left) {
            case Long number -> number.compareTo((Long) right);
            case Boolean flag -> flag.compareTo((Boolean) right);
            default -> DocumentVersion.ID_ORDER.compare((String) left, (String) right);
        };
        return sort.order() == Sort.Order.ASCENDING ? order : -order;
    }
}
