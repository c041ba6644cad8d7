package io.tidemark.index.filter;

import static io.tidemark.index.filter.RowMatcher.RANDOM_READ_COST;

import io.tidemark.index.attribute.RowBatch.RowConsumer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A filter on the positions of a lane's {@link RowOrder}. It tests candidates against the attribute index until the tests of
 * all queries with this filter have cost as much as listing its matches. It then builds their {@link PositionSet}, and caches
 * it if the filter repeats. The total is thus at most about twice the cost of the better plan. For one query on one thread.
 */
public final class LaneFilter {
    /** Looking up the position of one of many ascending rows, and setting its bit. */
    private static final double POSITION_COST = 8;

    /** From this share of matches, ascending rows read the map of positions sequentially. */
    private static final double MIN_ASCENDING_SHARE = 1.0 / 32;

    private final RowMatches matches;
    private final RowOrder order;
    private final FilterCache.@Nullable Key cacheKey;
    private final int[] rows = new int[Long.SIZE];
    private final AtomicLong testCount;

    /** The number of tests that cost as much as building {@link #positions}. */
    private final long maxTestCount;

    private @Nullable PositionSet positions;

    LaneFilter(RowMatches matches, RowOrder order, FilterCache.@Nullable Key cacheKey) {
        this.matches = matches;
        this.order = order;
        this.cacheKey = cacheKey;
        positions = FilterCache.findMatches(cacheKey);
        testCount = FilterCache.getTestCount(positions == null ? cacheKey : null);
        maxTestCount = positions == null ? computeMaxTestCount(matches) : 0;
    }

    /** Returns the cached matches of {@code filter} among the {@code rowCount} rows of a collection from {@code startRow}, or null. */
    public static @Nullable PositionSet findCachedPositions(
            RowOrder order, int startRow, int rowCount, CompiledFilter filter) {
        return FilterCache.findMatches(FilterCache.createKey(order.orderId, startRow, rowCount, filter));
    }

    private static long computeMaxTestCount(RowMatches matches) {
        double conversionCost = POSITION_COST * matches.estimateRowCount();
        RowMatcher matcher = matches.getMatcher();
        return (long) ((matcher.estimateListCost() + conversionCost) / (RANDOM_READ_COST + matcher.estimateTestCost()));
    }

    /**
     * Returns the matching positions if they are cached or worth building, and otherwise null.
     *
     * @param expectedTestCount the number of candidates that the caller would test without them
     */
    public @Nullable PositionSet findPositions(long expectedTestCount) {
        return positions != null || expectedTestCount >= maxTestCount - testCount.get() ? getPositions() : null;
    }

    /** Returns the matching positions. With a selective filter, the time to build them follows their number. */
    public PositionSet getPositions() {
        if (positions == null) {
            PositionSetBuilder builder = new PositionSetBuilder(order.getPositionCount(), matches.estimateRowCount());
            RowConsumer consumer = (values, count) -> {
                order.convertToPositions(values, count);
                builder.addPositions(values, count);
                return true;
            };
            RowMatcher matcher = matches.getMatcher();
            if (matcher.estimateShare() >= MIN_ASCENDING_SHARE) {
                matcher.listAscending(consumer);
            } else {
                matcher.listMatches(consumer);
            }
            positions = builder.build();
            FilterCache.putMatches(cacheKey, positions);
        }
        return positions;
    }

    /** Sets bit {@code i} of the result if position {@code candidates[start + i]} matches, for a {@code count} of at most 64. */
    public long testPositions(int[] candidates, int start, int count) {
        PositionSet members = findPositions(count);
        if (members == null) {
            testCount.addAndGet(count);
            System.arraycopy(candidates, start, rows, 0, count);
            order.convertToRows(rows, count);
            return matches.testRows(rows, 0, count);
        }
        long mask = 0;
        for (int i = 0; i < count; i++) {
            int position = candidates[start + i];
            mask |= ((members.getWord(position >>> 6) >>> position) & 1) << i;
        }
        return mask;
    }

    /**
     * Removes the positions in {@code candidates[start, end)} that do not match, and returns the new end.
     *
     * @param payloads a value for each candidate, which moves with it
     */
    public int retainMatches(int[] candidates, int @Nullable [] payloads, int start, int end) {
        int newEnd = start;
        for (int index = start; index < end; index += Long.SIZE) {
            long mask = testPositions(candidates, index, Math.min(Long.SIZE, end - index));
            if (payloads != null) {
                RowMatcher.compactValues(payloads, index, mask, newEnd);
            }
            newEnd = RowMatcher.compactValues(candidates, index, mask, newEnd);
        }
        return newEnd;
    }
}
