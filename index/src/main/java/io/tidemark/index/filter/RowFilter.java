package io.tidemark.index.filter;

import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Defined on the rows of the collection's range. */
public interface RowFilter extends IntPredicate {
    /** Returns an upper estimate of the number of matching rows. */
    int estimateRowCount();

    /**
     * Returns the read-only matches, with bit 0 for the range's start row. In a head, they can include later rows, and
     * are null unless all rows are in the collection.
     */
    @Nullable
    FixedBitSet getBits();
}
