package io.tidemark.index.vector.search;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.store.VectorTable;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One collection in one source at one snapshot.
 *
 * @param startSlot with {@code endSlot}, a range of the table that holds the collection's rows, and in a head also those of others
 * @param collectionRows the ascending rows of the collection, visible or not; null if the range has no others
 */
@SuppressWarnings("ArrayRecordComponent")
record SourceView(
        Rows rows,
        VectorTable table,
        boolean isHead,
        long collectionId,
        long snapshotTs,
        int startSlot,
        int endSlot,
        int visibleRowCount,
        int @Nullable [] collectionRows) {
    /** Counts the collection's rows, visible or not. */
    int getRowCount() {
        return collectionRows == null ? getSlotCount() : collectionRows.length;
    }

    int getSlotCount() {
        return endSlot - startSlot;
    }

    SlotRange getRange() {
        return new SlotRange(table, startSlot, endSlot);
    }

    /** Returns the collection's visible rows that have one of {@code ids}. */
    int[] findRows(Set<ByteString> ids) {
        int startRow = rows.getRange(collectionId).startRow();
        int endRow = rows.getRange(collectionId).endRow();
        IntStream versions = isHead
                ? (collectionRows == null ? IntStream.range(startRow, endRow) : IntStream.of(collectionRows))
                        .filter(row -> rows.getCollectionId(row) == collectionId && ids.contains(rows.getId(row)))
                : ids.stream()
                        .flatMapToInt(id -> IntStream.iterate(
                                Columns.findFirst(startRow, endRow, row -> rows.compareId(row, id) >= 0),
                                row -> row < endRow && rows.compareId(row, id) == 0,
                                row -> row + 1));
        return versions.filter(row -> rows.isVisible(row, snapshotTs)).toArray();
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
