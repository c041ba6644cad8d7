package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;
import static io.tidemark.index.vector.kernel.QueryLaneKernels.MASK_STRIDE;

import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.kernel.NativeMemory;
import io.tidemark.index.vector.kernel.QueryLaneKernels;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Collects a window's candidates for all queries of a {@link QueryGroup} at once. They equal those of {@link LevelScanner}. */
final class GroupScanner {
    private static final int MAX_SUM_COUNT = BLOCK_SLOT_COUNT * Long.SIZE;

    /** A byte sum for each slot and lane of one block, and then a 16-bit total for each. */
    private final MemorySegment sums = Arena.ofAuto().allocate(3L * MAX_SUM_COUNT, Prefetcher.LINE_BYTES);

    private final long[] masks = new long[Long.SIZE * MASK_STRIDE];
    private final long[] keptSums = new long[BLOCK_SLOT_COUNT];

    // For each lane.
    private final byte[] minimumSums = new byte[Long.SIZE];
    private final CandidateList[] candidates = new CandidateList[Long.SIZE];

    /** Scans and clears the pending blocks of {@code cursors}, unless separate scans would take less time. */
    void collectCandidates(ScanWindow window, QueryGroup group, ScanCursor[] cursors) {
        long blocks = 0;
        int separateCost = 0;
        for (ScanCursor cursor : cursors) {
            blocks |= cursor.pendingBlocks;
            separateCost += cursor.estimateCost();
        }
        if (separateCost / CodeScanKernels.SLOTS_PER_BLOCK_COST
                <= (Long.bitCount(blocks) + 1) * QueryGroup.estimateScanCost(group.laneCount)) {
            return;
        }
        prepareLanes(cursors, group.laneCount, blocks);
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            computeSums(window.getCodeAddress() + block * window.blockBytes, group, cursors[0].code);
            long words =
                    QueryLaneKernels.selectSums(sums.address(), minimumSums, masks, block, keptSums, group.laneCount);
            appendCandidates((window.getFirstBlock() + block) * BLOCK_SLOT_COUNT, words, group.laneCount);
        }
    }

    private void prepareLanes(ScanCursor[] cursors, int laneCount, long blocks) {
        int startBlock = Long.numberOfTrailingZeros(blocks);
        int endBlock = Long.SIZE - Long.numberOfLeadingZeros(blocks);
        long unusedLanes = -1L >>> -laneCount;
        for (ScanCursor cursor : cursors) {
            int lane = cursor.scan.query.lane;
            int offset = lane * MASK_STRIDE;
            unusedLanes &= ~(1L << lane);
            for (int index = lane; index < minimumSums.length; index += laneCount) {
                minimumSums[index] = cursor.getMinimumSum();
            }
            candidates[lane] = cursor.candidates;
            System.arraycopy(cursor.slotMasks, startBlock, masks, offset + startBlock, endBlock - startBlock);
            for (long skipped = blocks & ~cursor.pendingBlocks; skipped != 0; skipped &= skipped - 1) {
                masks[offset + Long.numberOfTrailingZeros(skipped)] = 0;
            }
            cursor.pendingBlocks = 0;
        }
        for (; unusedLanes != 0; unusedLanes &= unusedLanes - 1) {
            int offset = Long.numberOfTrailingZeros(unusedLanes) * MASK_STRIDE;
            Arrays.fill(masks, offset + startBlock, offset + endBlock, 0);
        }
        QueryLaneKernels.transposeMasks(masks, laneCount, startBlock, endBlock);
    }

    private void computeSums(long codeAddress, QueryGroup group, QueryCode code) {
        if (code.getChunkCount() == 1) {
            sumChunk(codeAddress, group, 0);
            return;
        }
        // These kernels take runs of 64 sums, whatever their order.
        long runs = -1L >>> -group.laneCount;
        long totalAddress = sums.address() + MAX_SUM_COUNT;
        for (int chunk = 0; chunk < code.getChunkCount(); chunk++) {
            sumChunk(codeAddress + (long) chunk * SUBSPACE_COUNT * BLOCK_SLOT_COUNT, group, chunk);
            CodeScanKernels.addToTotals(sums.address(), runs, (short) (chunk == 0 ? 0 : -1), totalAddress);
        }
        CodeScanKernels.scaleTotals(
                totalAddress, runs, code.getTotalFactor(), Byte.MIN_VALUE, keptSums, keptSums, sums.address());
    }

    private void sumChunk(long codeAddress, QueryGroup group, int chunk) {
        if (group.laneCount == QueryLaneKernels.VECTOR_LANE_COUNT) {
            QueryLaneKernels.sumVectors(codeAddress, group.getTableAddress(chunk), sums.address());
        } else {
            QueryLaneKernels.sumVectorPairs(codeAddress, group.getTableAddress(chunk), sums.address());
        }
    }

    private void appendCandidates(int firstSlot, long words, int laneCount) {
        long sumAddress = sums.address();
        for (long remaining = words; remaining != 0; ) {
            int index = Long.numberOfTrailingZeros(remaining);
            long word = keptSums[index];
            int bit = Long.numberOfTrailingZeros(word);
            candidates[bit & (laneCount - 1)].addCandidate(
                    firstSlot + index + (bit & -laneCount),
                    NativeMemory.getByte(sumAddress + (long) index * Long.SIZE + bit));
            // An inner loop over the word's bits would end in an unpredictable branch.
            word &= word - 1;
            keptSums[index] = word;
            remaining &= remaining - (~(word | -word) >>> 63);
        }
    }
}
