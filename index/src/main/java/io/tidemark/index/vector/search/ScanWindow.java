package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.MAX_BLOCK_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;

import io.tidemark.index.vector.kernel.NativeMemory;
import io.tidemark.index.vector.store.CodeMatrix;
import java.util.Arrays;
import java.util.Objects;

/** Steps through a range of a table's slots, 64 aligned blocks at a time. */
final class ScanWindow {
    static final int SLOT_COUNT = MAX_BLOCK_COUNT * BLOCK_SLOT_COUNT;

    /** For each of {@link #getBlocks}, its slots that are in the range. */
    final long[] slotMasks = new long[MAX_BLOCK_COUNT];

    final long blockBytes;

    private final long matrixAddress;
    private final int endSlot;
    private int nextSlot;
    private int firstBlock;
    private int slotCount;
    private long blocks;
    private long lastSelection;

    /** Stored so that the compiler cannot remove the loads that prefetch. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    ScanWindow(SlotRange range) {
        CodeMatrix codes = range.table().getCodes();
        blockBytes = codes.getBlockBytes();
        matrixAddress = NativeMemory.getAddress(codes.memory());
        nextSlot = range.startSlot();
        endSlot = range.endSlot();
        Objects.checkFromToIndex(nextSlot, endSlot, codes.memory().byteSize() / codes.codeCount());
    }

    /** Returns false at the end of the range. */
    boolean moveToNext() {
        if (nextSlot >= endSlot) {
            return false;
        }
        int start = nextSlot % SLOT_COUNT;
        slotCount = Math.min(SLOT_COUNT - start, endSlot - nextSlot);
        firstBlock = (nextSlot - start) / BLOCK_SLOT_COUNT;
        nextSlot += slotCount;
        int startBlock = start / BLOCK_SLOT_COUNT;
        int lastBlock = (start + slotCount - 1) / BLOCK_SLOT_COUNT;
        blocks = (-1L << startBlock) & (-1L >>> ~lastBlock);
        Arrays.fill(slotMasks, -1L);
        slotMasks[startBlock] &= -1L << start;
        slotMasks[lastBlock] &= -1L >>> -nextSlot;
        return true;
    }

    int getFirstBlock() {
        return firstBlock;
    }

    /** Returns a bit for each block from {@link #getFirstBlock} that has a slot of the range. */
    long getBlocks() {
        return blocks;
    }

    int getSlotCount() {
        return slotCount;
    }

    /** Loads the first chunk of some of {@link #getBlocks} into the cache. A kernel has too many instructions to overlap its misses. */
    void prefetchCodes(long selection) {
        // The hardware prefetches a long run of blocks while the kernel runs, which is faster.
        boolean continuesRun = (selection & lastSelection) == -1L;
        lastSelection = selection;
        if (continuesRun) {
            return;
        }
        int checksum = 0;
        for (long remaining = selection; remaining != 0; remaining &= remaining - 1) {
            long address = getCodeAddress() + Long.numberOfTrailingZeros(remaining) * blockBytes;
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                checksum += NativeMemory.getByte(address + (long) subspace * BLOCK_SLOT_COUNT);
            }
        }
        prefetchChecksum = checksum;
    }

    /** Returns the address of {@link #getFirstBlock}. */
    long getCodeAddress() {
        return matrixAddress + firstBlock * blockBytes;
    }
}
