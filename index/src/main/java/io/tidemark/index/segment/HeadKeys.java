package io.tidemark.index.segment;

import io.tidemark.index.io.BytePool;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntroSorter;

/**
 * The operations of a head, each linked to the previous one on its key, and a hash table of each key's latest one. The
 * capacity is fixed. One thread appends; any thread reads.
 */
final class HeadKeys {
    static final int NONE = -1;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

    // The fields of an operation in `fields`.
    private static final int COLLECTION_ID = 0;
    private static final int ID_PREFIX = 1;
    private static final int ID_HANDLE = 2;
    private static final int HASH = 3;
    private static final int COMMIT_TS = 4;
    private static final int CLIENT_VERSION = 5;
    /** {@link #NONE} for a delete. */
    private static final int ROW = 6;

    private static final int PREVIOUS = 7;
    private static final int FIELD_COUNT = 8;

    private final BytePool ids;
    private final long[] fields;
    /** Linear probing, at most half full: a key's hash code above its latest operation plus one, or zero. */
    private final long[] slots;

    private int operationCount;

    /** @param capacity a power of two */
    HeadKeys(BytePool ids, int capacity) {
        this.ids = ids;
        fields = new long[FIELD_COUNT * capacity];
        slots = new long[2 * capacity];
    }

    boolean isFull() {
        return FIELD_COUNT * operationCount == fields.length;
    }

    /** Returns a copy with twice the capacity. */
    HeadKeys grow() {
        HeadKeys grown = new HeadKeys(ids, slots.length);
        System.arraycopy(fields, 0, grown.fields, 0, fields.length);
        grown.operationCount = operationCount;
        for (long entry : slots) {
            if (entry != 0) {
                int slot = grown.getHomeSlot(entry);
                while (grown.slots[slot] != 0) {
                    slot = grown.getNextSlot(slot);
                }
                grown.slots[slot] = entry;
            }
        }
        return grown;
    }

    /** Returns the key's previous operation, or {@link #NONE}. */
    int appendOperation(DocumentKey key, long idHandle, long commitTs, long clientVersion, int row) {
        int slot = findSlot(key);
        int previous = (int) slots[slot] - 1;
        int start = FIELD_COUNT * operationCount++;
        fields[start + COLLECTION_ID] = key.collectionId;
        fields[start + ID_PREFIX] = key.idPrefix;
        fields[start + ID_HANDLE] = idHandle;
        fields[start + HASH] = key.hash;
        fields[start + COMMIT_TS] = commitTs;
        fields[start + CLIENT_VERSION] = clientVersion;
        fields[start + ROW] = row;
        fields[start + PREVIOUS] = previous;
        SLOTS.setRelease(slots, slot, shiftHash(key) | operationCount);
        return previous;
    }

    /** Returns the key's latest operation, or {@link #NONE}. */
    int findLatestOperation(DocumentKey key) {
        // The writer may have given an empty slot to another key since it was found.
        long entry = (long) SLOTS.getAcquire(slots, findSlot(key));
        return hasKey(entry, key) ? (int) entry - 1 : NONE;
    }

    /** Returns the slot that has the key, or else an empty one. */
    private int findSlot(DocumentKey key) {
        for (int slot = getHomeSlot(shiftHash(key)); ; slot = getNextSlot(slot)) {
            long entry = (long) SLOTS.getAcquire(slots, slot);
            if (entry == 0 || hasKey(entry, key)) {
                return slot;
            }
        }
    }

    private boolean hasKey(long entry, DocumentKey key) {
        return entry != 0
                && (entry ^ shiftHash(key)) >>> Integer.SIZE == 0
                && getField((int) entry - 1, COLLECTION_ID) == key.collectionId
                && ids.hasValue(getField((int) entry - 1, ID_HANDLE), key.id);
    }

    long prefetchKey(DocumentKey key) {
        return slots[getHomeSlot(shiftHash(key))];
    }

    private static long shiftHash(DocumentKey key) {
        return (long) key.hashCode() << Integer.SIZE;
    }

    private int getHomeSlot(long hash) {
        return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
    }

    private int getNextSlot(int slot) {
        return (slot + 1) & (slots.length - 1);
    }

