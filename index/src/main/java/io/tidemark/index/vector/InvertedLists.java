package io.tidemark.index.vector;

import static io.tidemark.index.vector.ListQuantizer.LIST_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.index.vector.VectorStorage.CACHE_LINE_BYTES;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows.RowRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;

/**
 * A second copy of the codes of one large collection in one segment, ordered by list and then by row. It is stored as
 * the code blocks, each slot's row, each list's first slot, and each row's slot.
 *
 * <p>A <em>zone</em> is one of 64 equal ranges of the rows. Rows ascend in a list, so a block has rows of few zones.
 */
final class InvertedLists {
    private final MemorySegment codes;
    private final MemorySegment slotRows;
    /** Indexed from the range's start row. */
    private final MemorySegment rowSlots;

    private final int[] firstSlots;
    /** For each block, the list of its first slot. */
    private final char[] firstLists;

    /** For each block, one bit for each zone that it may have a row of. */
    private final long[] blockZones;

    private final int zoneRowCount;

    InvertedLists(MemorySegment data, RowRange range) {
        int rowCount = range.getRowCount();
        long codeBytes = VectorStorage.computeCodeBytes(rowCount);
        slotRows = data.asSlice(codeBytes, (long) Integer.BYTES * rowCount);
        firstSlots = data.asSlice(codeBytes + slotRows.byteSize(), Integer.BYTES * (LIST_COUNT + 1L))
                .toArray(Columns.INT);
        codes = data.asSlice(0, codeBytes);
        rowSlots = data.asSlice(codeBytes + Integer.BYTES * (rowCount + LIST_COUNT + 1L), slotRows.byteSize());
        zoneRowCount = Math.ceilDiv(rowCount, Long.SIZE);
        firstLists = new char[Math.ceilDiv(rowCount, BLOCK_ROW_COUNT)];
        char list = 0;
        for (int block = 0; block < firstLists.length; block++) {
            while (firstSlots[list + 1] <= block * BLOCK_ROW_COUNT) {
                list++;
            }
            firstLists[block] = list;
        }
        blockZones = new long[firstLists.length];
        for (int slot = 0, endSlot; slot < rowCount; slot = endSlot) {
            int block = slot / BLOCK_ROW_COUNT;
            endSlot = Math.min(firstSlots[findList(slot) + 1], (block + 1) * BLOCK_ROW_COUNT);
            blockZones[block] |= BlockMasks.createRangeMask(
                    (Columns.getInt(slotRows, slot) - range.startRow()) / zoneRowCount,
                    (Columns.getInt(slotRows, endSlot - 1) - range.startRow()) / zoneRowCount + 1);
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
        nextSlots = firstSlots.clone();
        for (char list : rowLists) {
            output.writeInt(nextSlots[list]++);
        }
        output.alignFilePointer(CACHE_LINE_BYTES);
    }

    static long computeSizeBytes(int rowCount) {
        long intBytes = Integer.BYTES * (2L * rowCount + LIST_COUNT + 1L);
        return VectorStorage.computeCodeBytes(rowCount) + IndexOutput.alignOffset(intBytes, CACHE_LINE_BYTES);
    }

    /** Returns one bit for each zone that has a row of {@code rowBits}. */
    long findZones(FixedBitSet rowBits) {
        long zones = 0;
        for (int start = 0; start < rowBits.length(); start += zoneRowCount) {
            if (rowBits.nextSetBit(start, Math.min(rowBits.length(), start + zoneRowCount)) != NO_MORE_DOCS) {
                zones |= 1L << (start / zoneRowCount);
            }
        }
        return zones;
    }

    /** Sets bit {@code i} if block {@code firstBlock + i} may have a row of {@code zones}. */
    long findZoneBlocks(int firstBlock, int endBlock, long zones) {
        long blocks = 0;
        for (int block = firstBlock; block < endBlock; block++) {
            long commonZones = blockZones[block] & zones;
            blocks |= ((commonZones | -commonZones) >>> 63) << (block - firstBlock);
        }
        return blocks;
    }

    FixedBitSet convertToSlotOrder(FixedBitSet rowBits) {
        FixedBitSet slotBits = new FixedBitSet(rowBits.length());
        long[] words = rowBits.getBits();
        int[] indexes = new int[RowBuffer.CAPACITY];
        // Each step is a short loop of its own, so that its cache misses overlap.
        for (int word = 0; word < words.length; ) {
            int count = 0;
            for (; word < words.length && count <= indexes.length - Long.SIZE; word++) {
                for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                    indexes[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                }
            }
            NativeMemory.gatherInts(rowSlots, indexes, 0, count);
            for (int i = 0; i < count; i++) {
                slotBits.set(indexes[i]);
            }
        }
        return slotBits;
    }

    int getBlockCount() {
        return firstLists.length;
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
