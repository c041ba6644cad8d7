package io.tidemark.index.vector.store;

import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.VectorSpace;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.store.IndexOutput;

/**
 * Reads the body of a vector file: tables of consecutive rows, a directory of int32 triples (row count, client dimension count, 1 for list
 * order), and the int32 table count. A table is its records, its {@link CodeMatrix} and any {@link ListOrder}, each aligned to 64 bytes.
 */
public final class SegmentTables implements TableFinder {
    private static final int ENTRY_INT_COUNT = 3;

    private final int[] firstRows;
    private final VectorTable[] tables;

    public SegmentTables(MemorySegment body) {
        MemoryReader memoryReader = MemoryReader.forMemory(body);
        int tableCount = memoryReader.readInt(body, body.byteSize() - Integer.BYTES);
        MemorySegment directory =
                body.asSlice(body.byteSize() - Integer.BYTES * ((long) ENTRY_INT_COUNT * tableCount + 1));
        firstRows = new int[tableCount];
        tables = new VectorTable[tableCount];
        MemorySegment remainder = body;
        for (int i = 0, firstRow = 0; i < tableCount; i++) {
            long entry = (long) ENTRY_INT_COUNT * i;
            int rowCount = memoryReader.readIntAtIndex(directory, entry);
            VectorSpace space = new VectorSpace(memoryReader.readIntAtIndex(directory, entry + 1));
            boolean isListOrdered = memoryReader.readIntAtIndex(directory, entry + 2) != 0;
            MemorySegment codes = skipSection(remainder, (long) rowCount * space.getRecordBytes());
            MemorySegment order = skipSection(codes, CodeMatrix.computeSizeBytes(space, rowCount));
            firstRows[i] = firstRow;
            tables[i] = new VectorTable(
                    space,
                    remainder,
                    CodeMatrix.wrapMemory(codes, space, rowCount),
                    isListOrdered
                            ? new ListOrder(order, rowCount, firstRow)
                            : new AscendingOrder(rowCount, firstRow, null));
            remainder = skipSection(order, isListOrdered ? ListOrder.computeSizeBytes(rowCount) : 0);
            firstRow += rowCount;
        }
    }

    private static MemorySegment skipSection(MemorySegment memory, long sizeBytes) {
        return memory.asSlice(IndexOutput.alignOffset(sizeBytes, Prefetcher.LINE_BYTES));
    }

    @Override
    public VectorTable findTable(long collectionId, int row) {
        int index = Arrays.binarySearch(firstRows, row);
        return tables[index >= 0 ? index : -index - 2];
    }
}
