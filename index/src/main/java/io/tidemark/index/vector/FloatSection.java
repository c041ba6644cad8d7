package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.index.vector.VectorStorage.CACHE_LINE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.store.IndexOutput;

/**
 * The end of a vector file: the {@link FloatTable} of each collection with client vectors, each as its codes and then its
 * vectors; a directory of int64 triples (collection id, dimension count, offset from the directory); and the int64 table count.
 */
final class FloatSection {
    private static final int ENTRY_LONG_COUNT = 3;

    private FloatSection() {}

    /** Returns the dimension count of each collection with client vectors, in row order. */
    static Map<Long, Integer> findDimensionCounts(Rows rows, RowOrigins origins) {
        Map<Long, Integer> dimensionCounts = new LinkedHashMap<>();
        for (int row = 0; row < rows.getRowCount(); ) {
            long collectionId = rows.getCollectionId(row);
            FloatTable table = origins.getInputIndex(row).findFloatTable(collectionId);
            if (table != null) {
                dimensionCounts.put(collectionId, table.dimensionCount());
            }
            row = rows.getRange(collectionId).endRow();
        }
        return dimensionCounts;
    }

    static void writeSection(Rows rows, Map<Long, Integer> dimensionCounts, RowOrigins origins, IndexOutput output)
            throws IOException {
        long[] directory = new long[ENTRY_LONG_COUNT * dimensionCounts.size()];
        long[] filePointers = new long[dimensionCounts.size()];
        int tableCount = 0;
        for (Map.Entry<Long, Integer> entry : dimensionCounts.entrySet()) {
            directory[ENTRY_LONG_COUNT * tableCount] = entry.getKey();
            directory[ENTRY_LONG_COUNT * tableCount + 1] = entry.getValue();
            filePointers[tableCount++] = output.alignFilePointer(CACHE_LINE_BYTES);
            TableWriter writer = new TableWriter(entry.getKey(), entry.getValue(), origins, output);
            writer.writeCodes(rows.getRange(entry.getKey()));
            writer.writeVectors(rows.getRange(entry.getKey()));
        }
        long directoryPointer = output.getFilePointer();
        for (int table = 0; table < tableCount; table++) {
            directory[ENTRY_LONG_COUNT * table + 2] = filePointers[table] - directoryPointer;
        }
        for (long value : directory) {
            output.writeLong(value);
        }
        output.writeLong(tableCount);
    }

    static Map<Long, FloatTable> openTables(Rows rows, MemorySegment body) {
        long tableCount = body.get(Columns.LONG, body.byteSize() - Long.BYTES);
        long directoryOffset = body.byteSize() - Long.BYTES * (ENTRY_LONG_COUNT * tableCount + 1);
        MemorySegment directory = body.asSlice(directoryOffset);
        Map<Long, FloatTable> tables = new HashMap<>();
        for (long index = 0; index < ENTRY_LONG_COUNT * tableCount; index += ENTRY_LONG_COUNT) {
            long collectionId = Columns.getLong(directory, index);
            int dimensionCount = (int) Columns.getLong(directory, index + 1);
            long offset = directoryOffset + Columns.getLong(directory, index + 2);
            RowRange range = rows.getRange(collectionId);
            int slotCount = range.getRowCount();
            MemorySegment codes = body.asSlice(offset, FloatTable.computeCodeBytes(dimensionCount, slotCount));
            MemorySegment vectors = body.asSlice(
                    offset + codes.byteSize(), (long) slotCount * FloatTable.computeSlotBytes(dimensionCount));
            tables.put(collectionId, new FloatTable(dimensionCount, slotCount, codes, vectors, range.startRow(), null));
        }
        return tables;
    }

    private record TableWriter(long collectionId, int dimensionCount, RowOrigins origins, IndexOutput output) {
        void writeCodes(RowRange range) throws IOException {
            int wordCount = SignQuantizer.countCodeWords(dimensionCount);
            byte[] block = new byte[wordCount * FloatTable.WORD_STRIDE_BYTES];
            MemorySegment words = MemorySegment.ofArray(block);
            for (int firstRow = range.startRow(); firstRow < range.endRow(); firstRow += BLOCK_ROW_COUNT) {
                Arrays.fill(block, (byte) 0);
                for (int lane = 0; lane < Math.min(BLOCK_ROW_COUNT, range.endRow() - firstRow); lane++) {
                    FloatTable table = getInputTable(firstRow + lane);
                    int slot = table.findSlot(origins.getInputRow(firstRow + lane));
                    for (int word = 0; word < wordCount; word++) {
                        words.setAtIndex(
                                Columns.INT, (long) word * BLOCK_ROW_COUNT + lane, table.getCodeWord(slot, word));
                    }
                }
                output.writeBytes(block, block.length);
            }
        }

        void writeVectors(RowRange range) throws IOException {
            byte[] bytes = new byte[FloatTable.computeSlotBytes(dimensionCount)];
            for (int row = range.startRow(); row < range.endRow(); row++) {
                FloatTable table = getInputTable(row);
                long offset = table.getSlotOffset(table.findSlot(origins.getInputRow(row)));
                MemorySegment.copy(table.vectors(), JAVA_BYTE, offset, bytes, 0, bytes.length);
                output.writeBytes(bytes, bytes.length);
            }
        }

        private FloatTable getInputTable(int row) {
            return Objects.requireNonNull(origins.getInputIndex(row).findFloatTable(collectionId));
        }
    }
}
