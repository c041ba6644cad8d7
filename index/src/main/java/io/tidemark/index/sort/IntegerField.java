package io.tidemark.index.sort;

import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.spi.RowSet;
import java.util.OptionalLong;

/** Reads one field's integer values for a sort. */
public final class IntegerField {
    private final boolean isAscending;
    private final byte[] termPrefix;

    @FunctionalInterface
    public interface ValueVisitor {
        /** Returns false if no row is needed that follows this one by value and then by id. */
        boolean visitValue(int bit, long value);
    }

    public IntegerField(String field, boolean isAscending) {
        this.isAscending = isAscending;
        termPrefix = AttributeTerms.encodePrefix(field, AttributeTerms.INTEGER);
    }

    /** Visits the rows of one collection whose value is in [minimum, maximum], in no particular order. */
    public void visitValues(RowSet rowSet, long minimum, long maximum, ValueVisitor visitor) {
        AttributeIndex index = rowSet.rows().getAttributeIndex();
        if (index != null) {
            FieldIndex field = index.findField(termPrefix);
            if (field != null && field.dictionary() instanceof KeyDictionary.Integers integers) {
                new SortedRowScan(
                                field,
                                rowSet,
                                isAscending,
                                (bit, ordinal) -> visitor.visitValue(
                                        bit, integers.values().getLong(ordinal)))
                        .visitRows(integers.countBelow(minimum), integers.countThrough(maximum));
            }
            return;
        }
        RowSet.visitBits(rowSet.bits(), bit -> {
            OptionalLong value =
                    AttributeTerms.findInteger(rowSet.rows().getAttributeTerms(rowSet.getSourceRow(bit)), termPrefix);
            if (value.isPresent() && value.getAsLong() >= minimum && value.getAsLong() <= maximum) {
                visitor.visitValue(bit, value.getAsLong());
            }
            return true;
        });
    }
}
