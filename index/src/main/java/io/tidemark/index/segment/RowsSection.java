package io.tidemark.index.segment;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;

/**
 * The sections of a rows file. Its body ends with the start and end offset of each, in this order. An array of offsets
 * or first indexes has one more element than it has items. docs/storage-format.md describes the contents.
 */
enum RowsSection {
    /** These three are empty if no key has a client version. */
    KEY_FIRST_VERSIONS,
    VERSION_TIMESTAMPS,
    VERSIONS,
    COLLECTION_IDS,
    COLLECTION_FIRST_KEYS,
    COLLECTION_FIRST_ROWS,
    ID_BYTES,
    KEY_ID_OFFSETS,
    KEY_FIRST_ROWS,
    KEY_FIRST_OPERATIONS,
    OPERATION_TIMESTAMPS,
    KEY_SLOTS,
    ROW_ID_OFFSETS,
    ROW_ID_LENGTHS,
    COMMIT_TIMESTAMPS,
    SORTED_COMMIT_TIMESTAMPS,
    END_LOG,
    ATTRIBUTES,
    ATTRIBUTE_INDEX;

    static final int FORMAT_VERSION = 5;

    static final int ALIGNMENT_BYTES = 32;
    static final int COUNT = values().length;

    @SuppressWarnings("EnumOrdinal")
    int getIndex() {
        return ordinal();
    }

    MemorySegment sliceBody(MemorySegment body) {
        MemorySegment bounds = sliceBounds(body);
        MemoryReader memoryReader = MemoryReader.forMemory(body);
        long start = memoryReader.readLong(bounds, 0);
        return body.asSlice(start, memoryReader.readLong(bounds, Long.BYTES) - start);
    }

    int[] readInts(MemorySegment body) {
        return copySection(body, Integer.BYTES).toArray(Columns.INT);
    }

    long[] readLongs(MemorySegment body) {
        return copySection(body, Long.BYTES).toArray(Columns.LONG);
    }

    private MemorySegment copySection(MemorySegment body, int elementBytes) {
        MemorySegment section = sliceBody(body);
        return MemorySegment.ofArray(
                MemoryReader.forMemory(body).copyRange(section, 0, section.byteSize() & -elementBytes));
    }

    PackedColumn openColumn(MemorySegment body) {
        return PackedColumn.openColumn(sliceBody(body));
    }

    private MemorySegment sliceBounds(MemorySegment body) {
        return body.asSlice(body.byteSize() - 2L * Long.BYTES * (COUNT - getIndex()));
    }
}
