package io.tidemark.index.keyword;

import io.tidemark.api.proto.Filter;
import io.tidemark.index.filter.RowSet;
import io.tidemark.index.spi.Rows;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** One query's filter on one source. A segment masks rows with a bit set, and a head tests its candidates. */
final class SourceFilter implements RowSelection {
    /** A block's share of matches is estimated from one in this many words, unless matches are rarer than the share. */
    private static final int SAMPLE_STRIDE = 128;

    private static final double MIN_SAMPLED_SHARE = 1.0 / 64;

    private final Rows.@Nullable RowFilter filter;
    private final @Nullable FixedBitSet bits;
    private final int startRow;
    private final double matchingShare;

    SourceFilter(Rows rows, long collectionId, @Nullable Filter condition) {
        if (condition == null) {
            filter = null;
            bits = null;
            startRow = 0;
            matchingShare = 1;
        } else {
            Rows.RowRange range = rows.getRange(collectionId);
            filter = rows.compileFilter(collectionId, condition);
            bits = filter.getBits();
            startRow = range.startRow();
            matchingShare = bits == null ? 0 : (double) filter.estimateRowCount() / range.getRowCount();
        }
    }

    boolean isEmpty() {
        return bits != null && matchingShare == 0;
    }

    /**
     * Adds the block unless no row of it matches. The share of a head without a bit set is unknown and counts as 0: heads are
     * scanned last, and expecting too many matches in them would make the predicted threshold too high.
     */
    void addBlock(BlockTerms terms, List<QueryBlock> blocks) {
        double share = matchingShare;
        if (bits != null && terms.rowCount < bits.length()) {
            // Matches are often clustered, as those of a time range are if ids grow with time.
            RowMask mask = getMask(terms);
            if (mask.hasOnlyEmptyWords()) {
                return;
            }
            if (matchingShare >= MIN_SAMPLED_SHARE) {
                share = mask.sampleShare(SAMPLE_STRIDE);
                share = share > 0 ? share : mask.sampleShare(1);
            }
        }
        blocks.add(new QueryBlock(terms, this, share));
    }

    @Override
    public RowMask getMask(BlockTerms terms) {
        return bits == null
                ? new RowMask(null, 0, terms.rowCount)
                : new RowMask(bits.getBits(), terms.block.toSourceRow(0) - startRow, terms.rowCount);
    }

    @Override
    public int retainEligible(BlockTerms terms, int[] candidates, int count) {
        int visibleCount = terms.block.liveCounts.retainVisibleRows(terms, candidates, count);
        if (filter == null || bits != null) {
            return visibleCount;
        }
        int retainedCount = 0;
        for (int i = 0; i < visibleCount; i++) {
            if (filter.test(terms.block.toSourceRow(ImpactKernels.getRow(candidates[i])))) {
                candidates[retainedCount++] = candidates[i];
            }
        }
        return retainedCount;
    }

    /** Clears the bits of the block's rows that do not match. */
    void retainMatches(BlockTerms terms, FixedBitSet rows) {
        if (bits != null) {
            RowMask mask = getMask(terms);
            long[] words = rows.getBits();
            for (int i = 0; i < words.length; i++) {
                words[i] &= mask.getWord(Long.SIZE * i);
            }
        } else if (filter != null) {
            RowSet.visitBits(rows, row -> {
                if (!filter.test(terms.block.toSourceRow(row))) {
                    rows.clear(row);
                }
                return true;
            });
        }
    }
}
