package io.tidemark.index.keyword.condition;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.work.WorkMeter;
import io.tidemark.text.Bm25Formula;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one block that match a query with conditions. The index has no positions, so a row that has all tokens of
 * a phrase is <i>unverified</i> until {@link #verifyRow} reads its text. So is a row that may satisfy the prefix
 * clause only before stemming. Not thread-safe.
 */
final class BlockMatches {
    private static final int CONVERSIONS_PER_FILTER_TEST = 2;

    final BlockTerms terms;
    /** Null if the request has no filter, or if {@link #rows} all pass it. */
    @Nullable
    BlockFilter filter;

    /** The visible rows that pass the conditions or are unverified, whether they pass the filter or not. */
    final FixedBitSet rows;
    /** The rows that have a query term, whether they match or not. */
    final FixedBitSet termRows;
    /** The rows for which the prefix clause holds or is unverified, whether they match or not. */
    final FixedBitSet prefixRows;

    private final Match match;
    private final TextCheck phraseCheck;
    private final TextCheck prefixCheck;
    private @Nullable RowSet matchingRanks;

    /** A condition that postings cannot decide for {@code unverifiedRows}. */
    record TextCheck(FixedBitSet unverifiedRows, IntPredicate sourceRowVerifier) {}

    BlockMatches(
            BlockTerms terms,
            @Nullable BlockFilter filter,
            FixedBitSet rows,
            FixedBitSet termRows,
            FixedBitSet prefixRows,
            Match match,
            TextCheck phraseCheck,
            TextCheck prefixCheck) {
        this.terms = terms;
        this.filter = filter;
        this.rows = rows;
        this.termRows = termRows;
        this.prefixRows = prefixRows;
        this.match = match;
        this.phraseCheck = phraseCheck;
        this.prefixCheck = prefixCheck;
    }

    boolean hasUnverifiedRows() {
        return !phraseCheck.unverifiedRows().scanIsEmpty()
                || !prefixCheck.unverifiedRows().scanIsEmpty();
    }

    /** Returns true if the row matches. Otherwise it is removed from {@link #rows}. */
    boolean verifyRow(int row) {
        verifyPrefix(row);
        if (rows.get(row) && failsCheck(phraseCheck, row)) {
            rows.clear(row);
        }
        return rows.get(row);
    }

    private void verifyPrefix(int row) {
        if (failsCheck(prefixCheck, row)) {
            prefixRows.clear(row);
            if (match == Match.ALL || (match == Match.ANY && !termRows.get(row))) {
                rows.clear(row);
            }
        }
    }

    /** Reads the row's text only if it is still unverified. */
    private boolean failsCheck(TextCheck check, int row) {
        return check.unverifiedRows().getAndClear(row)
                && !check.sourceRowVerifier().test(terms.getBlock().toSourceRow(row));
    }

    /** Returns the rows without a query term that, once verified, may match with {@code prefixScore}. */
    FixedBitSet findRowsWithoutTerms(double prefixScore) {
        FixedBitSet candidates = prefixRows.clone();
        if (prefixScore == 0) {
            candidates.flip(0, candidates.length());
            if (match == Match.FILTER) {
                candidates.or(prefixCheck.unverifiedRows());
            }
        }
        candidates.and(rows);
        candidates.andNot(termRows);
        return candidates;
    }

    void verifyAllRows() {
        FixedBitSet unverifiedRows = phraseCheck.unverifiedRows().clone();
        unverifiedRows.or(prefixCheck.unverifiedRows());
        // Stored text is read fastest by rank.
        RowSet.visitBits(findRanks(unverifiedRows), rank -> {
            verifyRow(terms.getBlock().fromRank(rank));
            return true;
        });
    }

    double getPrefixScore(int row) {
        verifyPrefix(row);
        return prefixRows.get(row) ? Bm25Formula.PREFIX_SCORE : 0;
    }

    /** Returns the ranks of those of {@code blockRows} that pass the filter. */
    FixedBitSet findRanks(FixedBitSet blockRows) {
        return RankSets.findRanks(terms.getBlock(), blockRows, filter);
    }

    /** Applies the filter to {@link #rows} if listing its rows is cheaper than converting those to ranks. */
    private void applyListedFilter() {
        PositionSet filterRows =
                filter == null ? null : filter.findRows(rows.cardinality() / CONVERSIONS_PER_FILTER_TEST);
        if (filterRows != null) {
            rows.and(filterRows.toBits());
            filter = null;
        }
    }

    /** Requires {@link #verifyAllRows}. */
    int countMatches() {
        applyListedFilter();
        return (filter == null ? rows : toRowSet().bits()).cardinality();
    }

    /** Returns the read-only ranks of the rows that passed the filter and, at the first call, were in {@link #rows}. */
    RowSet toRowSet() {
        WorkMeter.recordWork(rows.length());
        if (matchingRanks == null) {
            applyListedFilter();
            matchingRanks = new RowSet(terms.getBlock().rows, findRanks(rows), terms.getBlock()::getSourceRowAtRank);
        }
        return matchingRanks;
    }

    /**
     * Visits the {@code ranks} that can follow {@code afterId}. Once {@code visitor} returns false, it skips those
     * that are known to have a higher id.
     */
    void visitById(FixedBitSet ranks, @Nullable ByteString afterId, IntPredicate visitor) {
        Block block = terms.getBlock();
        boolean isInIdOrder = block.hasSourceRowsInIdOrder();
        IntPredicate isAfter =
                rank -> afterId == null || block.rows.compareId(block.getSourceRowAtRank(rank), afterId) > 0;
        if (isInIdOrder && afterId != null) {
            ranks.clear(0, Columns.findFirst(0, ranks.length(), isAfter));
        }
        RowSet.visitBits(ranks, rank -> !isAfter.test(rank) || visitor.test(rank) || !isInIdOrder);
    }
}
