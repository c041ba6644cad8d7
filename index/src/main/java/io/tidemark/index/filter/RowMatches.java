package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowRange;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one collection in one source that match a filter, whether or not they are visible. Any other number, such as -1
 * or a row that a head appends later, does not match. For one query on one thread.
 */
public final class RowMatches implements RowFilter {
    private final CompiledFilter filter;
    private final FilterCache.@Nullable Key cacheKey;
    private final int[] singleRow = new int[1];
    private RowMatcher matcher;

    RowMatches(RowMatcher matcher, CompiledFilter filter, FilterCache.@Nullable Key cacheKey) {
        this.matcher = matcher;
        this.filter = filter;
        this.cacheKey = cacheKey;
    }

    public static RowMatches wrapFilter(
            RowRange range, RowFilter rowFilter, IntPredicate isInCollection, CompiledFilter filter) {
        if (rowFilter instanceof RowMatches matches) {
            return matches;
        }
        FixedBitSet bits = rowFilter.getBits();
        return new RowMatches(
                bits != null
                        ? new BitmapMatcher(range.startRow(), bits, rowFilter.estimateRowCount())
                        : new PredicateMatcher(range, isInCollection.and(rowFilter)),
                filter,
                null);
    }

    /** Returns the rows that can match. */
    public RowRange getRange() {
        return matcher.range;
    }

    /**
     * Returns 0 only if no row matches. Otherwise the estimate can be too low or too high, and depends on the source's layout,
     * so it may choose between plans but must not change an answer.
     */
    @Override
    public int estimateRowCount() {
        return Math.min(getMaxRowCount(), Math.max(1, (int) Math.round(matcher.estimateRowCount())));
    }

    /** Returns a lower bound of the number of matches. */
    public int getMinRowCount() {
        return matcher.getMinRowCount();
    }

    /** Returns an upper bound of the number of matches. */
    public int getMaxRowCount() {
        return matcher.getMaxRowCount();
    }

    /** Several times slower for each row than {@link #testRows}, whose cache misses overlap. */
    @Override
    public boolean test(int row) {
        singleRow[0] = row;
        return testRows(singleRow, 0, 1) != 0;
    }

    /** Sets bit {@code i} of the result if {@code rows[start + i]} matches, for a {@code count} of at most 64. */
    public long testRows(int[] rows, int start, int count) {
        int startRow = getRange().startRow();
        int lastRow = getRange().endRow() - 1;
        int signs = 0;
        for (int i = start; i < start + count; i++) {
            signs |= (rows[i] - startRow) | (lastRow - rows[i]);
        }
        long candidates = count == 0 ? 0 : -1L >>> -count;
        for (int i = 0; signs < 0 && i < count; i++) {
            candidates ^= (long) (((rows[start + i] - startRow) | (lastRow - rows[start + i])) >>> 31) << i;
        }
        return matcher.testRows(rows, start, candidates);
    }

    /**
     * Returns the matches that are visible at {@code snapshotTs} in ascending order, or null if there are more than {@code limit}.
     * It then stops early.
     */
    public int @Nullable [] listVisibleRows(RowVisibility source, long snapshotTs, int limit) {
        DistinctRows distinctRows = new DistinctRows(getRange(), estimateRowCount(), limit);
        boolean isComplete = matcher.listMatches((rows, count) -> {
            int end = 0;
            for (int start = 0; start < count; start += Long.SIZE) {
                long visible = source.findVisibleRows(rows, start, Math.min(Long.SIZE, count - start), snapshotTs);
                end = RowMatcher.compactValues(rows, start, visible, end);
            }
            return distinctRows.addRows(rows, end);
        });
        return isComplete ? distinctRows.toArray() : null;
    }

    /**
     * Returns the read-only matches, with bit 0 for the start row of {@link #getRange}. The time follows the size of that range,
     * unless the filter repeats and its bitmap is cached.
     */
    @Override
    public FixedBitSet getBits() {
        computeBitmap();
        return matcher.toBits();
    }

    /** Clears the bits of the rows that do not match. {@code bits} covers a part of {@link #getRange}, from {@code startRow}. */
    public void retainMatches(int startRow, FixedBitSet bits) {
        FixedBitSet matches = new FixedBitSet(bits.length());
        matcher.addMatches(startRow, matches);
        bits.and(matches);
    }

    /** Makes all counts exact. */
    void computeBitmap() {
        if (!(matcher instanceof BitmapMatcher)) {
            PositionSet matches = FilterCache.findMatches(cacheKey);
            if (matches == null) {
                matches = PositionSet.wrapBits(matcher.toBits());
                // A bitmap of a few postings would only evict the ones that are expensive to build.
                if (cacheKey != null && matcher.estimateBitmapCost() >= matcher.estimatePassCost()) {
                    FilterCache.putMatches(cacheKey, matches);
                }
            }
            matcher = new BitmapMatcher(getRange().startRow(), matches.toBits(), matches.getMemberCount());
        }
    }

    /** Returns these matches by position in {@code order}. The source must be a segment. */
    public LaneFilter toLaneFilter(RowOrder order) {
        return new LaneFilter(
                this,
                order,
                FilterCache.createKey(
                        order.orderId, getRange().startRow(), getRange().getRowCount(), filter));
    }

    RowMatcher getMatcher() {
        return matcher;
    }
}
