package io.tidemark.index.sort;

import io.tidemark.api.NumberRange;
import io.tidemark.api.SortKey;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.spi.RowSet;
import org.apache.lucene.util.NumericUtils;

/** Reads one field's integers, arrays of integers and decimals for a sort. */
public final class NumberField {
    private final boolean isAscending;
    private final byte[] integerPrefix;
    private final byte[] decimalPrefix;

    @FunctionalInterface
    public interface ValueVisitor {
        /** Returns false if no row is needed that follows this one by value and then by id. */
        boolean visitValue(int bit, SortKey value);
    }

    @FunctionalInterface
    private interface KeyVisitor {
        boolean visitKey(int bit, long key);
    }

    public NumberField(String field, boolean isAscending) {
        this.isAscending = isAscending;
        integerPrefix = AttributeTerms.encodePrefix(field, AttributeTerms.INTEGER);
        decimalPrefix = AttributeTerms.encodePrefix(field, AttributeTerms.DECIMAL);
    }

    /** Visits the rows of one collection whose value is in {@code range}, in no particular order. */
    public void visitValues(RowSet rowSet, NumberRange range, ValueVisitor visitor) {
        visitKeys(
                rowSet,
                integerPrefix,
                range.minimum(),
                range.maximum(),
                (bit, key) -> visitor.visitValue(bit, SortKey.ofInteger(key)));
        visitKeys(
                rowSet,
                decimalPrefix,
                NumericUtils.doubleToSortableLong(range.decimalMinimum()),
                NumericUtils.doubleToSortableLong(range.decimalMaximum()),
                (bit, key) -> visitor.visitValue(bit, SortKey.ofDecimal(NumericUtils.sortableLongToDouble(key))));
    }

    private void visitKeys(RowSet rowSet, byte[] prefix, long minimum, long maximum, KeyVisitor visitor) {
        AttributeIndex index = rowSet.rows().getAttributeIndex();
        if (index != null) {
            FieldIndex field = index.findField(prefix);
            if (field != null && field.dictionary() instanceof KeyDictionary.Integers keys) {
                new SortedRowScan(
                                field,
                                rowSet,
                                isAscending,
                                (bit, ordinal) ->
                                        visitor.visitKey(bit, keys.values().getLong(ordinal)))
                        .visitRows(keys.countBelow(minimum), keys.countThrough(maximum));
            }
            return;
        }
        RowSet.visitBits(rowSet.bits(), bit -> {
            byte[] terms = rowSet.rows().getAttributeTerms(rowSet.getSourceRow(bit));
            int start = AttributeTerms.findTerm(terms, 0, prefix);
            if (start >= 0) {
                long key = findFirstKey(terms, start, prefix);
                if (key >= minimum && key <= maximum) {
                    visitor.visitKey(bit, key);
                }
            }
            return true;
        });
    }

    /** Returns the key that sorts first among the terms from {@code firstStart} on. */
    private long findFirstKey(byte[] terms, int firstStart, byte[] prefix) {
        long firstKey = isAscending ? Long.MAX_VALUE : Long.MIN_VALUE;
        for (int start = firstStart; start >= 0; start = AttributeTerms.findNextTerm(terms, start, prefix)) {
            long key = AttributeTerms.readNumberKey(terms, start);
            firstKey = isAscending ? Math.min(firstKey, key) : Math.max(firstKey, key);
        }
        return firstKey;
    }
}
