package io.tidemark.index.filter;

/**
 * A lane's own numbering of a segment's rows, or of one collection's rows in it. A row has at most one <i>position</i>. The
 * instance identifies the order in the {@link FilterCache}, so a lane creates it once, and the mapping never changes.
 */
public abstract class RowOrder {
    final long orderId = FilterCache.allocateOrderId();

    protected RowOrder() {}

    /** Returns a number above every position. */
    public abstract int getPositionCount();

    /** Replaces each position in {@code values[0, count)} with its source row, or with -1 if it has none. */
    public abstract void convertToRows(int[] values, int count);

    /** Replaces each source row in {@code values[0, count)} with its position, or with -1 if it has none. */
    public abstract void convertToPositions(int[] values, int count);
}
