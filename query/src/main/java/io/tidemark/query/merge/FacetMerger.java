package io.tidemark.query.merge;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.FacetLimits;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds up serialized facets, parsing one at a time. */
public final class FacetMerger {
    /** Replaces a hash table, because users can choose values with one hash code. */
    public static final Comparator<Value> VALUE_ORDER = Comparator.comparing(Value::getKindCase)
            .thenComparing(Value::getStringValue)
            .thenComparingLong(Value::getIntegerValue)
            .thenComparingDouble(Value::getDecimalValue)
            .thenComparing(Value::getBooleanValue);

    private FacetMerger() {}

    public static Facet parseFacet(ByteString serialized) {
        try {
            return Facet.parseFrom(serialized);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A reader's facet is not a serialized Facet message", e);
        }
    }

    /** Throws {@code invalid_request} if the union exceeds {@link FacetLimits}. */
    static ByteString mergeFacet(List<Hits> parts, int facetIndex) {
        Map<Value, Long> counts = new TreeMap<>(VALUE_ORDER);
        Facet.Builder merged = Facet.newBuilder();
        long stringBytes = 0;
        for (Hits part : parts) {
            Facet facet = parseFacet(part.getFacets(facetIndex));
            for (int i = 0; i < facet.getValuesCount(); i++) {
                Value value = facet.getValues(i);
                stringBytes += counts.containsKey(value)
                        ? 0
                        : value.getStringValueBytes().size();
                counts.merge(value, facet.getCounts(i), Long::sum);
            }
            FacetLimits.checkFacet(facet.getField(), counts.size(), stringBytes);
            merged.setField(facet.getField());
        }
        counts.forEach((value, count) -> merged.addValues(value).addCounts(count));
        return merged.build().toByteString();
    }
}
