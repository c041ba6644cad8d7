package io.tidemark.index.vector;

import static io.tidemark.index.vector.ListQuantizer.LIST_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.index.vector.VectorStorage.CACHE_LINE_BYTES;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows.RowRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.store.IndexOutput;

/**
 * A second copy of the codes of one large collection in one segment, ordered by list and then by row. It is stored as
 * the code blocks, each slot's row, and each list's first slot.
 */
final class InvertedLists {
    private final MemorySegment codes;
    private final MemorySegment slotRows;
    private final int[] firstSlots;
    /** For each block, the list of its first slot. */
    private final char[] firstLists;

    InvertedLists(MemorySegment data, int rowCount) {
        codes = data.asSlice(0, VectorStorage.computeCodeBytes(rowCount));
        slotRows = data.asSlice(codes.byteSize(), (long) Integer.BYTES * rowCount);
        firstSlots = data.asSlice(codes.byteSize() + slotRows.byteSize(), Integer.BYTES * (LIST_COUNT + 1L))
                .toArray(Columns.INT);
        firstLists = new char[Math.ceilDiv(rowCount, BLOCK_ROW_COUNT)];
        char list = 0;
        for (int block = 0; block < firstLists.length; block++) {
            while (firstSlots[list + 1] <= block * BLOCK_ROW_COUNT) {
                list++;
            }
            firstLists[block] = list;
        }
    }

    /** Writes {@link #computeSizeBytes} bytes for the rows of {@code range}. */
    static void writeLists(RowRange range, RowOrigins origins, IndexOutput output) throws IOException {
        char[] rowLists = new char[range.getRowCount()];
        int[] firstSlots = new int[LIST_COUNT + 1];
        byte[] vector = new byte[DIMENSION_COUNT];
        short[] scratchScores = ListQuantizer.allocateScores();
        for (int i = 0; i < rowLists.length; i++) {
            origins.readVector(range.startRow() + i, vector, 0);
            rowLists[i] = (char) ListQuantizer.findList(vector, scratchScores);
            firstSlots[rowLists[i] + 1]++;
        }
        for (int list = 0; list < LIST_COUNT; list++) {
            firstSlots[list + 1] += firstSlots[list];
        }
        int[] nextSlots = firstSlots.clone();
        int[] slotRows = new int[rowLists.length];
        for (int i = 0; i < rowLists.length; i++) {
            slotRows[nextSlots[rowLists[i]]++] = range.startRow() + i;
        }
        origins.writeCodes(slotRows.length, slot -> slotRows[slot], output);
        for (int row : slotRows) {
            output.writeInt(row);
        }
        for (int slot : firstSlots) {
            output.writeInt(slot);
        }
        output.alignFilePointer(CACHE_LINE_BYTES);
    }

    static long computeSizeBytes(int rowCount) {
        long intBytes = Integer.BYTES * (rowCount + LIST_COUNT + 1L);
        return VectorStorage.computeCodeBytes(rowCount) + IndexOutput.alignOffset(intBytes, CACHE_LINE_BYTES);
    }

    MemorySegment getCodes() {
        return codes;
    }

    MemorySegment getSlotRows() {
        return slotRows;
    }

    /** Returns the slot count for {@link ListQuantizer#LIST_COUNT}. */
    int getFirstSlot(int list) {
        return firstSlots[list];
    }

    int findList(int slot) {
        int list = firstLists[slot / BLOCK_ROW_COUNT];
        while (firstSlots[list + 1] <= slot) {
            list++;
        }
        return list;
    }

    int getFirstList(int block) {
        return firstLists[block];
    }
}
