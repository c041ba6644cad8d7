package io.tidemark.index.keyword;

import io.tidemark.api.proto.Filter;
import io.tidemark.index.filter.RowSet;
import io.tidemark.index.spi.Rows;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** One query's filter on one source. A segment masks rows with a bit set, and a head tests its candidates. */
final class SourceFilter implements RowSelection {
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
     * Returns the estimated share of rows that match. It is 0 for a filtered head, where it is unknown: heads are
     * scanned last, and expecting too many matches in them would make the predicted threshold too high.
     */
    @Override
    public double getMatchingShare() {
        return matchingShare;
    }

    @Override
    public boolean isEligible(BlockTerms terms, int row) {
        int sourceRow = terms.block.toSourceRow(row);
        return testRow(sourceRow) && terms.block.rows.isVisible(sourceRow, terms.snapshotTs);
    }

    private boolean testRow(int sourceRow) {
        return filter == null || filter.test(sourceRow);
    }

    @Override
    public void fillRowMask(BlockTerms terms, long[] rowMask) {
        int wordCount = FixedBitSet.bits2words(terms.rowCount);
        if (bits == null) {
            Arrays.fill(rowMask, 0, wordCount, -1L);
        } else {
            long[] words = bits.getBits();
            int firstBit = terms.block.toSourceRow(0) - startRow;
            for (int i = 0, word = firstBit / Long.SIZE; i < wordCount; i++, word++) {
                long nextWord = word + 1 < words.length ? words[word + 1] : 0;
                rowMask[i] = (words[word] >>> firstBit) | (nextWord << 1 << ~firstBit);
            }
        }
        rowMask[wordCount - 1] &= -1L >>> -terms.rowCount;
    }

    /** Clears the bits of the block's rows that do not match. */
    void retainMatches(BlockTerms terms, FixedBitSet rows) {
        if (bits != null) {
            FixedBitSet mask = new FixedBitSet(terms.rowCount);
            fillRowMask(terms, mask.getBits());
            rows.and(mask);
        } else if (filter != null) {
            RowSet.visitBits(rows, row -> {
                if (!testRow(terms.block.toSourceRow(row))) {
                    rows.clear(row);
                }
                return true;
            });
        }
    }
}
