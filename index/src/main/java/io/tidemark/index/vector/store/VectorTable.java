package io.tidemark.index.vector.store;

import io.tidemark.index.vector.code.VectorSpace;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** The vectors of some rows of one source, all in one space. It keeps its memory reachable. Compared by identity. */
public final class VectorTable {
    private final VectorSpace space;
    private final MemorySegment records;
    private final CodeMatrix codes;
    private final SlotOrder order;

    VectorTable(VectorSpace space, MemorySegment records, CodeMatrix codes, SlotOrder order) {
        this.space = space;
        this.records = records.asSlice(0, (long) order.getPositionCount() * space.getRecordBytes());
        this.codes = codes;
        this.order = order;
    }

    public VectorSpace getSpace() {
        return space;
    }

    /** Returns one record for each slot, in row order. */
    public MemorySegment getRecords() {
        return records;
    }

    public CodeMatrix getCodes() {
        return codes;
    }

    public SlotOrder getOrder() {
        return order;
    }

    public int getSlotCount() {
        return order.getPositionCount();
    }

    public void readRecord(int row, byte[] destination, int destinationOffset) {
        int recordBytes = space.getRecordBytes();
        MemorySegment.copy(
                records,
                ValueLayout.JAVA_BYTE,
                (long) order.countRowsBelow(row) * recordBytes,
                destination,
                destinationOffset,
                recordBytes);
    }
}
