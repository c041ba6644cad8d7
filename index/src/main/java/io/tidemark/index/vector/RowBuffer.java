package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

/** The rows of one source that pass from one stage of a search to the next. One thread reuses it for a whole batch. */
final class RowBuffer {
    /** A whole window fits after this many rows. */
    static final int SPARE_CAPACITY = 128;

    static final int CAPACITY = BlockMasks.CAPACITY * BLOCK_ROW_COUNT + SPARE_CAPACITY;

    final BlockMasks selection = new BlockMasks();
    /** The level of each slot of each block in {@link #selection}. */
    final byte[] blockLevels = new byte[CAPACITY];

    final int[] rows = new int[CAPACITY];
    final long[] products = new long[CAPACITY];
    final float[] scores = new float[CAPACITY];
    int count;

    /** Appends the slots in {@link #selection}. */
    void appendSelection() {
        int slotCount = count;
        for (long blocks = selection.activeBlocks; blocks != 0; blocks &= blocks - 1) {
            int i = Long.numberOfTrailingZeros(blocks);
            int firstSlot = (selection.firstBlock + i) * BLOCK_ROW_COUNT;
            for (long mask = selection.masks[i]; mask != 0; mask &= mask - 1) {
                rows[slotCount++] = firstSlot + Long.numberOfTrailingZeros(mask);
            }
        }
        count = slotCount;
    }
}
