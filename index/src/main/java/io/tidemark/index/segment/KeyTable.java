package io.tidemark.index.segment;

import static io.tidemark.index.io.Columns.getInt;
import static io.tidemark.index.io.Columns.getLong;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.NativeLongList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Iterator;
import java.util.stream.IntStream;

/**
 * The sorted keys of a segment, with a linear-probing hash table over them. A slot holds 32 bits of the key's hash and
 * its index plus one, so the lookup of an absent key, which every insert does in every segment, reads one cache line.
 */
final class KeyTable {
    private final MemorySegment collectionIds;
    private final MemorySegment collectionFirstKeys;
    private final MemorySegment idBytes;
    private final MemorySegment idOffsets;
    private final MemorySegment firstRows;
    private final MemorySegment firstOperations;
    private final MemorySegment operationTimestamps;
    private final MemorySegment slots;
    private final int slotCount;
    private final MemorySegment firstVersions;
    /** Pairs of commit timestamp and client version. */
    private final MemorySegment versions;

    KeyTable(MemorySegment body, int formatVersion) {
        boolean hasVersionSections = formatVersion > RowsSection.MIN_FORMAT_VERSION;
        firstVersions = hasVersionSections ? RowsSection.KEY_FIRST_VERSIONS.sliceBody(body) : body.asSlice(0, 0);
        versions = hasVersionSections ? RowsSection.VERSIONS.sliceBody(body) : body.asSlice(0, 0);
        collectionIds = RowsSection.COLLECTION_IDS.sliceBody(body);
        collectionFirstKeys = RowsSection.COLLECTION_FIRST_KEYS.sliceBody(body);
        idBytes = RowsSection.ID_BYTES.sliceBody(body);
        idOffsets = RowsSection.KEY_ID_OFFSETS.sliceBody(body);
        firstRows = RowsSection.KEY_FIRST_ROWS.sliceBody(body);
        firstOperations = RowsSection.KEY_FIRST_OPERATIONS.sliceBody(body);
        operationTimestamps = RowsSection.OPERATION_TIMESTAMPS.sliceBody(body);
        slots = RowsSection.KEY_SLOTS.sliceBody(body);
        slotCount = Columns.countLongs(slots);
    }

    /** Returns the hash table for keys with these {@code hashes}, two thirds full. */
    static MemorySegment buildSlots(NativeLongList hashes, Arena arena) {
        int slotCount = Math.addExact(hashes.size(), hashes.size() / 2 + 1);
        MemorySegment slots = arena.allocate(Columns.LONG, slotCount);
        for (int key = 0; key < hashes.size(); key++) {
            long hash = hashes.get(key);
            int slot = getHomeSlot(hash, slotCount);
            while (getLong(slots, slot) != 0) {
                slot = slot + 1 == slotCount ? 0 : slot + 1;
            }
            slots.setAtIndex(Columns.LONG, slot, (hash << Integer.SIZE) | (key + 1L));
        }
        return slots;
    }

    private static int getHomeSlot(long hash, int slotCount) {
        return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
    }

    /** Returns the key's index, or -1. */
    int findKey(DocumentKey key) {
        for (int slot = getHomeSlot(key.hash, slotCount); ; slot = slot + 1 == slotCount ? 0 : slot + 1) {
            long entry = getLong(slots, slot);
            int index = (int) entry - 1;
            if (entry == 0 || ((int) (entry >>> Integer.SIZE) == (int) key.hash && isKeyAt(index, key))) {
                return index;
            }
        }
    }

    private boolean isKeyAt(int index, DocumentKey key) {
        return compareId(index, key.id) == 0 && getKeyCollectionId(index) == key.collectionId;
    }

    int getCollectionCount() {
        return Columns.countLongs(collectionIds);
    }

    long getCollectionId(int collection) {
        return getLong(collectionIds, collection);
    }

    /** Returns the collection's index, or -1. */
    int findCollection(long collectionId) {
        int count = getCollectionCount();
        int collection = Columns.findFirst(0, count, index -> getCollectionId(index) >= collectionId);
        return collection < count && getCollectionId(collection) == collectionId ? collection : -1;
    }

    private long getKeyCollectionId(int key) {
        return getCollectionId(
                Columns.findFirst(1, getCollectionCount(), index -> getInt(collectionFirstKeys, index) > key) - 1);
    }

    int getFirstRow(int key) {
        return getInt(firstRows, key);
    }

    long countOperations(long afterTs) {
        long count = 0;
        for (int index = Columns.countLongs(operationTimestamps) - 1; index >= 0; index--) {
            count += getLong(operationTimestamps, index) > afterTs ? 1 : 0;
        }
        return count;
    }

    boolean hasOperationAfter(int key, long timestamp) {
        int end = getInt(firstOperations, key + 1L);
        return end > getInt(firstOperations, key) && getLong(operationTimestamps, end - 1L) > timestamp;
    }

    boolean hasVersions() {
        return versions.byteSize() > 0;
    }

    private int getFirstVersion(int key) {
        return hasVersions() ? getInt(firstVersions, key) : 0;
    }

    long findVersion(int key, long timestamp) {
        int start = getFirstVersion(key);
        int end =
                Columns.findFirst(start, getFirstVersion(key + 1), index -> getLong(versions, 2L * index) > timestamp);
        return end == start ? RowSource.NO_VERSION : getLong(versions, 2L * end - 1);
    }

    Iterator<DocumentKey> iterateKeysAfter(DocumentKey after) {
        int collection = findCollection(after.collectionId);
        if (collection < 0) {
            return Collections.emptyIterator();
        }
        int end = getInt(collectionFirstKeys, collection + 1L);
        int start =
                Columns.findFirst(getInt(collectionFirstKeys, collection), end, key -> compareId(key, after.id) > 0);
        return IntStream.range(start, end)
                .mapToObj(key -> new DocumentKey(after.collectionId, copyId(key)))
                .iterator();
    }

    private int compareId(int key, byte[] id) {
        return Columns.compareBytes(idBytes, getLong(idOffsets, key), getLong(idOffsets, key + 1L), id);
    }

    private byte[] copyId(int key) {
        return Columns.copyBytes(idBytes, getLong(idOffsets, key), getLong(idOffsets, key + 1L));
    }

    Iterator<KeyEntry> iterateKeys() {
        return IntStream.range(0, Columns.countLongs(idOffsets) - 1)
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
            firstOperation = getInt(firstOperations, index);
            operationCount = getInt(firstOperations, index + 1L) - firstOperation;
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
            return getLong(operationTimestamps, (long) firstOperation + index);
        }

        @Override
        public int getVersionCount() {
            return versionCount;
        }

        @Override
        public long getVersionTs(int index) {
            return getLong(versions, 2L * (firstVersion + index));
        }

        @Override
        public long getVersion(int index) {
            return getLong(versions, 2L * (firstVersion + index) + 1);
        }
    }
}
