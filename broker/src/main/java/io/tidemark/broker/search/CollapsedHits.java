package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.query.merge.FacetMerger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Receives hits in rank order, and keeps each one that shares no value of an attribute with a kept one. */
final class CollapsedHits {
    private static final int MAX_VALUE_COUNT = 100_000;
    private static final int MAX_VALUE_BYTES = 4 << 20;

    /** A value or a hit, its string and its entry in a tree. */
    private static final long ENTRY_BYTES = 160;

    private final String field;
    private final List<RankedHit> hits = new ArrayList<>();
    private final Set<ByteString> ids = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    private final Set<Value> values = new TreeSet<>(FacetMerger.VALUE_ORDER);
    private long valueBytes;

    CollapsedHits(String field) {
        this.field = field;
    }

    List<RankedHit> getHits() {
        return hits;
    }

    long estimateHeapBytes() {
        return ENTRY_BYTES * (hits.size() + (long) values.size()) + Character.BYTES * valueBytes;
    }

    boolean hasHitWithoutValue(ByteString id) {
        return ids.contains(id);
    }

    /** A hit may be offered again. */
    void offerHit(RankedHit hit, StoredDocument document) {
        List<Value> hitValues = HitAttributes.listValues(document, field);
        if (hitValues.isEmpty() ? !ids.add(hit.id()) : !Collections.disjoint(values, hitValues)) {
            return;
        }
        hits.add(hit);
        for (Value value : hitValues) {
            valueBytes += values.add(value) ? value.getSerializedSize() : 0;
        }
        if (values.size() > MAX_VALUE_COUNT || valueBytes > MAX_VALUE_BYTES) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The hits' values of 'collapse' field '" + field + "' exceed the limit of " + MAX_VALUE_COUNT
                            + " values or " + MAX_VALUE_BYTES + " bytes; collapse by a smaller attribute");
        }
    }

    /** Returns {@code filter} without the documents that share a value with a kept hit. */
    @Nullable
    Filter excludeKeptValues(@Nullable Filter filter) {
        if (values.isEmpty()) {
            return filter;
        }
        Filter hasOtherValues = Filter.newBuilder()
                .setNot(Filter.newBuilder()
                        .setIn(Filter.In.newBuilder().setField(field).addAllValues(values)))
                .build();
        return filter == null
                ? hasOtherValues
                : Filter.newBuilder()
                        .setAnd(Filter.Children.newBuilder().addFilters(filter).addFilters(hasOtherValues))
                        .build();
    }
}
