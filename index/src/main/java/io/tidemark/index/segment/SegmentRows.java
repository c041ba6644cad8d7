package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.stored.ValueColumn;
import io.tidemark.index.stored.ValueReader;
import io.tidemark.index.work.WorkMeter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of a segment, by collection, id and commit timestamp, read from the body of its rows file. */
final class SegmentRows implements RowTable {
    private static final RowRange EMPTY_RANGE = new RowRange(0, 0);

    private final MemoryReader memoryReader;
    private final KeyTable keys;
    private final int[] collectionFirstRows;
    private final MemorySegment idBytes;
    /** Includes the following sections, so that a word can be read at any byte of an id. */
    private final MemorySegment paddedIdBytes;

    private final PackedColumn idOffsets;
    private final PackedColumn idLengths;
    private final PackedColumn commitTimestamps;
    private final PackedColumn sortedCommitTimestamps;
    private final ValueColumn attributes;
    private final AttributeIndex attributeIndex;
    private final EndTimestamps ends;
    private final int rowCount;
    private final int collectionCount;
    private final long maxCommitTs;

    /** Rows that committed at or below {@code hiddenThroughTs} end at their own commit timestamp: no snapshot has them. */
    SegmentRows(MemorySegment body, long hiddenThroughTs, Arena arena) {
        memoryReader = MemoryReader.forMemory(body);
        keys = new KeyTable(body);
        collectionFirstRows = RowsSection.COLLECTION_FIRST_ROWS.readInts(body);
        idBytes = RowsSection.ID_BYTES.sliceBody(body);
        paddedIdBytes = body.asSlice(idBytes.address() - body.address());
        idOffsets = RowsSection.ROW_ID_OFFSETS.openColumn(body);
        idLengths = RowsSection.ROW_ID_LENGTHS.openColumn(body);
        commitTimestamps = RowsSection.COMMIT_TIMESTAMPS.openColumn(body);
        sortedCommitTimestamps = RowsSection.SORTED_COMMIT_TIMESTAMPS.openColumn(body);
        attributes = new ValueColumn(RowsSection.ATTRIBUTES.sliceBody(body));
        rowCount = commitTimestamps.size();
        if (rowCount != idOffsets.size() || rowCount != keys.getFirstRow(keys.getKeyCount())) {
            throw new IllegalArgumentException("The ids do not match the " + rowCount + " commit timestamps");
        }
        collectionCount = keys.getCollectionCount();
        attributeIndex = new AttributeIndex(RowsSection.ATTRIBUTE_INDEX.sliceBody(body), rowCount);
        ends = new EndTimestamps(rowCount, collectionCount, arena);
        maxCommitTs = IntStream.rangeClosed(1, collectionCount)
                .filter(next -> collectionFirstRows[next] > collectionFirstRows[next - 1])
                .mapToLong(next -> sortedCommitTimestamps.getLong(collectionFirstRows[next] - 1))
                .max()
                .orElse(0);
        loadEnds(RowsSection.END_LOG.sliceBody(body), hiddenThroughTs);
    }

    private void loadEnds(MemorySegment storedLog, long hiddenThroughTs) {
        try (Arena scratch = Arena.ofConfined()) {
            PendingEnds hiddenRows = new PendingEnds(scratch);
            for (int row = 0; hiddenThroughTs > 0 && row < rowCount; row++) {
                long commitTs = getCommitTs(row);
                if (commitTs <= hiddenThroughTs) {
                    hiddenRows.addEnd(row, commitTs);
                }
            }
            hiddenRows.applyEnds(this);
        }
        for (long index = 0; index < Columns.countLongs(storedLog); index += 2) {
            int row = (int) memoryReader.readLongAtIndex(storedLog, index + 1);
            if (getEndTs(row) == NOT_ENDED) {
                endRow(row, memoryReader.readLongAtIndex(storedLog, index));
            }
        }
    }

    double sampleOperations(long throughTs) {
        return keys.sampleOperations(throughTs);
    }

