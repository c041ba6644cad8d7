package io.tidemark.index.keyword.condition;

import io.tidemark.index.keyword.scan.RowSelection;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Selects the matches of one block that have a query term. */
final class MatchSelection implements RowSelection {
    private final BlockMatches matches;
    private final FixedBitSet rows;
    private final @Nullable FixedBitSet prefixRows;
    private final boolean readsText;

    MatchSelection(BlockMatches matches) {
        this.matches = matches;
        rows = matches.rows.clone();
        rows.and(matches.termRows);
        prefixRows = rows.intersects(matches.prefixRows) ? matches.prefixRows : null;
        readsText = matches.hasUnverifiedRows();
    }

    @Override
    public FixedBitSet getRows() {
        return rows;
    }

    @Override
    public boolean verifyRow(int row) {
        return matches.verifyRow(row);
    }

    @Override
    public boolean readsText() {
        return readsText;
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
