package io.tidemark.index.migration;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.index.io.Columns;
import io.tidemark.index.migration.LegacySegments.VersionedBody;
import io.tidemark.index.segment.KeyHistory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a rows file of version 2 or 3, which ends with the start and end offset of each of its sections. Version 2
 * lacks the first three, and has plain arrays instead of packed columns.
 */
final class LegacyRowsFile {
    static final int PLAIN_VERSION = 2;
    static final int PACKED_VERSION = 3;

    private static final int SECTION_COUNT = 18;

    /** A row's header starts with its commit timestamp. */
    private static final long ROW_HEADER_BYTES = 32;

    private final LegacyColumn keyFirstVersions;
    private final LegacyColumn versionTimestamps;
    private final LegacyColumn versions;
    private final MemorySegment collectionIds;
    private final MemorySegment collectionFirstKeys;
    private final MemorySegment idBytes;
    private final LegacyColumn idOffsets;
    private final LegacyColumn keyFirstRows;
    private final LegacyColumn keyFirstOperations;
    private final LegacyColumn operationTimestamps;
    private final MemorySegment rowHeaders;
    private final MemorySegment attributeBytes;
    private final LegacyColumn attributeOffsets;

    /** By row; zero for a row that does not end within the segment. */
    private final MemorySegment endTimestamps;

    LegacyRowsFile(VersionedBody file, Arena arena) {
        MemorySegment body = file.content();
        keyFirstVersions = openVersionColumn(file, 0);
        versionTimestamps = openVersionColumn(file, 1);
        versions = openVersionColumn(file, 2);
        collectionIds = sliceSection(body, 3);
        collectionFirstKeys = sliceSection(body, 4);
        idBytes = sliceSection(body, 6);
        idOffsets = openColumn(file, 7, Long.BYTES);
        keyFirstRows = openColumn(file, 8, Integer.BYTES);
        keyFirstOperations = openColumn(file, 9, Integer.BYTES);
        operationTimestamps = openColumn(file, 10, Long.BYTES);
        rowHeaders = sliceSection(body, 12);
        MemorySegment endLog = sliceSection(body, 14);
        attributeBytes = sliceSection(body, 15);
        attributeOffsets = openColumn(file, 16, Long.BYTES);
        endTimestamps = arena.allocate(Columns.LONG, rowHeaders.byteSize() / ROW_HEADER_BYTES);
        for (long index = 0; index < Columns.countLongs(endLog); index += 2) {
            endTimestamps.setAtIndex(Columns.LONG, Columns.getLong(endLog, index + 1), Columns.getLong(endLog, index));
        }
    }

    private static MemorySegment sliceSection(MemorySegment body, int sectionIndex) {
        MemorySegment bounds = body.asSlice(body.byteSize() - 2L * Long.BYTES * (SECTION_COUNT - sectionIndex));
        long start = Columns.getLong(bounds, 0);
        return body.asSlice(start, Columns.getLong(bounds, 1) - start);
    }

    private static LegacyColumn openColumn(VersionedBody file, int sectionIndex, int plainWidthBytes) {
        MemorySegment section = sliceSection(file.content(), sectionIndex);
        return file.formatVersion() == PLAIN_VERSION
                ? LegacyColumn.wrapArray(section, plainWidthBytes)
                : LegacyColumn.openPacked(section);
    }

    private static LegacyColumn openVersionColumn(VersionedBody file, int sectionIndex) {
        return file.formatVersion() == PLAIN_VERSION
                ? LegacyColumn.EMPTY
                : LegacyColumn.openPacked(sliceSection(file.content(), sectionIndex));
    }

    Iterator<Mutation> decodeMutations(@Nullable LegacyTextFile text) {
        return Iterators.concat(IntStream.range(0, idOffsets.size() - 1)
                .mapToObj(key -> decodeKey(key, text))
                .iterator());
    }

    private Iterator<Mutation> decodeKey(int key, @Nullable LegacyTextFile text) {
        int collection = Columns.findFirst(
                        1, Columns.countLongs(collectionIds), index -> Columns.getInt(collectionFirstKeys, index) > key)
                - 1;
        KeyHistory history =
                new KeyHistory(Columns.getLong(collectionIds, collection), readValue(idBytes, idOffsets, key));
        visitRange(keyFirstOperations, key, index -> history.addOperation(operationTimestamps.getLong(index)));
        if (versions.size() > 0) {
            visitRange(
                    keyFirstVersions,
                    key,
                    index -> history.addClientVersion(versionTimestamps.getLong(index), versions.getLong(index)));
        }
        visitRange(keyFirstRows, key, row -> addRow(row, text, history));
        return history.iterateMutations();
    }

    private void addRow(int row, @Nullable LegacyTextFile text, KeyHistory history) {
        long commitTs = rowHeaders.get(Columns.LONG, ROW_HEADER_BYTES * row);
        long storedEndTs = Columns.getLong(endTimestamps, row);
        long endTs = storedEndTs == 0 ? Long.MAX_VALUE : storedEndTs;
        if (text == null) {
            history.addLostRow(commitTs, endTs);
        } else {
            history.addRow(
                    commitTs,
                    endTs,
                    upsert ->
                            text.readRow(row, upsert.setAttributes(readValue(attributeBytes, attributeOffsets, row))));
        }
    }

    private static void visitRange(LegacyColumn firstIndexes, int key, IntConsumer visitor) {
        for (int index = firstIndexes.getInt(key); index < firstIndexes.getInt(key + 1); index++) {
            visitor.accept(index);
        }
    }

    private static ByteString readValue(MemorySegment bytes, LegacyColumn offsets, int index) {
        return Columns.copyByteString(bytes, offsets.getLong(index), offsets.getLong(index + 1));
    }
}
