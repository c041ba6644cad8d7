package io.tidemark.index.keyword.scan;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The rows of one block that the conditions of a query's text permit, and what they score besides their terms. */
public interface RowSelection {
    /** Returns the read-only visible rows that may match. */
    FixedBitSet getRows();

    /** Returns true if {@link #verifyRow} can fail. */
    boolean readsText();

    /** Returns true if one of {@link #getRows} passes the conditions on its text. */
    boolean verifyRow(int row);

    /** Returns the selected rows that may get the prefix score, or null if there are none. */
    @Nullable
    FixedBitSet getPrefixRows();

    double getPrefixScore(int row);
}
