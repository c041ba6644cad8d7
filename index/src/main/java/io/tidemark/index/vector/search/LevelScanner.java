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

    /**
     * Appends the slots of {@code blocks} and {@code slotMasks} whose sum reaches {@code minimumSum}.
     *
     * @param isSparse whether to sum single slots; each of {@code blocks} must then have one
     */
    void collectCandidates(
            ScanWindow window,
            long blocks,
            long[] slotMasks,
            boolean isSparse,
            QueryCode code,
            byte minimumSum,
            CandidateList candidates) {
        long sumAddress = sums.address();
        long totalAddress = sumAddress + ScanWindow.SLOT_COUNT;
        int chunkCount = code.getChunkCount();
        long keptBlocks = 0;
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            long address = window.getCodeAddress() + (long) chunk * SUBSPACE_COUNT * BLOCK_SLOT_COUNT;
            byte[] tables = code.getTables(chunk);
            if (isSparse) {
                keptBlocks = CodeScanKernels.scanSlots(
                        address, window.blockBytes, blocks, tables, minimumSum, slotMasks, candidateMasks, sumAddress);
            } else if (CodeScanKernels.HAS_WHOLE_TABLES) {
                keptBlocks = CodeScanKernels.scanWithWholeTables(
                        address, window.blockBytes, blocks, tables, minimumSum, slotMasks, candidateMasks, sumAddress);
            } else {
                keptBlocks = CodeScanKernels.scanWithHalfTables(
                        address, window.blockBytes, blocks, tables, minimumSum, slotMasks, candidateMasks, sumAddress);
            }
            if (chunkCount > 1) {
                CodeScanKernels.addToTotals(sumAddress, blocks, (short) (chunk == 0 ? 0 : -1), totalAddress);
            }
        }
        if (chunkCount > 1) {
            keptBlocks = CodeScanKernels.scaleTotals(
                    totalAddress, blocks, code.getTotalFactor(), minimumSum, slotMasks, candidateMasks, sumAddress);
        }
        candidates.addBlocks(window.getFirstBlock() * BLOCK_SLOT_COUNT, keptBlocks, candidateMasks, sumAddress);
    }
}
