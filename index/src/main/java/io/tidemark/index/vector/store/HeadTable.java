package io.tidemark.index.vector.store;

import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.ProductQuantizer;
import io.tidemark.index.vector.code.VectorSpace;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Appends rows to a table, and replaces it with one of twice the size when it is full. A search keeps using the table that it started with,
 * so the garbage collector frees the memory.
 *
 * <p>All collections share a head's embeddings, whose slots are the head's rows. A collection with client vectors has slots only for its own rows.
 */
public final class HeadTable {
    private final VectorSpace space;
    private volatile VectorTable table;

    private int[] slotRows = new int[0];
    private int endSlot;

    public HeadTable(VectorSpace space) {
        this.space = space;
        table = allocateTable(space.isEmbedding() ? Long.SIZE : 1);
    }

    /** Returns a table that holds every row that was published before this call. */
    public VectorTable getTable() {
        return table;
    }

    public long getSizeBytes() {
        return table.getRecords().byteSize() + table.getCodes().memory().byteSize();
    }

    public void appendRow(int row, byte[] record) {
        float[] direction = space.computeDirection(record);
        int slot = space.isEmbedding() ? row : endSlot;
        if (slot >= table.getSlotCount()) {
            growTable(2 * Integer.highestOneBit(slot));
        }
        MemorySegment.copy(
                record, 0, table.getRecords(), ValueLayout.JAVA_BYTE, (long) slot * record.length, record.length);
        table.getCodes().setCodes(slot, ProductQuantizer.encodeDirection(direction));
        if (!space.isEmbedding()) {
            slotRows[slot] = row;
        }
        endSlot = slot + 1;
    }

    private void growTable(int slotCount) {
        VectorTable larger = allocateTable(slotCount);
        larger.getRecords().copyFrom(table.getRecords());
        larger.getCodes().memory().copyFrom(table.getCodes().memory());
        table = larger;
    }

    /** Returns a table without records and codes, whose order is a copy of the current one. */
    private VectorTable allocateTable(int slotCount) {
        long codeBytes = CodeMatrix.computeSizeBytes(space, slotCount);
        MemorySegment memory =
                Arena.ofAuto().allocate(codeBytes + (long) slotCount * space.getRecordBytes(), Prefetcher.LINE_BYTES);
        if (!space.isEmbedding()) {
            slotRows = Arrays.copyOf(slotRows, slotCount);
            Arrays.fill(slotRows, endSlot, slotCount, Integer.MAX_VALUE);
        }
        return new VectorTable(
                space,
                memory.asSlice(codeBytes),
                CodeMatrix.wrapMemory(memory, space, slotCount),
                new AscendingOrder(slotCount, 0, space.isEmbedding() ? null : slotRows));
    }
}
