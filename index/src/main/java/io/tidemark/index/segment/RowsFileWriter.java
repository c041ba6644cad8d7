package io.tidemark.index.segment;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.stored.Compression;
import io.tidemark.index.stored.MergedValues;
import io.tidemark.index.stored.ValueColumn;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IORunnable;

/**
 * Writes the body of a rows file from keys in ascending order. Ids stream to the output and the other columns wait in
 * native memory, as do the row maps.
 */
final class RowsFileWriter {
    private final List<? extends RowSource> inputs;
    private final IndexOutput output;
    private final Arena arena;
    private final long bodyStart;
    private final long[] sectionBounds = new long[2 * RowsSection.COUNT];
    private final NativeIntArray[] rowMaps;

    private final NativeLongList collectionIds;
    private final NativeLongList collectionFirstKeys;
    private final NativeLongList idOffsets;

    private final NativeLongList keyHashes;
    private final NativeLongList keyFirstRows;
    private final NativeLongList keyFirstOperations;
    private final NativeLongList operationTimestamps;
    /** Filled only from the first key that has a version. */
    private final NativeLongList keyFirstVersions;

    private final NativeLongList versionTimestamps;
    private final NativeLongList versions;

    private final NativeLongList commitTimestamps;

    private final NativeLongList rowOrigins;

    private final PendingEnds ends;
    private long minEndTs = RowTable.NOT_ENDED;
    private long maxEndTs;

    RowsFileWriter(List<? extends RowSource> inputs, IndexOutput output, Arena arena) {
        this.inputs = inputs;
        this.output = output;
        this.arena = arena;
        bodyStart = output.getFilePointer();
        rowMaps = new NativeIntArray[inputs.size()];
        for (int input = 0; input < rowMaps.length; input++) {
            rowMaps[input] = new NativeIntArray(inputs.get(input).getRows().getRowCount(), arena);
            rowMaps[input].fill(-1);
        }
        collectionIds = new NativeLongList(arena);
        collectionFirstKeys = new NativeLongList(arena);
        idOffsets = new NativeLongList(arena);
        keyHashes = new NativeLongList(arena);
        keyFirstRows = new NativeLongList(arena);
        keyFirstOperations = new NativeLongList(arena);
        operationTimestamps = new NativeLongList(arena);
        keyFirstVersions = new NativeLongList(arena);
        versionTimestamps = new NativeLongList(arena);
        versions = new NativeLongList(arena);
        commitTimestamps = new NativeLongList(arena);
        rowOrigins = new NativeLongList(arena);
        ends = new PendingEnds(arena);
        idOffsets.add(0);
        keyFirstRows.add(0);
        keyFirstOperations.add(0);
    }

    void appendRow(int input, int inputRow, long commitTs, long endTs) {
        int row = getRowCount();
        rowMaps[input].set(inputRow, row);
        rowOrigins.add(MergedValues.encodeOrigin(input, inputRow));
        commitTimestamps.add(commitTs);
        if (endTs != RowTable.NOT_ENDED) {
            ends.addEnd(row, endTs);
            minEndTs = Math.min(minEndTs, endTs);
            maxEndTs = Math.max(maxEndTs, endTs);
        }
    }

    void appendOperation(long commitTs) {
        operationTimestamps.add(commitTs);
    }

    void appendClientVersion(long commitTs, long version) {
        while (keyFirstVersions.size() <= getKeyCount()) {
            keyFirstVersions.add(0);
        }
        versionTimestamps.add(commitTs);
        versions.add(version);
    }

    boolean hasClientVersions() {
        return versions.size() > 0;
    }

    /** Assigns everything appended since the previous call to {@code key}. A key without anything is left out. */
    void finishKey(DocumentKey key) throws IOException {
        int index = getKeyCount();
        if (keyFirstRows.get(index) == getRowCount()
                && keyFirstOperations.get(index) == operationTimestamps.size()
                && (versions.size() == 0 || keyFirstVersions.get(index) == versions.size())) {
            return;
        }
        if (index == 0 || collectionIds.get(collectionIds.size() - 1) != key.collectionId) {
            collectionIds.add(key.collectionId);
            collectionFirstKeys.add(index);
        }
        output.writeBytes(key.id, key.id.length);
        idOffsets.add(output.getFilePointer() - bodyStart);
        keyHashes.add(key.hash);
        keyFirstRows.add(getRowCount());
        keyFirstOperations.add(operationTimestamps.size());
        if (versions.size() > 0) {
            keyFirstVersions.add(versions.size());
        }
    }

    void finishFile(Compression attributeCompression) throws IOException {
        sectionBounds[2 * RowsSection.ID_BYTES.getIndex() + 1] = output.getFilePointer() - bodyStart;
        collectionFirstKeys.add(getKeyCount());
        writeKeySections();
        writeRowSections();
        writeAttributeSections(attributeCompression);
        for (long bound : sectionBounds) {
            output.writeLong(bound);
        }
    }

    int getRowCount() {
        return commitTimestamps.size();
    }

    int getKeyCount() {
        return keyHashes.size();
    }

    long getMinEndTs() {
        return minEndTs;
    }