    private long getField(int operation, int field) {
        return fields[FIELD_COUNT * operation + field];
    }

    long getCommitTs(int operation) {
        return getField(operation, COMMIT_TS);
    }

    long getClientVersion(int operation) {
        return getField(operation, CLIENT_VERSION);
    }

    int getRow(int operation) {
        return (int) getField(operation, ROW);
    }

    int getPrevious(int operation) {
        return (int) getField(operation, PREVIOUS);
    }

    DocumentKey getKey(int operation) {
        return new DocumentKey(
                getField(operation, COLLECTION_ID),
                ids.copyValue(getField(operation, ID_HANDLE)),
                getField(operation, HASH));
    }

    /** Returns each key's latest operation, in key order. */
    int[] sortLatestOperations() {
        int[] operations = new int[slots.length / 2];
        int count = 0;
        for (int slot = 0; slot < slots.length; slot++) {
            long entry = (long) SLOTS.getAcquire(slots, slot);
            if (entry != 0) {
                operations[count++] = (int) entry - 1;
            }
        }
        new OperationSorter(operations).sort(0, count);
        return Arrays.copyOf(operations, count);
    }

    Iterator<KeyEntry> iterateKeys() {
        return IntStream.of(sortLatestOperations()).mapToObj(this::createEntry).iterator();
    }

    private KeyEntry createEntry(int latest) {
        int count = 0;
        int rowCount = 0;
        int versionCount = 0;
        for (int operation = latest; operation != NONE; operation = getPrevious(operation)) {
            count++;
            rowCount += getRow(operation) == NONE ? 0 : 1;
            versionCount += getClientVersion(operation) == RowSource.NO_VERSION ? 0 : 1;
        }
        Entry entry = new Entry(getKey(latest), count, rowCount, versionCount);
        for (int operation = latest; operation != NONE; operation = getPrevious(operation)) {
            entry.indexes[--count] = operation;
            if (getRow(operation) != NONE) {
                entry.indexes[entry.operationCount + --rowCount] = getRow(operation);
            }
            if (getClientVersion(operation) != RowSource.NO_VERSION) {
                entry.indexes[entry.operationCount + entry.rowCount + --versionCount] = operation;
            }
        }
        return entry;
    }

    private final class OperationSorter extends IntroSorter {
        private final int[] operations;
        private int pivot;

        OperationSorter(int[] operations) {
            this.operations = operations;
        }

        @Override
        protected void setPivot(int index) {
            pivot = operations[index];
        }

        @Override
        protected int comparePivot(int index) {
            int other = operations[index];
            if (getField(pivot, COLLECTION_ID) != getField(other, COLLECTION_ID)) {
                return Long.compare(getField(pivot, COLLECTION_ID), getField(other, COLLECTION_ID));
            }
            return getField(pivot, ID_PREFIX) != getField(other, ID_PREFIX)
                    ? Long.compareUnsigned(getField(pivot, ID_PREFIX), getField(other, ID_PREFIX))
                    : ids.compareValues(getField(pivot, ID_HANDLE), getField(other, ID_HANDLE));
        }

        @Override
        protected void swap(int left, int right) {
            int operation = operations[left];
            operations[left] = operations[right];
            operations[right] = operation;
        }
    }

    private final class Entry implements KeyEntry {
        private final DocumentKey key;
        private final int operationCount;
        private final int rowCount;
        /** The key's operations, then its rows, then its operations that have a client version. */
        private final int[] indexes;

        Entry(DocumentKey key, int operationCount, int rowCount, int versionCount) {
            this.key = key;
            this.operationCount = operationCount;
            this.rowCount = rowCount;
            this.indexes = new int[operationCount + rowCount + versionCount];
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
            return indexes[operationCount + index];
        }

        @Override
        public int getOperationCount() {
            return operationCount;
        }

        @Override
        public long getOperationTs(int index) {
            return getCommitTs(indexes[index]);
        }

        @Override
        public int getVersionCount() {
            return indexes.length - operationCount - rowCount;
        }

        @Override
        public long getVersionTs(int index) {
            return getCommitTs(indexes[operationCount + rowCount + index]);
        }

        @Override
        public long getVersion(int index) {
            return getClientVersion(indexes[operationCount + rowCount + index]);
        }
    }
}
