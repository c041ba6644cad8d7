package io.tidemark.index.sort;

import io.tidemark.api.NumberRange;
import io.tidemark.api.SortKey;
import io.tidemark.api.StringRange;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.Value;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.spi.Rows;
import org.apache.lucene.util.FixedBitSet;

/** Finds the rows that have one key under a sort: those with its value, and with no array element that sorts before it. */
public final class TiedRows {
    private final CompiledFilter filter;

    /** {@code key} must not be truncated. */
    public TiedRows(Sort sort, SortKey key) {
        filter = CompiledFilter.compileFilter(createFilter(sort.getField(), sort.getIsAscending(), key));
    }

    /** Returns the tied rows among {@code candidates}, which has at least one row, all of one collection. */
    public RowSet selectRows(RowSet candidates) {
        Rows rows = candidates.rows();
        FixedBitSet bits = candidates.bits().clone();
        RowFilter rowFilter =
                rows.evaluateFilter(rows.getCollectionId(candidates.getSourceRow(bits.nextSetBit(0))), filter);
        if (rowFilter instanceof RowMatches matches) {
            matches.retainMatches(candidates.getSourceRow(0), bits);
        } else {
            RowSet.visitBits(bits, bit -> {
                if (!rowFilter.test(candidates.getSourceRow(bit))) {
                    bits.clear(bit);
                }
                return true;
            });
        }
        return new RowSet(rows, bits, candidates.toSourceRow());
    }

    private static Filter createFilter(String field, boolean isAscending, SortKey key) {
        return switch (key.type()) {
            case NUMBER ->
                subtractFilter(
                        matchValue(field, key.toNumber().toBuilder()),
                        NumberRange.ALL
                                .addBound(key.toNumber(), !isAscending, false)
                                .toFilter(field));
            case STRING ->
                subtractFilter(
                        matchValue(field, Value.newBuilder().setStringValueBytes(key.string())),
                        StringRange.ALL
                                .addBound(key.string(), !isAscending, false)
                                .toFilter(field));
            case BOOLEAN -> matchValue(field, Value.newBuilder().setBooleanValue(key.number() != 0));
            // An empty array exists, but has no key.
            case MISSING ->
                Filter.newBuilder()
                        .setNot(Filter.newBuilder()
                                .setOr(Filter.Children.newBuilder()
                                        .addFilters(NumberRange.ALL.toFilter(field))
                                        .addFilters(StringRange.ALL.toFilter(field))
                                        .addFilters(matchValue(
                                                field, Value.newBuilder().setBooleanValue(false)))
                                        .addFilters(matchValue(
                                                field, Value.newBuilder().setBooleanValue(true)))))
                        .build();
        };
    }

    private static Filter matchValue(String field, Value.Builder value) {
        return Filter.newBuilder()
                .setIn(Filter.In.newBuilder().setField(field).addValues(value))
                .build();
    }

    private static Filter subtractFilter(Filter included, Filter excluded) {
        return Filter.newBuilder()
                .setAnd(Filter.Children.newBuilder()
                        .addFilters(included)
                        .addFilters(Filter.newBuilder().setNot(excluded)))
                .build();
    }
}
