package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldShape;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.attribute.PartReader;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The attribute index of a segment: one {@link FieldIndex} for each field and type, across its collections. Thread-safe. */
public final class AttributeIndex {
    /** The bitmap of at most this many rows costs less than choosing a plan. */
    private static final int MAX_EAGER_ROW_COUNT = 1 << 12;

    private static final int MAX_OPEN_FIELD_COUNT = 1 << 8;

    private final long orderId = FilterCache.allocateOrderId();
    private final RecentMatches recentMatches = new RecentMatches();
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
    public RowMatches evaluateFilter(RowRange range, CompiledFilter filter, IntFunction<ByteString> rowAttributes) {
        if (range.getRowCount() == 0) {
            return new RowMatches(OrMatcher.matchNoRows(range), filter, null);
        }
        FilterCache.Key key = FilterCache.createKey(orderId, range.startRow(), range.getRowCount(), filter);
        if (RecentMatches.isCacheable(range, filter)) {
            BitmapMatcher cached = recentMatches.findMatches(range, filter);
            if (cached == null) {
                RowMatches computed =
                        new RowMatches(bindCondition(filter.condition(), range, rowAttributes), filter, key);
                cached = recentMatches.putMatches(range, filter, computed.getBits());
            }
            return new RowMatches(cached, filter, key);
        }
        RowMatches matches = new RowMatches(bindCondition(filter.condition(), range, rowAttributes), filter, key);
        if (range.getRowCount() <= MAX_EAGER_ROW_COUNT) {
            matches.computeBitmap();
        }
        return matches;
    }

    RowMatcher bindCondition(Condition condition, RowRange range, IntFunction<ByteString> rowAttributes) {
        return switch (condition) {
            case Condition.And and ->
                AndMatcher.intersectMatchers(range, bindChildren(and.children(), range, rowAttributes));
            case Condition.Or or -> OrMatcher.uniteMatchers(range, bindChildren(or.children(), range, rowAttributes));
            case Condition.Not not -> new NotMatcher(bindCondition(not.child(), range, rowAttributes));
            case Condition.AnyKey any -> bindField(any.prefix(), range, keys -> OrdinalSet.findKeys(keys, any));
            case Condition.AnyNumber numbers ->
                OrMatcher.uniteMatchers(
                        range,
                        new ArrayList<>(List.of(
                                bindKeyRange(numbers.integers(), range), bindKeyRange(numbers.decimals(), range))));
            case Condition.AnyString strings -> bindStrings(strings, range, rowAttributes);
            case Condition.Exists exists -> bindExists(exists.fieldPrefix(), range);
        };
    }

    private RowMatcher bindKeyRange(Condition.KeyRange bounds, RowRange range) {
        return bindField(
                bounds.prefix(), range, keys -> OrdinalSet.findRange(keys, bounds.minimum(), bounds.maximum()));
    }

    private RowMatcher bindExists(byte[] fieldPrefix, RowRange range) {
        List<RowMatcher> matchers = new ArrayList<>();
        byte[] prefix = Arrays.copyOf(fieldPrefix, fieldPrefix.length + 1);
        for (byte type = AttributeTerms.STRING; type <= AttributeTerms.DECIMAL; type++) {
            prefix[fieldPrefix.length] = type;
            matchers.add(bindField(prefix, range, keys -> OrdinalSet.selectOrdinals(keys, 0, keys.size())));
        }
        return OrMatcher.uniteMatchers(range, matchers);
    }

    /** Reads the stored attributes of the rows whose keys a long bound leaves undecided. */
    private RowMatcher bindStrings(
            Condition.AnyString condition, RowRange range, IntFunction<ByteString> rowAttributes) {
        FieldIndex field = findField(condition.prefix());
        if (field == null) {
            return OrMatcher.matchNoRows(range);
        }
        OrdinalSet atStart = OrdinalSet.findUndecidedKeys(
                field.dictionary(), condition.range().start());
        OrdinalSet atEnd = OrdinalSet.findUndecidedKeys(
                field.dictionary(), condition.range().end());
        RowMatcher decided = bindField(
                condition.prefix(),
                range,
                keys -> OrdinalSet.selectOrdinals(
                        keys, /* firstOrdinal= */ atStart.endOrdinal, /* endOrdinal= */ atEnd.firstOrdinal));
        if (atStart.isEmpty() && atEnd.isEmpty()) {
            return decided;
        }
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        bindField(condition.prefix(), range, _ -> atStart).addMatches(range.startRow(), bits);
        bindField(condition.prefix(), range, _ -> atEnd).addMatches(range.startRow(), bits);
        for (int bit = 0; bit < bits.length(); bit++) {
            if (bits.get(bit) && !condition.matchesAttributes(rowAttributes.apply(range.startRow() + bit))) {
                bits.clear(bit);
            }
        }
        decided.addMatches(range.startRow(), bits);
        return new BitmapMatcher(range.startRow(), bits, bits.cardinality());
    }

    private List<RowMatcher> bindChildren(
            List<Condition> children, RowRange range, IntFunction<ByteString> rowAttributes) {
        List<RowMatcher> matchers = new ArrayList<>(children.size());
        for (Condition child : children) {
            matchers.add(bindCondition(child, range, rowAttributes));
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
