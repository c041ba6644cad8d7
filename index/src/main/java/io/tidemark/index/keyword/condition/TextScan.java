package io.tidemark.index.keyword.condition;

import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.spi.RowSet;
import java.util.function.Predicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Looks for one row whose text satisfies a condition that postings cannot decide. */
public final class TextScan {
    private TextScan() {}

    /** Reads only the visible rows that have one of {@code terms} and pass {@code filter}. */
    public static boolean hasMatchingRow(
            BlockTerms terms, @Nullable BlockFilter filter, Predicate<ByteString> condition) {
        if (!terms.hasPostings()) {
            return false;
        }
        FixedBitSet rows = new FixedBitSet(terms.getRowCount());
        for (int term = 0; term < terms.postings().length; term++) {
            terms.addTermRows(term, rows);
        }
        rows.and(terms.snapshot().findVisibleRows());
        boolean[] isMatched = {false};
        // Stored text is read fastest by rank.
        RowSet.visitBits(RankSets.findRanks(terms.getBlock(), rows, filter), rank -> {
            ByteString text = terms.textReader().apply(terms.getBlock().getSourceRowAtRank(rank));
            isMatched[0] = condition.test(text);
            return !isMatched[0];
        });
        return isMatched[0];
    }
}
