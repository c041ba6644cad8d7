package io.tidemark.index.keyword;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The rows of a block that a scan may return, and what they score besides their terms. */
sealed interface RowSelection permits SourceFilter, MatchSelection {
    /** Returns the estimated share of rows that are selected. */
    double getMatchingShare();

    /** Sets one bit for each row of the block that may be selected, and clears the rest of the last word. */
    void fillRowMask(BlockTerms terms, long[] rowMask);

    /** Returns true if the row is selected and visible. */
    boolean isEligible(BlockTerms terms, int row);

    /** Returns true if {@link #isEligible} may read a row's text, so that it should follow scoring. */
    default boolean readsText() {
        return false;
    }

    /** Returns the selected rows that get the prefix score, or null if there are none. */
    default @Nullable FixedBitSet getPrefixRows() {
        return null;
    }
}
