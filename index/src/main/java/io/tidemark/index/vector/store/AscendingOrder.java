package io.tidemark.index.vector.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Slots in row order. */
final class AscendingOrder extends SlotOrder {

    private final int slotCount;
    private final int firstRow;
    private final int @Nullable [] slotRows;

    /** @param slotRows null for consecutive rows from {@code firstRow}; an unused slot has {@link Integer#MAX_VALUE} */
    AscendingOrder(int slotCount, int firstRow, int @Nullable [] slotRows) {

        this.slotCount = slotCount;
        this.firstRow = firstRow;
        this.slotRows = slotRows;
    }

    @Override
    public int getPositionCount() {
        return slotCount;
    }

    @Override
    public boolean hasConsecutiveRows() {
        return slotRows == null;
    }

    @Override
    public int countRowsBelow(int row) {
        if (slotRows == null) {
            return Math.clamp(row - firstRow, 0, slotCount);
        }
        int index = Arrays.binarySearch(slotRows, row);
        return index >= 0 ? index : -index - 1;
    }

    @Override
    public int getRecordRow(int recordIndex) {
        return slotRows == null ? firstRow + recordIndex : slotRows[recordIndex];
    }

    @Override
    public void convertToRows(int[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = getRecordRow(values[i]);
        }
    }

    @Override
    public void convertToPositions(int[] values, int count) {
        for (int i = 0; i < count; i++) {
            int slot = slotRows == null ? values[i] - firstRow : Arrays.binarySearch(slotRows, values[i]);
            values[i] = slot >= 0 && slot < slotCount ? slot : -1;
        }
    }
}
