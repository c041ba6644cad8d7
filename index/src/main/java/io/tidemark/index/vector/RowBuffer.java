package io.tidemark.index.vector;

import static io.tidemark.index.vector.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.NativeMemory.ALL;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;

/** The rows of one source that pass from one stage of a search to the next. One thread reuses it for a whole batch. */
final class RowBuffer implements AutoCloseable {
    /** A whole window fits after this many rows. */
    static final int SPARE_CAPACITY = 128;

    static final int CAPACITY = BlockMasks.CAPACITY * BLOCK_ROW_COUNT + SPARE_CAPACITY;

    final BlockMasks selection = new BlockMasks();
    private final Arena arena = Arena.ofConfined();
    /** The level of each slot of each block in {@link #selection}. */
    final long levelAddress =
            arena.allocate(CAPACITY, VectorStorage.CACHE_LINE_BYTES).address();

    final int[] rows = new int[CAPACITY];
    final long[] products = new long[CAPACITY];
    final float[] scores = new float[CAPACITY];
    final int[] scoreBuckets = new int[CAPACITY];
    int count;

    /** Returns an address that is valid until {@link #close}. Unlike an array's, it is aligned for vector loads. */
    long copyToNativeMemory(byte[] bytes) {
        return arena.allocate(bytes.length, VectorStorage.CACHE_LINE_BYTES)
                .copyFrom(MemorySegment.ofArray(bytes))
                .address();
    }

    byte getLevel(int windowSlot) {
        return ALL.get(JAVA_BYTE, (levelAddress + windowSlot) & ADDRESS_MASK);
    }

    void setLevel(int windowSlot, byte level) {
        ALL.set(JAVA_BYTE, (levelAddress + windowSlot) & ADDRESS_MASK, level);
    }

    @Override
    public void close() {
        arena.close();
    }

    /** Appends the row unless {@code score} is NaN or below {@code minimumScore}. */
    void appendScoredRow(int row, float score, float minimumScore) {
        if (score >= minimumScore) {
            rows[count] = row;
            scores[count++] = score;
        }
    }

    /** Removes the rows, with their scores, whose index fails {@code isKept}. */
    void retainRows(IntPredicate isKept) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            if (isKept.test(i)) {
                rows[keptCount] = rows[i];
                scores[keptCount++] = scores[i];
            }
        }
        count = keptCount;
    }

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
