package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/** Turns block masks into rows and their products, in passes that avoid unpredictable branches. One thread reuses it. */
final class Candidates {
    private static final int PASS_ROW_COUNT = 256;

    final BlockMasks selection = new BlockMasks();

    private final int[] rows = new int[PASS_ROW_COUNT + BLOCK_ROW_COUNT];
    private final long[] products = new long[rows.length];
    private int rowCount;
    private int nextMask;

    /** Written only so that the compiler keeps the loads in {@link #prefetchVectors}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    /** Starts reading {@link #selection}. */
    void startPasses() {
        selection.removeEmptyBlocks();
        nextMask = 0;
    }

    /** Loads the next rows of {@link #selection}, which {@code layout} filled. Returns false if none was left. */
    boolean advancePass(BlockLayout layout, MemorySegment vectors, QueryScorer scorer) {
        if (nextMask == selection.count) {
            return false;
        }
        int slotCount = 0;
        for (; nextMask < selection.count && slotCount <= PASS_ROW_COUNT; nextMask++) {
            slotCount = appendSlots(selection.masks[nextMask], selection.blocks[nextMask] * BLOCK_ROW_COUNT, slotCount);
        }
        rowCount = layout.resolveRows(rows, slotCount);
        prefetchVectors(vectors);
        scorer.computeProducts(vectors, rows, rowCount, products);
        return true;
    }

    int getRowCount() {
        return rowCount;
    }

    int getRow(int index) {
        return rows[index];
    }

    long getProducts(int index) {
        return products[index];
    }

    /** Most masks have one or two bits, so the first two slots are written without a branch. */
    private int appendSlots(long mask, int firstSlot, int slotCount) {
        if (mask == -1L) {
            for (int i = 0; i < BLOCK_ROW_COUNT; i++) {
                rows[slotCount + i] = firstSlot + i;
            }
            return slotCount + BLOCK_ROW_COUNT;
        }
        rows[slotCount] = firstSlot + Long.numberOfTrailingZeros(mask);
        long remaining = mask & (mask - 1);
        rows[slotCount + 1] = firstSlot + Long.numberOfTrailingZeros(remaining);
        for (int i = slotCount + 2; (remaining &= remaining - 1) != 0; i++) {
            rows[i] = firstSlot + Long.numberOfTrailingZeros(remaining);
        }
        return slotCount + Long.bitCount(mask);
    }

    /** Java has no prefetch instruction; a short loop of independent loads overlaps the cache misses. */
    private void prefetchVectors(MemorySegment vectors) {
        int checksum = 0;
        for (int i = 0; i < rowCount; i++) {
            checksum += vectors.get(JAVA_BYTE, (long) rows[i] * DIMENSION_COUNT);
        }
        prefetchChecksum = checksum;
    }
}
