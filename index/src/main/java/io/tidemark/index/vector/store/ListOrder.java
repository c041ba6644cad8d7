package io.tidemark.index.vector.store;

import static io.tidemark.index.vector.code.ListScores.LIST_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.kernel.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.store.IndexOutput;

/**
 * Slots by list and then by row. It is stored as each list's first slot and the slot count (int32), each slot's record index, and each
 * record's slot. Those two columns have 3 bytes a value, or 4 above 2^24 slots, and one byte of padding follows them.
 */
public final class ListOrder extends SlotOrder {
    private static final int SAMPLE_INTERVAL = 128;
    private static final int DIRECTORY_BYTES = (LIST_COUNT + 1) * Integer.BYTES;

    private final int firstRow;
    private final int slotCount;
    private final int valueBytes;
    private final MemorySegment columns;
    private final MemoryReader memoryReader;
    private final int[] firstSlots;
    /** The list of every slot that is a multiple of {@link #SAMPLE_INTERVAL}. */
    private final char[] sampledLists;

    ListOrder(MemorySegment memory, int slotCount, int firstRow) {
        this.firstRow = firstRow;
        this.slotCount = slotCount;
        valueBytes = computeValueBytes(slotCount);
        memoryReader = MemoryReader.forMemory(memory);
        firstSlots = new int[LIST_COUNT + 1];
        Arrays.setAll(firstSlots, list -> memoryReader.readIntAtIndex(memory, list));
        columns = memory.asSlice(DIRECTORY_BYTES, computeSizeBytes(slotCount) - DIRECTORY_BYTES);
        sampledLists = new char[Math.ceilDiv(slotCount, SAMPLE_INTERVAL)];
        for (int sample = 0, list = 0; sample < sampledLists.length; sample++) {
            list = findList(sample * SAMPLE_INTERVAL, list);
            sampledLists[sample] = (char) list;
        }
    }

    static long computeSizeBytes(int slotCount) {
        return DIRECTORY_BYTES + 2L * slotCount * computeValueBytes(slotCount) + 1;
    }

    private static int computeValueBytes(int slotCount) {
        return slotCount <= 1 << 24 ? 3 : Integer.BYTES;
    }

    /** Returns each slot's record index. */
    static NativeIntArray sortRecords(NativeIntArray recordLists, Arena arena) {
        int[] nextSlots = computeFirstSlots(recordLists);
        NativeIntArray slotRecords = new NativeIntArray(recordLists.size(), arena);
        for (int record = 0; record < recordLists.size(); record++) {
            slotRecords.set(nextSlots[recordLists.get(record)]++, record);
        }
        return slotRecords;
    }

    static void writeOrder(NativeIntArray recordLists, NativeIntArray slotRecords, IndexOutput output)
            throws IOException {
        int[] nextSlots = computeFirstSlots(recordLists);
        for (int slot : nextSlots) {
            output.writeInt(slot);
        }
        int valueBytes = computeValueBytes(slotRecords.size());
        for (int slot = 0; slot < slotRecords.size(); slot++) {
            writeValue(slotRecords.get(slot), valueBytes, output);
        }
        for (int record = 0; record < recordLists.size(); record++) {
            writeValue(nextSlots[recordLists.get(record)]++, valueBytes, output);
        }
        output.writeByte((byte) 0);
    }

    private static void writeValue(int value, int valueBytes, IndexOutput output) throws IOException {
        for (int i = 0; i < valueBytes; i++) {
            output.writeByte((byte) (value >>> (i * Byte.SIZE)));
        }
    }

    private static int[] computeFirstSlots(NativeIntArray recordLists) {
        int[] firstSlots = new int[LIST_COUNT + 1];
        for (int record = 0; record < recordLists.size(); record++) {
            firstSlots[recordLists.get(record) + 1]++;
        }
        for (int list = 0; list < LIST_COUNT; list++) {
            firstSlots[list + 1] += firstSlots[list];
        }
        return firstSlots;
    }

    /** Returns a bit for each block that has a slot of one of {@code lists}, which has a bit for each list. */
    public long[] findBlocks(long[] lists) {
        int blockCount = Math.ceilDiv(slotCount, BLOCK_SLOT_COUNT);
        long[] words = new long[blockCount / Long.SIZE + 2];
        for (int index = 0; index < lists.length; index++) {
            for (long remaining = lists[index]; remaining != 0; remaining &= remaining - 1) {
                int list = index * Long.SIZE + Long.numberOfTrailingZeros(remaining);
                int endBlock = (firstSlots[list + 1] + BLOCK_SLOT_COUNT - 1) >> 6;
                for (int block = firstSlots[list] >> 6; block < endBlock; block += Long.SIZE) {
                    long blocks = -1L >>> -Math.min(Long.SIZE, endBlock - block);
                    words[block >> 6] |= blocks << block;
                    words[(block >> 6) + 1] |= blocks >>> 1 >>> ~block;
                }
            }
        }
        return words;
    }

    @Override
    public int getPositionCount() {
        return slotCount;
    }

    @Override
    public boolean hasConsecutiveRows() {
        return true;
    }

    @Override
    public int countRowsBelow(int row) {
        return Math.clamp(row - firstRow, 0, slotCount);
    }

    @Override
    public int getRecordRow(int recordIndex) {
        return firstRow + recordIndex;
    }

    @Override
    public void convertToRows(int[] values, int count) {
        gatherValues(0, values, count, 0, firstRow);
    }

    @Override
    public void convertToPositions(int[] values, int count) {
        gatherValues((long) slotCount * valueBytes, values, count, firstRow, 0);
    }

    private void gatherValues(long columnOffset, int[] values, int count, int indexBase, int valueBase) {
        long stride = valueBytes;
        int length = slotCount;
        int mask = -1 >>> (Integer.SIZE - Byte.SIZE * valueBytes);
        // A checked read has so many instructions that few of its misses overlap.
        long address = NativeMemory.getAddress(columns) + columnOffset;
        int checksum = 0;
        for (int i = 0; i < count; i++) {
            checksum += NativeMemory.getByte(address + Objects.checkIndex(values[i] - indexBase, length) * stride);
        }
        Prefetcher.getForThread().keepResult(checksum);
        for (int i = 0; i < count; i++) {
            long offset = (values[i] - indexBase) * stride;
            values[i] = valueBase + (memoryReader.readInt(columns, columnOffset + offset) & mask);
        }
    }

    /** Replaces each row in {@code values[0, count)} with its list. */
    void convertToLists(int[] values, int count) {
        convertToPositions(values, count);
        for (int i = 0; i < count; i++) {
            values[i] = findList(values[i], sampledLists[values[i] / SAMPLE_INTERVAL]);
        }
    }

    private int findList(int slot, int firstList) {
        int list = firstList;
        while (firstSlots[list + 1] <= slot) {
            list++;
        }
        return list;
    }
}
