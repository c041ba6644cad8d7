package io.tidemark.index.segment;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** The sorted keys of a segment, with the rows, operations and client versions of each. */
final class KeyTable {
    private static final int OPERATION_SAMPLE_COUNT = 256;

    private final MemoryReader memoryReader;
    private final long[] collectionIds;
    private final int[] collectionFirstKeys;
    private final MemorySegment idBytes;
    private final PackedColumn idOffsets;
    private final PackedColumn firstRows;
    private final PackedColumn firstOperations;
    private final PackedColumn operationTimestamps;
    private final PackedColumn firstVersions;
    private final PackedColumn versionTimestamps;
    private final PackedColumn versions;
    private final KeySlots slots;

    KeyTable(MemorySegment body) {
        memoryReader = MemoryReader.forMemory(body);
        collectionIds = RowsSection.COLLECTION_IDS.readLongs(body);
        collectionFirstKeys = RowsSection.COLLECTION_FIRST_KEYS.readInts(body);
        idBytes = RowsSection.ID_BYTES.sliceBody(body);
        idOffsets = RowsSection.KEY_ID_OFFSETS.openColumn(body);
        firstRows = RowsSection.KEY_FIRST_ROWS.openColumn(body);
        firstOperations = RowsSection.KEY_FIRST_OPERATIONS.openColumn(body);
        operationTimestamps = RowsSection.OPERATION_TIMESTAMPS.openColumn(body);
        firstVersions = RowsSection.KEY_FIRST_VERSIONS.openColumn(body);
        versionTimestamps = RowsSection.VERSION_TIMESTAMPS.openColumn(body);
        versions = RowsSection.VERSIONS.openColumn(body);
        slots = new KeySlots(body, getKeyCount());
    }

    int getKeyCount() {
        return idOffsets.size() - 1;
    }

    /** Returns the key's index, or -1. */
    int findKey(DocumentKey key) {
        int found = slots.findKey(
                key.hash, index -> compareId(index, key.id) == 0 && getKeyCollectionId(index) == key.collectionId);
        return found == KeySlots.UNDECIDED ? searchSortedKeys(key) : found;
    }

    private int searchSortedKeys(DocumentKey key) {
        int collection = findCollection(key.collectionId);
        if (collection < 0) {
            return -1;
        }
        int end = collectionFirstKeys[collection + 1];
        int first = Columns.findFirst(collectionFirstKeys[collection], end, index -> compareId(index, key.id) >= 0);
        return first < end && compareId(first, key.id) == 0 ? first : -1;
    }

    long prefetchKeys(List<DocumentKey> batch) {
        long sum = 0;
        for (DocumentKey key : batch) {
            sum += slots.readHomeSlot(key.hash);
        }
        return sum;
    }

    int getCollectionCount() {
        return collectionIds.length;
    }

    long getCollectionId(int collection) {
        return collectionIds[collection];
    }

    /** Returns the collection's index, or -1. */
    int findCollection(long collectionId) {
        return Math.max(-1, Arrays.binarySearch(collectionIds, collectionId));
    }

    private long getKeyCollectionId(int key) {
        return getCollectionId(
                Columns.findFirst(1, getCollectionCount(), index -> collectionFirstKeys[index] > key) - 1);
    }

    int getFirstRow(int key) {
        return firstRows.getInt(key);
    }

    long countOperations(long afterTs) {
        if (afterTs == 0) {
            return operationTimestamps.size();
        }
        long count = 0;
        for (int index = 0; index < operationTimestamps.size(); index++) {
            count += operationTimestamps.getLong(index) > afterTs ? 1 : 0;
        }
        return count;
    }

    /** Returns the approximate share of the operations that are at or below {@code throughTs}. */
    double sampleOperations(long throughTs) {
        int sampleCount = Math.min(OPERATION_SAMPLE_COUNT, operationTimestamps.size());
        long count = IntStream.range(0, sampleCount)
                .map(sample -> (int) ((long) sample * operationTimestamps.size() / sampleCount))
                .filter(index -> operationTimestamps.getLong(index) <= throughTs)
                .count();
        return (double) count / Math.max(1, sampleCount);
    }

    boolean hasOperationAfter(int key, long timestamp) {
        int end = firstOperations.getInt(key + 1);
        return end > firstOperations.getInt(key) && operationTimestamps.getLong(end - 1) > timestamp;
    }

    boolean hasVersions() {
        return versions.size() > 0;
    }

    private int getFirstVersion(int key) {
        return hasVersions() ? firstVersions.getInt(key) : 0;
    }

    long findVersion(int key, long timestamp) {
        int start = getFirstVersion(key);
        int end = Columns.findFirst(
                start, getFirstVersion(key + 1), index -> versionTimestamps.getLong(index) > timestamp);
        return end == start ? RowSource.NO_VERSION : versions.getLong(end - 1);
    }

    Iterator<DocumentKey> iterateKeysAfter(DocumentKey after) {
        int collection = findCollection(after.collectionId);
        if (collection < 0) {
            return Collections.emptyIterator();
        }
        int end = collectionFirstKeys[collection + 1];
        int start = Columns.findFirst(collectionFirstKeys[collection], end, key -> compareId(key, after.id) > 0);
        return IntStream.range(start, end)
                .mapToObj(key -> new DocumentKey(after.collectionId, copyId(key)))
                .iterator();
    }

    private int compareId(int key, byte[] id) {
        return Arrays.compareUnsigned(copyId(key), id);
    }

    private byte[] copyId(int key) {
        return memoryReader.copyRange(idBytes, idOffsets.getLong(key), idOffsets.getLong(key + 1));
    }

    Iterator<KeyEntry> iterateKeys() {
        return IntStream.range(0, getKeyCount())
                .<KeyEntry>mapToObj(StoredKeyEntry::new)
                .iterator();
    }

    private final class StoredKeyEntry implements KeyEntry {
        private final DocumentKey key;
        private final int firstRow;
        private final int rowCount;
        private final int firstOperation;
        private final int operationCount;
        private final int firstVersion;
        private final int versionCount;

        StoredKeyEntry(int index) {
            key = new DocumentKey(getKeyCollectionId(index), copyId(index));
            firstVersion = getFirstVersion(index);
            versionCount = getFirstVersion(index + 1) - firstVersion;
            firstRow = getFirstRow(index);
            rowCount = getFirstRow(index + 1) - firstRow;
            firstOperation = firstOperations.getInt(index);
            operationCount = firstOperations.getInt(index + 1) - firstOperation;
        }

        @Override
        public DocumentKey getKey() {
            return key;
        }

        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public int getRow(int index) {
            return firstRow + index;
        }

        @Override
        public int getOperationCount() {
            return operationCount;
        }

        @Override
        public long getOperationTs(int index) {
            return operationTimestamps.getLong(firstOperation + index);
        }

        @Override
        public int getVersionCount() {
            return versionCount;
        }

        @Override
        public long getVersionTs(int index) {
            return versionTimestamps.getLong(firstVersion + index);
        }

        @Override
        public long getVersion(int index) {
            return versions.getLong(firstVersion + index);
        }
    }
}
