package io.tidemark.index.filter;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Reads one field's integer values for a sort. */
public final class IntegerField {
    private final String field;
    private final boolean isAscending;
    private final byte[] termPrefix;

    @FunctionalInterface
    public interface ValueVisitor {
        /** Returns false if no row is needed that follows this one by value and then by id. */
        boolean visitValue(int bit, long value);
    }

    public IntegerField(String field, boolean isAscending) {
        this.field = field;
        this.isAscending = isAscending;
        byte[] term = AttributeTerms.encodeInteger(field, 0);
        termPrefix = Arrays.copyOf(term, term.length - Long.BYTES);
    }

    /** Visits the rows of one collection whose value is in [minimum, maximum], in no particular order. */
    public void visitValues(RowSet rowSet, long minimum, long maximum, ValueVisitor visitor) {
        AttributeIndex index = rowSet.selectIndex();
        if (index != null) {
            index.visitPostings(
                    AttributeTerms.encodeInteger(field, minimum),
                    AttributeTerms.encodeInteger(field, maximum),
                    isAscending,
                    rowSet.getSourceRow(0),
                    rowSet.bits(),
                    block -> (term, bit) -> visitor.visitValue(bit, block.getInteger(term)));
            return;
        }
        RowSet.visitBits(rowSet.bits(), bit -> {
            byte[] terms = rowSet.rows().getAttributeTerms(rowSet.getSourceRow(bit));
            int start = AttributeTerms.findTerm(terms, 0, termPrefix);
            if (start >= 0) {
                long value = AttributeTerms.decodeInteger(
                        MemorySegment.ofArray(terms), AttributeTerms.findTermEnd(terms, start));
                if (value >= minimum && value <= maximum) {
                    visitor.visitValue(bit, value);
                }
            }
            return true;
        });
    }
}
