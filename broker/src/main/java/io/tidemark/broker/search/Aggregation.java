package io.tidemark.broker.search;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.FacetLimits;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Value;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The counts that a search requests over all matches of the keyword lane. {@code facetFields} are distinct. */
public record Aggregation(boolean countsMatches, List<String> facetFields, int facetLimit) {
    static final Aggregation NONE = new Aggregation(false, List.of(), 0);

    private static final Comparator<Value> VALUE_ORDER = Comparator.comparing(Value::hasStringValue)
            .thenComparing(Value::hasIntegerValue)
            .thenComparing(Value::getBooleanValue)
            .thenComparingLong(Value::getIntegerValue)
            .thenComparing(Value::getStringValueBytes, ByteString.unsignedLexicographicalComparator());
    private static final Comparator<FacetCount> FACET_ORDER =
            Comparator.comparingLong(FacetCount::count).reversed().thenComparing(FacetCount::value, VALUE_ORDER);

    public record FacetCount(Value value, long count) {}

    /** {@code facets} iterates in the order of the request. */
    public record Counts(OptionalLong matchCount, Map<String, List<FacetCount>> facets) {
        static final Counts NONE = new Counts(OptionalLong.empty(), Map.of());
    }

    /** Adds up the responses of readers that together cover each partition once. */
    Counts mergeCounts(List<Hits> responses) {
        if (!countsMatches && facetFields.isEmpty()) {
            return Counts.NONE;
        }
        Map<String, List<FacetCount>> facets = new LinkedHashMap<>();
        for (int index = 0; index < facetFields.size(); index++) {
            facets.put(facetFields.get(index), mergeFacet(responses, index));
        }
        long matchCount = responses.stream().mapToLong(Hits::getMatchCount).sum();
        return new Counts(countsMatches ? OptionalLong.of(matchCount) : OptionalLong.empty(), facets);
    }

    private static Facet parseFacet(ByteString serialized) {
        try {
            return Facet.parseFrom(serialized);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A reader's facet is not a serialized Facet message", e);
        }
    }

    private List<FacetCount> mergeFacet(List<Hits> responses, int index) {
        Map<Value, Long> counts = new HashMap<>();
        long stringBytes = 0;
        for (Hits response : responses) {
            Facet facet = index < response.getFacetsCount()
                    ? parseFacet(response.getFacets(index))
                    : Facet.getDefaultInstance();
            for (int i = 0; i < facet.getValuesCount(); i++) {
                Value value = facet.getValues(i);
                stringBytes += counts.containsKey(value)
                        ? 0
                        : value.getStringValueBytes().size();
                counts.merge(value, facet.getCounts(i), Long::sum);
            }
            FacetLimits.checkFacet(facetFields.get(index), counts.size(), stringBytes);
        }
        return counts.entrySet().stream()
                .map(entry -> new FacetCount(entry.getKey(), entry.getValue()))
                .collect(Comparators.least(facetLimit, FACET_ORDER));
    }
}
