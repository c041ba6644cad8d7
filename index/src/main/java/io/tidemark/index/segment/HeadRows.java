package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.Condition;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.io.BytePool;
import io.tidemark.index.io.Columns;
import io.tidemark.index.stored.ValueReader;
import io.tidemark.index.work.WorkMeter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a head, in commit order. A reader may hold arrays that the writer has since replaced. They then lack only
 * changes above the reader's snapshot, because the snapshot was applied before the reader loaded them.
 */
final class HeadRows implements RowTable {
    private static final int INITIAL_CAPACITY = 8;

    /** Ids and attributes. */
    private final BytePool values = new BytePool();

    private final Map<Long, HeadCollection> collectionsById = new ConcurrentHashMap<>();
    private volatile HeadKeys keys = new HeadKeys(values, INITIAL_CAPACITY);
    private volatile Storage storage = Storage.EMPTY.grow(INITIAL_CAPACITY);
    private volatile boolean hasSeveralCollections;
    private volatile boolean hasVersions;
    private volatile int rowCount;
    private volatile int endedCount;

    /** Published by {@link #rowCount}. */
    private int termBytes;

    /** Returns true if the head had the key. */
    boolean appendUpsert(DocumentKey key, long commitTs, long clientVersion, ByteString attributes, byte[] terms) {
        int row = rowCount;
        if (row == storage.terms().length) {
            storage = storage.grow(2 * row);
        }
        Storage current = storage;
        current.collectionIds()[row] = key.collectionId;
        current.commitTimestamps()[row] = commitTs;
        current.endTimestamps()[row] = NOT_ENDED;
        current.idHandles()[row] = values.appendValue(key.getId());
        current.attributeHandles()[row] = values.appendValue(attributes);
        current.terms()[row] = terms;
        termBytes += terms.length;
        if (key.collectionId != current.collectionIds()[0] && !hasSeveralCollections) {
            hasSeveralCollections = true;
        }
        collectionsById
                .computeIfAbsent(key.collectionId, _ -> new HeadCollection(this))
                .appendRow(row);
        rowCount = row + 1;
        return appendOperation(key, current.idHandles()[row], commitTs, clientVersion, row);
    }

    /** Returns true if the head had the key. */
    boolean appendDelete(DocumentKey key, long commitTs, long clientVersion) {
        return appendOperation(key, values.appendValue(key.getId()), commitTs, clientVersion, HeadKeys.NONE);
    }

    private boolean appendOperation(DocumentKey key, long idHandle, long commitTs, long clientVersion, int row) {
        if (clientVersion != RowSource.NO_VERSION && !hasVersions) {
            hasVersions = true;
        }
        if (keys.isFull()) {
            keys = keys.grow();
        }
        HeadKeys current = keys;
        int previous = current.appendOperation(key, idHandle, commitTs, clientVersion, row);
        if (previous != HeadKeys.NONE && current.getRow(previous) != HeadKeys.NONE) {
            endRow(current.getRow(previous), commitTs);
        }
        return previous != HeadKeys.NONE;
    }

    @Override
    public void endRow(int row, long endTs) {
        Storage current = storage;
        int index = endedCount;
        current.endTimestamps()[row] = endTs;
        current.endLog()[index] = row;
        endedCount = index + 1;
    }

    /** Ends the rows of {@code suffix}, a copy of this table's last rows, that a newer source has ended here. */
    void copyEnds(HeadRows suffix) {
        int firstRow = rowCount - suffix.rowCount;
        for (int index = 0; index < endedCount; index++) {
            int row = storage.endLog()[index];
            if (row >= firstRow && suffix.getEndTs(row - firstRow) == NOT_ENDED) {
                suffix.endRow(row - firstRow, getEndTs(row));
            }
        }
    }

