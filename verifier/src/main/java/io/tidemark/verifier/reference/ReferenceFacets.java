package io.tidemark.verifier.reference;

import io.tidemark.client.Facet;
import io.tidemark.client.SearchResponse.FacetCount;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the values of one attribute. */
final class ReferenceFacets {
    private static final List<Class<?>> TYPE_ORDER = List.of(Boolean.class, Number.class, String.class);

    private ReferenceFacets() {}

    static List<FacetCount> countValues(Stream<DocumentVersion> matches, Facet facet, int limit) {
        return matches
                .flatMap(version -> streamValues(version.attributes().get(facet.field()), facet.interval()))
                .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
                .entrySet()
                .stream()
                .sorted(
                        facet.interval() != null
                                ? Comparator.comparing(entry -> (BigDecimal) entry.getKey())
                                : Map.Entry.<Object, Long>comparingByValue()
                                        .reversed()
                                        .thenComparing(Map.Entry::getKey, ReferenceFacets::compareValues))
                .map(entry -> new FacetCount(
                        entry.getKey() instanceof BigDecimal start ? convertToClientValue(start) : entry.getKey(),
                        entry.getValue()))
                .limit(facet.interval() != null ? Long.MAX_VALUE : limit)
                .toList();
    }

    private static Stream<Object> streamValues(@Nullable Object value, @Nullable Number interval) {
        Stream<Object> scalars = ReferenceValues.streamScalars(value).map(ReferenceValues::normalizeScalar);
        return interval == null
                ? scalars.distinct()
                : scalars.filter(Number.class::isInstance)
                        .map(number -> findIntervalStart(number, interval))
                        .distinct();
    }

    private static Object findIntervalStart(Object number, Number interval) {
        BigDecimal value = new BigDecimal(number.toString());
        BigDecimal width =
                new BigDecimal(ReferenceValues.normalizeScalar(interval).toString());
        return value.divide(width, 0, RoundingMode.FLOOR).multiply(width).stripTrailingZeros();
    }

    /** The client reads a number that is no 64-bit integer as a double, unless that would change it. */
    private static Object convertToClientValue(BigDecimal start) {
        if (start.compareTo(BigDecimal.valueOf(start.longValue())) == 0) {
            return start.longValue();
        }
        double rounded = start.doubleValue();
        if (rounded <= -Double.MAX_VALUE) {
            return -Double.MAX_VALUE;
        }
        return new BigDecimal(Double.toString(rounded)).compareTo(start) == 0 ? (Object) rounded : start;
    }

    private static int compareValues(Object left, Object right) {
        int typeOrder =
                TYPE_ORDER.indexOf(ReferenceValues.getType(left)) - TYPE_ORDER.indexOf(ReferenceValues.getType(right));
        return typeOrder != 0 ? typeOrder : ReferenceValues.compareScalars(left, right);
    }
}
