package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.Condition;
import io.tidemark.index.io.Columns;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a head, in commit order. A reader may hold arrays that the writer has since replaced. They then lack only
 * changes above the reader's snapshot, because the snapshot was applied before the reader loaded them.
 */
final class HeadRows implements RowTable {
    private static final int INITIAL_CAPACITY = 8;

    private final Map<DocumentKey, Version> latestVersions = new ConcurrentHashMap<>();
    private volatile Storage storage = new Storage(
            new long[INITIAL_CAPACITY],
            new long[INITIAL_CAPACITY],
            new long[INITIAL_CAPACITY],
            new int[INITIAL_CAPACITY],
            new Content[INITIAL_CAPACITY]);
    private volatile boolean hasSeveralCollections;
    private volatile boolean hasVersions;
    private volatile int rowCount;
    private volatile int endedCount;

    /** Returns true if the head had the key. */
    boolean appendUpsert(DocumentKey key, long commitTs, long clientVersion, ByteString attributes, byte[] terms) {
        int row = rowCount;
        if (row == storage.contents().length) {
            storage = storage.grow(2 * row);
        }
        Storage current = storage;
        current.collectionIds()[row] = key.collectionId;
        current.commitTimestamps()[row] = commitTs;
        current.endTimestamps()[row] = NOT_ENDED;
        current.contents()[row] = new Content(key.getId(), attributes, terms);
        if (key.collectionId != current.collectionIds()[0]) {
            hasSeveralCollections = true;
        }
        rowCount = row + 1;
        return appendVersion(key, commitTs, clientVersion, row);
    }

    /** Returns true if the head had the key. */
    boolean appendDelete(DocumentKey key, long commitTs, long clientVersion) {
        return appendVersion(key, commitTs, clientVersion, -1);
    }

    private boolean appendVersion(DocumentKey key, long commitTs, long clientVersion, int row) {
        if (clientVersion != RowSource.NO_VERSION) {
            hasVersions = true;
        }
        Version previous = latestVersions.get(key);
        latestVersions.put(key, new Version(commitTs, clientVersion, row, previous));
        if (previous != null && previous.row >= 0) {
            endRow(previous.row, commitTs);
        }
        return previous != null;
    }

