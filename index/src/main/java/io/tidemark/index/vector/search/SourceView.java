package io.tidemark.index.vector.search;

import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.store.VectorTable;

/**
 * One collection in one source at one snapshot.
 *
 * @param startSlot with {@code endSlot}, a range of the table that holds the collection's rows, and in a head also those of others
 */
record SourceView(
        Rows rows,
        VectorTable table,
        boolean isHead,
        long collectionId,
        long snapshotTs,
        int startSlot,
        int endSlot,
        int visibleRowCount) {
    int getSlotCount() {
        return endSlot - startSlot;
    }

    TableScan.Range createRange(int windowBlockCount) {
        return new TableScan.Range(table, startSlot, endSlot, windowBlockCount);
    }

    void retainVisibleRows(RowBuffer buffer) {
        int keptCount = 0;
        for (int start = 0; start < buffer.count; start += Long.SIZE) {
            long visible =
                    rows.findVisibleRows(buffer.rows, start, Math.min(Long.SIZE, buffer.count - start), snapshotTs);
            keptCount = buffer.moveRows(start, visible, keptCount);
        }
        buffer.count = keptCount;
    }
}
