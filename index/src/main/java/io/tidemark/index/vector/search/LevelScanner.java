package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;

import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.kernel.NativeMemory;
import io.tidemark.index.vector.store.CodeMatrix;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs the scan kernels on a window of up to 64 blocks, and converts the slots that reach a level to candidates. */
final class LevelScanner {
    private static final int MAX_SLOT_COUNT = CodeScanKernels.MAX_BLOCK_COUNT * BLOCK_SLOT_COUNT;

    private static final long[] FULL_MASKS = LongStream.generate(() -> -1L)
            .limit(CodeScanKernels.MAX_BLOCK_COUNT)
            .toArray();

    /** A byte sum for each slot, and then a 16-bit total for each. Unlike an array, it is aligned for vector stores. */
    private final MemorySegment sums = Arena.ofAuto().allocate(3L * MAX_SLOT_COUNT, Prefetcher.LINE_BYTES);

    /** The selected slots of each block. */
    private final long[] masks = new long[CodeScanKernels.MAX_BLOCK_COUNT];

    private final long[] candidateMasks = new long[CodeScanKernels.MAX_BLOCK_COUNT];

    private long[] selectedMasks = FULL_MASKS;
    private int firstBlock;
    private long selectedBlocks;

    /**
     * Selects the slots of [startSlot, endSlot) that are in {@code mask} and in one of {@code blocks}, and returns their number. The range must
     * not cross a multiple of 64 blocks.
     *
     * @param blocks a bit for each block, modulo 64
     */
    int selectSlots(int startSlot, int endSlot, long blocks, @Nullable SlotMask mask) {
        firstBlock = startSlot / MAX_SLOT_COUNT * CodeScanKernels.MAX_BLOCK_COUNT;
        int startBlock = startSlot / BLOCK_SLOT_COUNT - firstBlock;
        int lastBlock = (endSlot - 1) / BLOCK_SLOT_COUNT - firstBlock;
        selectedBlocks = blocks & (-1L << startBlock) & (-1L >>> ~lastBlock);
        if (mask == null && (startSlot | endSlot) % BLOCK_SLOT_COUNT == 0) {
            selectedMasks = FULL_MASKS;
            return Long.bitCount(selectedBlocks) * BLOCK_SLOT_COUNT;
        }
        selectedMasks = masks;
        if (mask == null) {
            Arrays.fill(masks, startBlock, lastBlock + 1, -1L);
        } else {
            mask.readWords(firstBlock, selectedBlocks, masks);
        }
        masks[startBlock] &= -1L << startSlot;
        masks[lastBlock] &= -1L >>> -endSlot;
        long keptBlocks = 0;
        int slotCount = 0;
        for (long remaining = selectedBlocks; remaining != 0; remaining &= remaining - 1) {
            int matchCount = Long.bitCount(masks[Long.numberOfTrailingZeros(remaining)]);
            keptBlocks |= Long.lowestOneBit(remaining) & (-matchCount >> 31);
            slotCount += matchCount;
        }
        selectedBlocks = keptBlocks;
        return slotCount;
    }

    /** Appends the selected slots that reach {@code minimumLevel}, which is at most 255. */
    void collectCandidates(CodeMatrix codes, QueryCode query, int minimumLevel, CandidateList candidates) {
        if (selectedBlocks != 0) {
            long blocks = computeSums(codes, query, (byte) (minimumLevel + Byte.MIN_VALUE));
            candidates.addBlocks(firstBlock * BLOCK_SLOT_COUNT, blocks, candidateMasks, sums.address());
        }
    }

    private long computeSums(CodeMatrix codes, QueryCode query, byte minimumSum) {
        long blockBytes = codes.getBlockBytes();
        long sizeBytes = (Long.SIZE - Long.numberOfLeadingZeros(selectedBlocks)) * blockBytes;
        long address = NativeMemory.getAddress(codes.memory())
                + Objects.checkFromIndexSize(
                        firstBlock * blockBytes, sizeBytes, codes.memory().byteSize());
        if (query.getChunkCount() == 1) {
            return scanChunk(address, blockBytes, query.getTables(0), minimumSum);
        }
        long totalAddress = sums.address() + MAX_SLOT_COUNT;
        for (int chunk = 0; chunk < query.getChunkCount(); chunk++) {
            scanChunk(
                    address + (long) chunk * SUBSPACE_COUNT * BLOCK_SLOT_COUNT,
                    blockBytes,
                    query.getTables(chunk),
                    Byte.MIN_VALUE);
            CodeScanKernels.addToTotals(sums.address(), selectedBlocks, (short) (chunk == 0 ? 0 : -1), totalAddress);
        }
        return CodeScanKernels.scaleTotals(
                totalAddress,
                selectedBlocks,
                query.getTotalFactor(),
                minimumSum,
                selectedMasks,
                candidateMasks,
                sums.address());
    }

    private long scanChunk(long address, long blockBytes, byte[] tables, byte minimumSum) {
        return CodeScanKernels.HAS_WHOLE_TABLES
                ? CodeScanKernels.scanWithWholeTables(
                        address,
                        blockBytes,
                        selectedBlocks,
                        tables,
                        minimumSum,
                        selectedMasks,
                        candidateMasks,
                        sums.address())
                : CodeScanKernels.scanWithHalfTables(
                        address,
                        blockBytes,
                        selectedBlocks,
                        tables,
                        minimumSum,
                        selectedMasks,
                        candidateMasks,
                        sums.address());
    }
}
