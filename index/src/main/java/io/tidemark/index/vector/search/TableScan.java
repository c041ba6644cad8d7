package io.tidemark.index.vector.search;

import io.tidemark.index.vector.store.VectorTable;

/** One query's pass over a table. */
sealed interface TableScan permits CodeScan, ExactScan {
    /** Scans of equal ranges take turns on each window. Windows start at multiples of their size, which is a power of two. */
    record Range(VectorTable table, int startSlot, int endSlot, int windowSlotCount) {}

    Range getRange();

    /** Gets the range's part of each window, in ascending order. Returns a slot before which it needs no further window. */
    int scanSlots(int startSlot, int endSlot);
}
