package io.tidemark.broker.search;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.tidemark.api.FacetLimits;
import io.tidemark.api.IntervalBounds;
import io.tidemark.api.Numbers;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Value;
import io.tidemark.query.merge.FacetMerger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The counts that a search requests over all matches of the keyword lane. {@code facetFields} are distinct, and include the keys of {@code facetIntervals}. */
public record Aggregation(
        boolean countsMatches, List<String> facetFields, Map<String, Value> facetIntervals, int facetLimit) {
    static final Aggregation NONE = new Aggregation(false, List.of(), Map.of(), 0);

    private static final Comparator<Value> VALUE_ORDER = Comparator.comparing(Value::hasStringValue)
            .thenComparing(Numbers::isNumber)
            .thenComparing(Value::getStringValueBytes, ByteString.unsignedLexicographicalComparator())
            .thenComparing(value -> SortKey.fromValue(value, true), SortKey.getOrder(true));
    private static final Comparator<FacetCount> FACET_ORDER =
            Comparator.comparingLong(FacetCount::count).reversed().thenComparing(FacetCount::value, VALUE_ORDER);

    /** @param isBound whether {@code value} is one of {@link IntervalBounds} */
    public record FacetCount(Value value, boolean isBound, long count) {}

    /** {@code facets} iterates in the order of the request. */
    public record Counts(OptionalLong matchCount, Map<String, List<FacetCount>> facets) {
        static final Counts NONE = new Counts(OptionalLong.empty(), Map.of());
    }

    /** @param hits merged over all partitions; empty if the query cannot match */
    Counts selectCounts(Hits hits) {
        if (!countsMatches && facetFields.isEmpty()) {
            return Counts.NONE;
        }
        Map<String, List<FacetCount>> facets = new LinkedHashMap<>();
        for (int index = 0; index < facetFields.size(); index++) {
            Facet facet =
                    FacetMerger.parseFacet(index < hits.getFacetsCount() ? hits.getFacets(index) : ByteString.EMPTY);
            String field = facetFields.get(index);
            Stream<FacetCount> counts = IntStream.range(0, facet.getValuesCount())
                    .mapToObj(i ->
                            new FacetCount(facet.getValues(i), facetIntervals.containsKey(field), facet.getCounts(i)));
            if (facetIntervals.containsKey(field)) {
                FacetLimits.checkIntervals(field, facet.getValuesCount());
                facets.put(
                        field,
                        counts.map(count -> Map.entry(IntervalBounds.decodeBound(count.value()), count))
                                .sorted(Map.Entry.comparingByKey())
                                .map(Map.Entry::getValue)
                                .toList());
            } else {
                facets.put(field, counts.collect(Comparators.least(facetLimit, FACET_ORDER)));
            }
        }
        return new Counts(countsMatches ? OptionalLong.of(hits.getMatchCount()) : OptionalLong.empty(), facets);
    }
}
