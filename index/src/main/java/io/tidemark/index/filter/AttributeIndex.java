package io.tidemark.index.filter;

import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldShape;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.attribute.PartReader;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The attribute index of a segment: one {@link FieldIndex} for each field and type, across its collections. Thread-safe. */
public final class AttributeIndex {
    /** The bitmap of at most this many rows costs less than choosing a plan. */
    private static final int MAX_EAGER_ROW_COUNT = 1 << 12;

    private static final int MAX_OPEN_FIELD_COUNT = 1 << 8;

    private final long orderId = FilterCache.allocateOrderId();
    private final int rowCount;
    private final MemorySegment fields;
    private final KeyDictionary prefixes;
    private final PackedColumn fieldOffsets;

    /** A direct-mapped cache. A race only opens a field again: final fields publish it safely. */
    private final @Nullable OpenField[] openFields;

    private record OpenField(int ordinal, FieldIndex field) {}

    public AttributeIndex(MemorySegment data, int rowCount) {
        this.rowCount = rowCount;
        PartReader reader = new PartReader(data);
        fields = reader.readPart();
        prefixes = KeyDictionary.Strings.readDictionary(reader);
        fieldOffsets = reader.readPackedColumn();
        openFields = new OpenField[Math.min(MAX_OPEN_FIELD_COUNT, prefixes.size())];
    }

    /** Looks up the filter's values for the collection whose rows are {@code range}. */
    public RowMatches evaluateFilter(RowRange range, CompiledFilter filter) {
        RowMatches matches = new RowMatches(
                range.getRowCount() == 0 ? OrMatcher.matchNoRows(range) : bindCondition(filter.condition(), range),
                filter,
                FilterCache.createKey(orderId, range.startRow(), range.getRowCount(), filter));
        if (range.getRowCount() <= MAX_EAGER_ROW_COUNT) {
            matches.computeBitmap();
        }
        return matches;
    }

    RowMatcher bindCondition(Condition condition, RowRange range) {
        return switch (condition) {
            case Condition.And and -> AndMatcher.intersectMatchers(range, bindChildren(and.children(), range));
            case Condition.Or or -> OrMatcher.uniteMatchers(range, bindChildren(or.children(), range));
            case Condition.Not not -> new NotMatcher(bindCondition(not.child(), range));
            case Condition.AnyKey any -> bindField(any.prefix(), range, keys -> OrdinalSet.findKeys(keys, any));
            case Condition.IntegerRange integers ->
                bindField(
                        integers.prefix(),
                        range,
                        keys -> OrdinalSet.findRange(keys, integers.minimum(), integers.maximum()));
        };
    }

    private List<RowMatcher> bindChildren(List<Condition> children, RowRange range) {
        List<RowMatcher> matchers = new ArrayList<>(children.size());
        for (Condition child : children) {
            matchers.add(bindCondition(child, range));
        }
        return matchers;
    }

    private RowMatcher bindField(byte[] prefix, RowRange range, Function<KeyDictionary, OrdinalSet> selector) {
        FieldIndex field = findField(prefix);
        if (field == null) {
            return OrMatcher.matchNoRows(range);
        }
        OrdinalSet ordinals = selector.apply(field.dictionary());
        return ordinals.isEmpty() ? OrMatcher.matchNoRows(range) : new FieldMatcher(field, ordinals, range);
    }

    /** Returns the index of the terms that start with {@code prefix}, a field and a type, or null if there is none. */
    public @Nullable FieldIndex findField(byte[] prefix) {
        BytesRef bytes = new BytesRef(prefix);
        int ordinal = prefixes.findOrdinal(prefix, KeyDictionary.hashKey(bytes));
        if (ordinal < 0) {
            return null;
        }
        OpenField entry = openFields[ordinal % MAX_OPEN_FIELD_COUNT];
        if (entry == null || entry.ordinal() != ordinal) {
            entry = new OpenField(ordinal, openField(ordinal, bytes));
            openFields[ordinal % MAX_OPEN_FIELD_COUNT] = entry;
        }
        return entry.field();
    }

    public KeyDictionary getPrefixes() {
        return prefixes;
    }

    /** Opens the field whose {@code prefix} has {@code ordinal} in {@link #getPrefixes}. */
    public FieldIndex openField(int ordinal, BytesRef prefix) {
        long start = fieldOffsets.getLong(ordinal);
        FieldIndex field = FieldIndex.openField(
                fields.asSlice(start, fieldOffsets.getLong(ordinal + 1) - start),
                AttributeTerms.isIntegerPrefix(prefix));
        FieldShape shape = field.column().shape;
        Objects.checkFromIndexSize(shape.firstRow(), shape.spanRowCount(), rowCount);
        return field;
    }
}
