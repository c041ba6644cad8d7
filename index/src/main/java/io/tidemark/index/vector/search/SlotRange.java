package io.tidemark.index.vector.search;

import io.tidemark.index.vector.store.VectorTable;

/** The slots [startSlot, endSlot) of a table. Scans of equal ranges share their memory reads. */
record SlotRange(VectorTable table, int startSlot, int endSlot) {}
