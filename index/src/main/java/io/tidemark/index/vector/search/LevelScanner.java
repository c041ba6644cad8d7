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

    private int maskedSlotCount;

    /** Keeps the slots of {@code blocks} that are in {@code mask} and in the source's range for the next scan. Returns the blocks that have one. */
    long applyMask(int firstBlock, long blocks, @Nullable SlotMask mask, int startSlot, int endSlot) {
        long maskedBlocks = blocks;
        if (mask == null) {
            Arrays.fill(masks, -1L);
        } else {
            maskedBlocks = mask.readWords(firstBlock, blocks, masks);
        }
        int startBlock = startSlot / BLOCK_SLOT_COUNT - firstBlock;
        int lastBlock = (endSlot - 1) / BLOCK_SLOT_COUNT - firstBlock;
        if (startBlock >= 0) {
            masks[startBlock] &= -1L << startSlot;
        }
        if (lastBlock < masks.length) {
            masks[lastBlock] &= -1L >>> -endSlot;
        }
        long keptBlocks = 0;
        int slotCount = 0;
        for (long remaining = maskedBlocks; remaining != 0; remaining &= remaining - 1) {
            int matchCount = Long.bitCount(masks[Long.numberOfTrailingZeros(remaining)]);
            keptBlocks |= Long.lowestOneBit(remaining) & (-matchCount >> 31);
            slotCount += matchCount;
        }
        maskedSlotCount = slotCount;
        return keptBlocks;
    }

    /** Returns the number of slots that the last {@link #applyMask} kept. */
    int getMaskedSlotCount() {
        return maskedSlotCount;
    }

    /**
     * Appends the slots that reach {@code minimumLevel}, which is at most 255, in block {@code firstBlock + i} for each bit {@code i} of {@code blocks}.
     *
     * @param isMasked whether only the slots of the last {@link #applyMask} count
     */
    void collectCandidates(
            CodeMatrix codes,
            int firstBlock,
            long blocks,
            boolean isMasked,
            QueryCode query,
            int minimumLevel,
            CandidateList candidates) {
        long blockBytes = codes.getBlockBytes();
        long sizeBytes = (Long.SIZE - Long.numberOfLeadingZeros(blocks)) * blockBytes;
        long address = NativeMemory.getAddress(codes.memory())
                + Objects.checkFromIndexSize(
                        firstBlock * blockBytes, sizeBytes, codes.memory().byteSize());
        long[] slotMasks = isMasked ? masks : FULL_MASKS;
        byte minimumSum = (byte) (minimumLevel + Byte.MIN_VALUE);
        long keptBlocks = codes.codeCount() == SUBSPACE_COUNT
                ? scanChunk(address, blockBytes, blocks, query.getTables(0), minimumSum, slotMasks)
                : scanChunks(address, blockBytes, blocks, query, minimumSum, slotMasks);
        candidates.addBlocks(firstBlock * BLOCK_SLOT_COUNT, keptBlocks, candidateMasks, sums.address());
    }

    private long scanChunks(
            long address, long blockBytes, long blocks, QueryCode query, byte minimumSum, long[] slotMasks) {
        long totalAddress = sums.address() + MAX_SLOT_COUNT;
        for (int chunk = 0; chunk < query.getChunkCount(); chunk++) {
            scanChunk(
                    address + (long) chunk * SUBSPACE_COUNT * BLOCK_SLOT_COUNT,
                    blockBytes,
                    blocks,
                    query.getTables(chunk),
                    Byte.MIN_VALUE,
                    slotMasks);
            CodeScanKernels.addToTotals(sums.address(), blocks, (short) (chunk == 0 ? 0 : -1), totalAddress);
        }
        return CodeScanKernels.scaleTotals(
                totalAddress, blocks, query.getTotalFactor(), minimumSum, slotMasks, candidateMasks, sums.address());
    }

    private long scanChunk(
            long address, long blockBytes, long blocks, byte[] tables, byte minimumSum, long[] slotMasks) {
        return CodeScanKernels.HAS_WHOLE_TABLES
                ? CodeScanKernels.scanWithWholeTables(
                        address, blockBytes, blocks, tables, minimumSum, slotMasks, candidateMasks, sums.address())
                : CodeScanKernels.scanWithHalfTables(
                        address, blockBytes, blocks, tables, minimumSum, slotMasks, candidateMasks, sums.address());
    }
}
