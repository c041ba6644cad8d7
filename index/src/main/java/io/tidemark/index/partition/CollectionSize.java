package io.tidemark.index.partition;

import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.spi.Rows;

/** A collection's live documents, and the uncompressed size of their ids, texts, attributes and vectors. */
public record CollectionSize(long documentCount, long sizeBytes) {
    public static final CollectionSize EMPTY = new CollectionSize(0, 0);

    /** The size is exact up to this many rows in a source, and otherwise that of a sample. */
    private static final int MAX_SAMPLE_ROW_COUNT = 512;

    public CollectionSize addSize(CollectionSize other) {
        return new CollectionSize(documentCount + other.documentCount, sizeBytes + other.sizeBytes);
    }

    /** Requires a source with stored text. */
    static CollectionSize estimateSize(RowSource source, long collectionId, long snapshotTs) {
        Rows rows = source.getRows();
        int documentCount = source.mayHaveVisibleRows(snapshotTs) ? rows.countVisibleRows(collectionId, snapshotTs) : 0;
        if (documentCount == 0) {
            return EMPTY;
        }
        RowRange range = rows.getRange(collectionId);
        int[] collectionRows = rows.findCollectionRows(collectionId, range.endRow());
        int rowCount = collectionRows == null ? range.endRow() - range.startRow() : collectionRows.length;
        int sampleCount = Math.min(rowCount, MAX_SAMPLE_ROW_COUNT);
        long sampledBytes = 0;
        int visibleCount = 0;
        long visibleBytes = 0;
        for (int sample = 0; sample < sampleCount; sample++) {
            int index = (int) ((long) sample * rowCount / sampleCount);
            int row = collectionRows == null ? range.startRow() + index : collectionRows[index];
            long sizeBytes = source.measureRowBytes(row);
            sampledBytes += sizeBytes;
            if (rows.isVisible(row, snapshotTs)) {
                visibleCount++;
                visibleBytes += sizeBytes;
            }
        }
        return new CollectionSize(
                documentCount,
                visibleCount == 0
                        ? sampledBytes * documentCount / sampleCount
                        : visibleBytes * documentCount / visibleCount);
    }
}