    long countOperations(long afterTs) {
        return keys.countOperations(afterTs);
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public long getCollectionId(int row) {
        return keys.getCollectionId(getCollection(row));
    }

    private int getCollection(int row) {
        return Columns.findFirst(1, collectionCount, index -> collectionFirstRows[index] > row) - 1;
    }

    @Override
    public RowRange getRange(long collectionId) {
        int collection = keys.findCollection(collectionId);
        return collection < 0
                ? EMPTY_RANGE
                : new RowRange(collectionFirstRows[collection], collectionFirstRows[collection + 1]);
    }

    @Override
    public ByteString getId(int row) {
        return UnsafeByteOperations.unsafeWrap(copyId(row));
    }

    private byte[] copyId(int row) {
        long start = idOffsets.getLong(row);
        return memoryReader.copyRange(idBytes, start, start + idLengths.getInt(row));
    }

    @Override
    public long getIdPrefix(int row) {
        int length = idLengths.getInt(row);
        long word = Long.reverseBytes(memoryReader.readLong(paddedIdBytes, idOffsets.getLong(row)));
        return length < Long.BYTES ? word & ~(-1L >>> (Byte.SIZE * length)) : word;
    }

    @Override
    public int compareId(int row, ByteString id) {
        long start = idOffsets.getLong(row);
        int length = idLengths.getInt(row);
        long word = 0;
        for (int index = 0, commonLength = Math.min(length, id.size()); index < commonLength; index++) {
            word = index % Long.BYTES == 0 ? memoryReader.readLong(paddedIdBytes, start + index) : word >>> Byte.SIZE;
            int order = Byte.compareUnsigned((byte) word, id.byteAt(index));
            if (order != 0) {
                return order;
            }
        }
        return length - id.size();
    }

    @Override
    public long getCommitTs(int row) {
        return commitTimestamps.getLong(row);
    }

    @Override
    public long getEndTs(int row) {
        return ends.getEndTs(row);
    }

    @Override
    public ByteString getAttributes(int row) {
        return WorkMeter.recordValue(attributes.getValue(row));
    }

    @Override
    public AttributeIndex getAttributeIndex() {
        return attributeIndex;
    }

    @Override
    public boolean isVisible(int row, long snapshotTs) {
        return snapshotTs < ends.getEndTs(row) && (snapshotTs >= maxCommitTs || getCommitTs(row) <= snapshotTs);
    }

    @Override
    public long findVisibleRows(int[] rows, int startIndex, int count, long snapshotTs) {
        return snapshotTs >= maxCommitTs
                ? ends.findLiveRows(rows, startIndex, count, snapshotTs)
                : RowTable.super.findVisibleRows(rows, startIndex, count, snapshotTs);
    }

    @Override
    public long getMaxCommitTs() {
        return maxCommitTs;
    }

    @Override
    public long getLastEndTs() {
        return ends.getLastEndTs();
    }

    @Override
    public int getAttributeSizeBytes(int row) {
        return attributes.getSizeBytes(row);
    }

    @Override
    public int countEndedRows(long collectionId, long snapshotTs) {
        int collection = keys.findCollection(collectionId);
        return collection < 0 ? 0 : ends.countEndedRows(collection, collectionFirstRows[collection], snapshotTs);
    }

    @Override
    public int getEndedRow(RowRange range, int endLogIndex) {
        return ends.getEndedRow(range.startRow(), endLogIndex);
    }

    @Override
    public int countVisibleRows(long collectionId, long snapshotTs) {
        int collection = keys.findCollection(collectionId);
        if (collection < 0) {
            return 0;
        }
        int startRow = collectionFirstRows[collection];
        int endIndex = collectionFirstRows[collection + 1];
        if (snapshotTs < maxCommitTs) {
            endIndex =
                    Columns.findFirst(startRow, endIndex, index -> sortedCommitTimestamps.getLong(index) > snapshotTs);
        }
        return endIndex - startRow - ends.countEndedRows(collection, startRow, snapshotTs);
    }

    @Override
    public RowFilter evaluateFilter(long collectionId, CompiledFilter filter) {
        return attributeIndex.evaluateFilter(getRange(collectionId), filter, this::getAttributes);
    }

    @Override
    public int findRow(DocumentKey key, long timestamp) {
        int index = keys.findKey(key);
        if (index < 0) {
            return -1;
        }
        int firstRow = keys.getFirstRow(index);
        int endRow = keys.getFirstRow(index + 1);
        if (timestamp < maxCommitTs) {
            endRow = Columns.findFirst(firstRow, endRow, row -> getCommitTs(row) > timestamp);
        }
        return endRow > firstRow ? endRow - 1 : -1;
    }

    @Override
    public long prefetchKeys(List<DocumentKey> batch) {
        return keys.prefetchKeys(batch);
    }

    @Override
    public ValueReader getAttributeValues() {
        return attributes.createReader();
    }

    @Override
    public boolean hasOperationAfter(DocumentKey key, long timestamp) {
        int index = keys.findKey(key);
        return index >= 0 && keys.hasOperationAfter(index, timestamp);
    }

    @Override
    public boolean hasVersions() {
        return keys.hasVersions();
    }

    @Override
    public long findVersion(DocumentKey key, long timestamp) {
        int index = keys.findKey(key);
        return index < 0 ? RowSource.NO_VERSION : keys.findVersion(index, timestamp);
    }

    @Override
    public Iterator<DocumentKey> iterateKeysAfter(DocumentKey after) {
        return keys.iterateKeysAfter(after);
    }

    @Override
    public void endRow(int row, long endTs) {
        int collection = getCollection(row);
        ends.endRow(row, endTs, collection, collectionFirstRows[collection]);
    }

    @Override
    public Iterator<KeyEntry> iterateKeys() {
        return keys.iterateKeys();
    }
}