    HeadKeys getKeys() {
        return keys;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public long getCollectionId(int row) {
        return storage.collectionIds()[row];
    }

    @Override
    public RowRange getRange(long collectionId) {
        return new RowRange(0, rowCount);
    }

    @Override
    public int @Nullable [] findCollectionRows(long collectionId, int endRow) {
        HeadCollection collection = collectionsById.get(collectionId);
        return collection == null ? new int[0] : hasSeveralCollections ? collection.listRows(endRow) : null;
    }

    @Override
    public ByteString getId(int row) {
        return values.getValue(storage.idHandles()[row]);
    }

    @Override
    public int compareId(int row, ByteString id) {
        return values.compareValue(storage.idHandles()[row], id);
    }

    @Override
    public long getCommitTs(int row) {
        return storage.commitTimestamps()[row];
    }

    @Override
    public long getEndTs(int row) {
        return storage.endTimestamps()[row];
    }

    @Override
    public ByteString getAttributes(int row) {
        return WorkMeter.recordValue(values.getValue(storage.attributeHandles()[row]));
    }

    @Override
    public ValueReader getAttributeValues() {
        return (row, destination) -> values.copyValue(storage.attributeHandles()[row], destination);
    }

    @Override
    public byte[] getAttributeTerms(int row) {
        return storage.terms()[row];
    }

    @Override
    public boolean isVisible(int row, long snapshotTs) {
        Storage current = storage;
        return current.commitTimestamps()[row] <= snapshotTs && snapshotTs < current.endTimestamps()[row];
    }

    @Override
    public long getMaxCommitTs() {
        int count = rowCount;
        return count == 0 ? 0 : getCommitTs(count - 1);
    }

    @Override
    public long getLastEndTs() {
        int count = endedCount;
        return count < rowCount ? NOT_ENDED : count == 0 ? 0 : getEndTs(storage.endLog()[count - 1]);
    }

    @Override
    public int getAttributeSizeBytes(int row) {
        return BytePool.getLength(storage.attributeHandles()[row]);
    }

    @Override
    public int countEndedRows(long collectionId, long snapshotTs) {
        return Columns.findFirst(0, endedCount, index -> getEndTs(storage.endLog()[index]) > snapshotTs);
    }

    @Override
    public int getEndedRow(RowRange range, int endLogIndex) {
        return storage.endLog()[endLogIndex];
    }

    @Override
    public int countVisibleRows(long collectionId, long snapshotTs) {
        int endRow = rowCount;
        Storage current = storage;
        if (!hasSeveralCollections) {
            return current.collectionIds()[0] == collectionId
                    ? Columns.findFirst(0, endRow, row -> getCommitTs(row) > snapshotTs)
                            - countEndedRows(collectionId, snapshotTs)
                    : 0;
        }
        HeadCollection collection = collectionsById.get(collectionId);
        return collection == null
                ? 0
                : collection.countVisibleRows(endRow, current.commitTimestamps(), current.endTimestamps(), snapshotTs);
    }

    @Override
    public RowFilter evaluateFilter(long collectionId, CompiledFilter filter) {
        Condition condition = filter.condition();
        int filteredRowCount = rowCount;
        HeadCollection collection = collectionsById.get(collectionId);
        FixedBitSet bits = collection == null
                ? new FixedBitSet(filteredRowCount)
                : collection.findMatches(condition, filteredRowCount, termBytes);
        return new RowFilter() {
            @Override
            public boolean test(int row) {
                return (bits != null && row < bits.length())
                        ? bits.get(row)
                        : condition.matchesRow(getAttributeTerms(row), HeadRows.this::getAttributes, row);
            }

            @Override
            public int estimateRowCount() {
                return bits == null ? filteredRowCount : bits.cardinality();
            }

            @Override
            public @Nullable FixedBitSet getBits() {
                return bits;
            }
        };
    }

    int getTermBytes() {
        return termBytes;
    }

    @Override
    public int findRow(DocumentKey key, long timestamp) {
        HeadKeys current = keys;
        int operation = current.findLatestOperation(key);
        while (operation != HeadKeys.NONE
                && (current.getCommitTs(operation) > timestamp || current.getRow(operation) == HeadKeys.NONE)) {
            operation = current.getPrevious(operation);
        }
        return operation == HeadKeys.NONE ? -1 : current.getRow(operation);
    }

    @Override
    public long prefetchKeys(List<DocumentKey> batch) {
        HeadKeys current = keys;
        long sum = 0;
        for (DocumentKey key : batch) {
            sum += current.prefetchKey(key);
        }
        return sum;
    }

    @Override
    public boolean hasOperationAfter(DocumentKey key, long timestamp) {
        HeadKeys current = keys;
        int operation = current.findLatestOperation(key);
        return operation != HeadKeys.NONE && current.getCommitTs(operation) > timestamp;
    }

    @Override
    public boolean hasVersions() {
        return hasVersions;
    }

    @Override
    public long findVersion(DocumentKey key, long timestamp) {
        HeadKeys current = keys;
        int operation = current.findLatestOperation(key);
        while (operation != HeadKeys.NONE
                && (current.getCommitTs(operation) > timestamp
                        || current.getClientVersion(operation) == RowSource.NO_VERSION)) {
            operation = current.getPrevious(operation);
        }
        return operation == HeadKeys.NONE ? RowSource.NO_VERSION : current.getClientVersion(operation);
    }

    @Override
    public Iterator<DocumentKey> iterateKeysAfter(DocumentKey after) {
        HeadKeys current = keys;
        return IntStream.of(current.sortLatestOperations())
                .mapToObj(current::getKey)
                .filter(key -> key.collectionId == after.collectionId && key.compareTo(after) > 0)
                .iterator();
    }

    @Override
    public Iterator<KeyEntry> iterateKeys() {
        return keys.iterateKeys();
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Storage(
            long[] collectionIds,
            long[] commitTimestamps,
            long[] endTimestamps,
            int[] endLog,
            long[] idHandles,
            long[] attributeHandles,
            byte[][] terms) {
        static final Storage EMPTY =
                new Storage(new long[0], new long[0], new long[0], new int[0], new long[0], new long[0], new byte[0][]);

        Storage grow(int capacity) {
            return new Storage(
                    Arrays.copyOf(collectionIds, capacity),
                    Arrays.copyOf(commitTimestamps, capacity),
                    Arrays.copyOf(endTimestamps, capacity),
                    Arrays.copyOf(endLog, capacity),
                    Arrays.copyOf(idHandles, capacity),
                    Arrays.copyOf(attributeHandles, capacity),
                    Arrays.copyOf(terms, capacity));
        }
    }
}