    NativeLongList getCollectionIds() {
        return collectionIds;
    }

    long getMaxEndTs() {
        return maxEndTs;
    }

    NativeIntArray getRowMap(int input) {
        return rowMaps[input];
    }

    private void writeKeySections() throws IOException {
        writeLongs(RowsSection.COLLECTION_IDS, collectionIds);
        writeInts(RowsSection.COLLECTION_FIRST_KEYS, collectionFirstKeys);
        writeColumn(RowsSection.KEY_ID_OFFSETS, idOffsets, /* isAscending= */ true);
        writeColumn(RowsSection.KEY_FIRST_ROWS, keyFirstRows, /* isAscending= */ true);
        writeColumn(RowsSection.KEY_FIRST_OPERATIONS, keyFirstOperations, /* isAscending= */ true);
        writeColumn(RowsSection.OPERATION_TIMESTAMPS, operationTimestamps, /* isAscending= */ false);
        writeColumn(RowsSection.KEY_FIRST_VERSIONS, keyFirstVersions, /* isAscending= */ true);
        writeColumn(RowsSection.VERSION_TIMESTAMPS, versionTimestamps, /* isAscending= */ false);
        writeColumn(RowsSection.VERSIONS, versions, /* isAscending= */ false);
        writeSection(RowsSection.KEY_SLOTS, () -> KeySlots.writeSlots(keyHashes, arena, output));
    }

    private void writeRowSections() throws IOException {
        writeSection(RowsSection.COLLECTION_FIRST_ROWS, () -> {
            for (int collection = 0; collection <= collectionIds.size(); collection++) {
                output.writeInt(getFirstRow(collection));
            }
        });
        IntUnaryOperator keyOfRow = mapRowsToKeys();
        writeColumn(
                RowsSection.ROW_ID_OFFSETS,
                getRowCount(),
                row -> idOffsets.get(keyOfRow.applyAsInt(row)),
                /* isAscending= */ true);
        writeColumn(
                RowsSection.ROW_ID_LENGTHS,
                getRowCount(),
                row -> getIdLength(keyOfRow.applyAsInt(row)),
                /* isAscending= */ false);
        writeColumn(RowsSection.COMMIT_TIMESTAMPS, commitTimestamps, /* isAscending= */ false);
        for (int collection = 0; collection < collectionIds.size(); collection++) {
            commitTimestamps.sortRecords(getFirstRow(collection), getFirstRow(collection + 1), 1);
        }
        writeColumn(
                RowsSection.SORTED_COMMIT_TIMESTAMPS, commitTimestamps, /* isAscending= */ collectionIds.size() == 1);
        writeLongs(RowsSection.END_LOG, ends.sortPairs());
    }

    private IntUnaryOperator mapRowsToKeys() {
        MemorySegment rowKeys = arena.allocate(Columns.INT, getRowCount());
        for (int key = 0; key < getKeyCount(); key++) {
            for (long row = keyFirstRows.get(key); row < keyFirstRows.get(key + 1); row++) {
                rowKeys.setAtIndex(Columns.INT, row, key);
            }
        }
        return row -> Columns.getInt(rowKeys, row);
    }

    private long getIdLength(int key) {
        return idOffsets.get(key + 1) - idOffsets.get(key);
    }

    private void writeAttributeSections(Compression compression) throws IOException {
        MergedValues attributes = new MergedValues(
                getRowCount(),
                inputs.stream()
                        .map(input -> input.getRowTable().getAttributeValues())
                        .toList(),
                rowOrigins::get);
        writeSection(RowsSection.ATTRIBUTES, () -> ValueColumn.writeColumn(attributes, compression, output));
        writeSection(
                RowsSection.ATTRIBUTE_INDEX,
                () -> AttributeIndexWriter.writeIndex(
                        getRowCount(), inputs.stream().map(RowSource::getRows).toList(), rowMaps, output));
    }

    private int getFirstRow(int collection) {
        return (int) keyFirstRows.get((int) collectionFirstKeys.get(collection));
    }

    private void writeColumn(RowsSection section, NativeLongList values, boolean isAscending) throws IOException {
        writeColumn(section, values.size(), values::get, isAscending);
    }

    private void writeColumn(RowsSection section, int size, IntToLongFunction values, boolean isAscending)
            throws IOException {
        writeSection(section, () -> PackedColumn.writeColumn(size, values, isAscending, output));
    }

    private void writeLongs(RowsSection section, NativeLongList values) throws IOException {
        writeSection(section, () -> {
            for (int index = 0; index < values.size(); index++) {
                output.writeLong(values.get(index));
            }
        });
    }

    private void writeInts(RowsSection section, NativeLongList values) throws IOException {
        writeSection(section, () -> {
            for (int index = 0; index < values.size(); index++) {
                output.writeInt((int) values.get(index));
            }
        });
    }

    private void writeSection(RowsSection section, IORunnable contentWriter) throws IOException {
        sectionBounds[2 * section.getIndex()] = output.alignFilePointer(RowsSection.ALIGNMENT_BYTES) - bodyStart;
        contentWriter.run();
        sectionBounds[2 * section.getIndex() + 1] = output.getFilePointer() - bodyStart;
    }
}
