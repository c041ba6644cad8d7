package io.tidemark.verifier.reference;

import io.tidemark.client.SearchResponse.FacetCount;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the values of one attribute. */
final class ReferenceFacets {
    private static final List<Class<?>> TYPE_ORDER = List.of(Boolean.class, Long.class, String.class);

    private ReferenceFacets() {}

    static List<FacetCount> countValues(Stream<DocumentVersion> matches, String field, int limit) {
        return matches
                .flatMap(version -> streamValues(version.attributes().get(field)))
                .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> new FacetCount(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(FacetCount::count)
                        .reversed()
                        .thenComparing(FacetCount::value, ReferenceFacets::compareValues))
                .limit(limit)
                .toList();
    }

    private static Stream<Object> streamValues(@Nullable Object value) {
        return value instanceof List<?> elements
                ? elements.stream().distinct().map(Object.class::cast)
                : Stream.ofNullable(value);
    }

    private static int compareValues(Object left, Object right) {
        if (left.getClass() != right.getClass()) {
            return TYPE_ORDER.indexOf(left.getClass()) - TYPE_ORDER.indexOf(right.getClass());
        }
        return switch (left) {
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Long number -> number.compareTo((Long) right);
            default -> DocumentVersion.ID_ORDER.compare((String) left, (String) right);
        };
    }
}
