package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;

import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Runs the scan kernels on a window for one query, and converts the slots that reach a level to candidates. */
final class LevelScanner {
    /** A byte sum for each slot, and then a 16-bit total for each. Unlike an array, it is aligned for vector stores. */
    private final MemorySegment sums = Arena.ofAuto().allocate(3L * ScanWindow.SLOT_COUNT, Prefetcher.LINE_BYTES);

    private final long[] candidateMasks = new long[CodeScanKernels.MAX_BLOCK_COUNT];

    /** Appends the slots of {@code blocks} and {@code slotMasks} whose sum reaches {@code minimumSum}. */
    void collectCandidates(
            ScanWindow window,
            long blocks,
            long[] slotMasks,
            QueryCode code,
            byte minimumSum,
            CandidateList candidates) {
        long address = window.getCodeAddress();
        long keptBlocks = code.getChunkCount() == 1
                ? scanChunk(address, window.blockBytes, blocks, code.getTables(0), minimumSum, slotMasks)
                : scanChunks(address, window.blockBytes, blocks, code, minimumSum, slotMasks);
        candidates.addBlocks(window.getFirstBlock() * BLOCK_SLOT_COUNT, keptBlocks, candidateMasks, sums.address());
    }

    private long scanChunks(
            long address, long blockBytes, long blocks, QueryCode query, byte minimumSum, long[] slotMasks) {
        long totalAddress = sums.address() + ScanWindow.SLOT_COUNT;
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
