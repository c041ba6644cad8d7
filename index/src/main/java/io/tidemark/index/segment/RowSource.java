package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.util.IdentityHashMap;

/** A head or a segment: one partition's operations in (afterTs, throughTs], with their rows and components. */
public abstract sealed class RowSource permits HeadSource, Segment {
    /** Filled before the source is published to readers. */
    final IdentityHashMap<IndexComponent<?>, Object> indexes = new IdentityHashMap<>(4);

    RowSource() {}

    abstract RowTable getRowTable();

    /** Identifies the source among those of its partition. */
    public abstract String getName();

    public abstract long getAfterTs();

    public abstract long getThroughTs();

    /** Returns true if every row is ended, and a newer operation therefore never concerns this source. */
    public abstract boolean isHistory();

    /** Returns the number of recorded operations above the timestamp through which rows are hidden. */
    public abstract long getOperationCount();

    public final Rows getRows() {
        return getRowTable();
    }

    /** Requires a source with at least one row. */
    @SuppressWarnings("unchecked")
    public final <I> I getIndex(IndexComponent<I> component) {
        Object index = indexes.get(component);
        if (index == null) {
            throw new IllegalArgumentException(
                    "Source " + getName() + " has no component " + component.getFileExtension());
        }
        return (I) index;
    }

    /** Returns false only if no row is visible at {@code snapshotTs}. */
    public final boolean mayHaveVisibleRows(long snapshotTs) {
        RowTable rows = getRowTable();
        int endedCount = rows.countEndedRows();
        return snapshotTs > getAfterTs()
                && (endedCount < rows.getRowCount()
                        || (endedCount > 0 && rows.getEndTs(rows.getEndedRow(endedCount - 1)) > snapshotTs));
    }

    /** Returns the key's row that is visible at {@code snapshotTs}, or -1. */
    public final int findVisibleRow(DocumentKey key, long snapshotTs) {
        int row = getRowTable().findRow(key, snapshotTs);
        return row >= 0 && getRowTable().isVisible(row, snapshotTs) ? row : -1;
    }

    /** Returns a serialized {@code Attributes} message. */
    public final ByteString getAttributes(int row) {
        return getRowTable().getAttributes(row);
    }

    /** Ends the key's live row and returns true, if this source has it. Only the partition's writer calls this. */
    public final boolean endLiveRow(DocumentKey key, long endTs) {
        int row = isHistory() ? -1 : getRowTable().findLiveRow(key);
        if (row >= 0) {
            getRowTable().endRow(row, endTs);
        }
        return row >= 0;
    }
}
