package io.tidemark.index.keyword;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Selects the matches of one block that have a query term. */
final class MatchSelection implements RowSelection {
    private final BlockMatches matches;
    private final FixedBitSet rows;
    private final @Nullable FixedBitSet prefixRows;

    MatchSelection(BlockMatches matches) {
        this.matches = matches;
        rows = matches.rows.clone();
        rows.and(matches.termRows);
        FixedBitSet selectedPrefixRows = rows.clone();
        selectedPrefixRows.and(matches.prefixRows);
        prefixRows = selectedPrefixRows.scanIsEmpty() ? null : selectedPrefixRows;
    }

    QueryBlock toQueryBlock() {
        return new QueryBlock(matches.terms, this, (double) rows.cardinality() / rows.length());
    }

    @Override
    public RowMask getMask(BlockTerms terms) {
        return new RowMask(rows.getBits(), 0, rows.length());
    }

    @Override
    public int retainEligible(BlockTerms terms, int[] candidates, int count) {
        return count;
    }

    @Override
    public boolean verifyRow(int row) {
        return matches.verifyRow(row);
    }

    @Override
    public boolean readsText() {
        return matches.hasUnverifiedRows();
    }

    @Override
    public @Nullable FixedBitSet getPrefixRows() {
        return prefixRows;
    }

    @Override
    public double getPrefixScore(int row) {
        return matches.getPrefixScore(row);
    }
}