    @Override
    public void endRow(int row, long endTs) {
        Storage current = storage;
        int index = endedCount;
        current.endTimestamps()[row] = endTs;
        current.endLog()[index] = row;
        endedCount = index + 1;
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
    public ByteString getId(int row) {
        return storage.contents()[row].id();
    }

    @Override
    public int compareId(int row, ByteString id) {
        ByteString rowId = getId(row);
        int commonLength = Math.min(rowId.size(), id.size());
        for (int index = 0; index < commonLength; index++) {
            int order = Byte.compareUnsigned(rowId.byteAt(index), id.byteAt(index));
            if (order != 0) {
                return order;
            }
        }
        return rowId.size() - id.size();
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
        return storage.contents()[row].attributes();
    }

    @Override
    public byte[] getAttributeTerms(int row) {
        return storage.contents()[row].terms();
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
    public int countEndedRows() {
        return endedCount;
    }

    @Override
    public int countEndedRows(long snapshotTs) {
        return Columns.findFirst(0, endedCount, index -> getEndTs(getEndedRow(index)) > snapshotTs);
    }

    @Override
    public int getEndedRow(int endLogIndex) {
        return storage.endLog()[endLogIndex];
    }

    @Override
    public int countVisibleRows(long collectionId, long snapshotTs) {
        int committedCount = Columns.findFirst(0, rowCount, row -> getCommitTs(row) > snapshotTs);
        Storage current = storage;
        if (!hasSeveralCollections) {
            return current.collectionIds()[0] == collectionId ? committedCount - countEndedRows(snapshotTs) : 0;
        }
        int visibleCount = 0;
        for (int row = 0; row < committedCount; row++) {
            if (current.collectionIds()[row] == collectionId && current.endTimestamps()[row] > snapshotTs) {
                visibleCount++;
            }
        }
        return visibleCount;
    }

    @Override
    public RowFilter compileFilter(long collectionId, Filter filter) {
        Condition condition = CompiledFilter.compileFilter(filter).condition();
        return new RowFilter() {
            @Override
            public boolean test(int row) {
                return condition.matchesTerms(storage.contents()[row].terms());
            }

            @Override
            public int estimateRowCount() {
                return rowCount;
            }

            @Override
            public @Nullable FixedBitSet getBits() {
                return null;
            }
        };
    }

    @Override
    public int findRow(DocumentKey key, long timestamp) {
        Version version = latestVersions.get(key);
        while (version != null && (version.commitTs > timestamp || version.row < 0)) {
            version = version.previous;
        }
        return version == null ? -1 : version.row;
    }

    @Override
    public boolean hasOperationAfter(DocumentKey key, long timestamp) {
        Version latest = latestVersions.get(key);
        return latest != null && latest.commitTs > timestamp;
    }

    @Override
    public boolean hasVersions() {
        return hasVersions;
    }

    @Override
    public long findVersion(DocumentKey key, long timestamp) {
        Version version = latestVersions.get(key);
        while (version != null && (version.commitTs > timestamp || version.clientVersion == RowSource.NO_VERSION)) {
            version = version.previous;
        }
        return version == null ? RowSource.NO_VERSION : version.clientVersion;
    }

    @Override
    public Iterator<DocumentKey> iterateKeysAfter(DocumentKey after) {
        return latestVersions.keySet().stream()
                .filter(key -> key.collectionId == after.collectionId && key.compareTo(after) > 0)
                .sorted()
                .iterator();
    }

    @Override
    public Iterator<KeyEntry> iterateKeys() {
        return latestVersions.entrySet().stream()
                .map(entry -> HeadKeyEntry.fromVersions(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparing(KeyEntry::getKey))
                .iterator();
    }

    /** One operation on a key; the row of a delete is -1. */
    private static final class Version {
        final long commitTs;
        final long clientVersion;
        final int row;
        final @Nullable Version previous;

        Version(long commitTs, long clientVersion, int row, @Nullable Version previous) {
            this.clientVersion = clientVersion;
            this.commitTs = commitTs;
            this.row = row;
            this.previous = previous;
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Content(ByteString id, ByteString attributes, byte[] terms) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Storage(
            long[] collectionIds, long[] commitTimestamps, long[] endTimestamps, int[] endLog, Content[] contents) {
        Storage grow(int capacity) {
            return new Storage(
                    Arrays.copyOf(collectionIds, capacity),
                    Arrays.copyOf(commitTimestamps, capacity),
                    Arrays.copyOf(endTimestamps, capacity),
                    Arrays.copyOf(endLog, capacity),
                    Arrays.copyOf(contents, capacity));
        }
    }

    /** @param clientVersions pairs of commit timestamp and client version */
    @SuppressWarnings("ArrayRecordComponent")
    private record HeadKeyEntry(DocumentKey key, int[] rows, long[] timestamps, long[] clientVersions)
            implements KeyEntry {
        static KeyEntry fromVersions(DocumentKey key, Version latest) {
            int rowIndex = 0;
            int operationIndex = 0;
            int versionIndex = 0;
            for (Version version = latest; version != null; version = version.previous) {
                rowIndex += version.row >= 0 ? 1 : 0;
                operationIndex++;
                versionIndex += version.clientVersion == RowSource.NO_VERSION ? 0 : 2;
            }
            HeadKeyEntry entry =
                    new HeadKeyEntry(key, new int[rowIndex], new long[operationIndex], new long[versionIndex]);
            for (Version version = latest; version != null; version = version.previous) {
                entry.timestamps[--operationIndex] = version.commitTs;
                if (version.clientVersion != RowSource.NO_VERSION) {
                    entry.clientVersions[--versionIndex] = version.clientVersion;
                    entry.clientVersions[--versionIndex] = version.commitTs;
                }
                if (version.row >= 0) {
                    entry.rows[--rowIndex] = version.row;
                }
            }
            return entry;
        }

        @Override
        public DocumentKey getKey() {
            return key;
        }

        @Override
        public int getRowCount() {
            return rows.length;
        }

        @Override
        public int getRow(int index) {
            return rows[index];
        }

        @Override
        public int getOperationCount() {
            return timestamps.length;
        }

        @Override
        public long getOperationTs(int index) {
            return timestamps[index];
        }

        @Override
        public int getVersionCount() {
            return clientVersions.length / 2;
        }

        @Override
        public long getVersionTs(int index) {
            return clientVersions[2 * index];
        }

        @Override
        public long getVersion(int index) {
            return clientVersions[2 * index + 1];
        }
    }
}
