package io.tidemark.index.keyword;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The rows of a block that a scan may return, and what they score besides their terms. */
sealed interface RowSelection permits SourceFilter, MatchSelection {
    /** Returns the rows that may be selected. */
    RowMask getMask(BlockTerms terms);

    /** Retains those of {@code count} candidates from the mask that are selected and visible, and returns their number. */
    int retainEligible(BlockTerms terms, int[] candidates, int count);

    /** Returns true if {@link #verifyRow} can fail. */
    default boolean readsText() {
        return false;
    }

    /** Returns true if an eligible row passes the conditions on its text. */
    default boolean verifyRow(int row) {
        return true;
    }

    /** Returns the selected rows that may get the prefix score, or null if there are none. */
    default @Nullable FixedBitSet getPrefixRows() {
        return null;
    }

    default double getPrefixScore(int row) {
        return 0;
    }
}
