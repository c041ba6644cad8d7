package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.SLOTS_PER_BLOCK_COST;

import io.tidemark.index.vector.code.QueryCode;
import org.jspecify.annotations.Nullable;

/** One thread's part of a {@link CodeScan}. It buffers candidates, and learns the scan's minimum level whenever it reports them. */
final class ScanCursor {
    final CodeScan scan;
    final QueryCode code;
    final CandidateList candidates;
    /** For each of {@link #pendingBlocks}, the slots that can be candidates. */
    final long[] slotMasks;

    /** The blocks of the current window that remain to be scanned. */
    long pendingBlocks;

    private final @Nullable SlotMask mask;
    private final long @Nullable [] selectedBlocks;

    /** In the current window; unbounded without a mask. */
    private int maskedSlotCount = Integer.MAX_VALUE;

    private int minimumLevel;
    private int reportCount;
    /** Since the last report. */
    private int passedSlotCount;

    /** Memory that successive cursors of one thread reuse. */
    static final class Buffers {
        private final CandidateList candidates = new CandidateList(0);
        private final long[] slotMasks = new long[Long.SIZE];
    }

    ScanCursor(CodeScan scan, ScanWindow window, Buffers buffers) {
        this.scan = scan;
        code = scan.code;
        mask = scan.mask;
        selectedBlocks = scan.getSelectedBlocks();
        slotMasks = mask == null ? window.slotMasks : buffers.slotMasks;
        candidates = buffers.candidates;
        startReport();
    }

    private void startReport() {
        candidates.clear();
        passedSlotCount = 0;
        minimumLevel = scan.collector.getScanLevel();
        reportCount = scan.collector.getReportCount();
    }

    byte getMinimumSum() {
        return (byte) (minimumLevel + Byte.MIN_VALUE);
    }

    /** Returns true if summing the pending blocks' single slots takes less time than summing them whole. */
    boolean isSparse() {
        return maskedSlotCount < SLOTS_PER_BLOCK_COST * Long.bitCount(pendingBlocks);
    }

    /** Estimates the time of scanning the pending blocks separately, in single slots. */
    int estimateCost() {
        return Math.min(maskedSlotCount, SLOTS_PER_BLOCK_COST * Long.bitCount(pendingBlocks));
    }

    /** Sets and returns {@link #pendingBlocks}. Call it outside a protected read, because it can report candidates. */
    long enterWindow(ScanWindow window) {
        if (candidates.getCount() >= reportCount) {
            reportCandidates();
        }
        long blocks = minimumLevel < QueryCode.END_LEVEL ? window.getBlocks() : 0;
        if (selectedBlocks != null) {
            blocks &= selectedBlocks[window.getFirstBlock() / Long.SIZE];
        }
        int slotCount = window.getSlotCount();
        if (mask != null && blocks != 0) {
            long remaining = mask.readWords(window.getFirstBlock(), blocks, slotMasks);
            int matchCount = 0;
            for (blocks = 0; remaining != 0; remaining &= remaining - 1) {
                int block = Long.numberOfTrailingZeros(remaining);
                slotMasks[block] &= window.slotMasks[block];
                int blockMatchCount = Long.bitCount(slotMasks[block]);
                blocks |= Long.lowestOneBit(remaining) & (-blockMatchCount >> 31);
                matchCount += blockMatchCount;
            }
            maskedSlotCount = matchCount;
            // In row order the matches can be adjacent, as those of a date range are.
            slotCount = selectedBlocks == null ? matchCount : slotCount;
        }
        passedSlotCount += slotCount;
        pendingBlocks = blocks;
        return blocks;
    }

    void reportCandidates() {
        double matchesPerSlot = selectedBlocks == null ? scan.liveMatchesPerCandidate : scan.liveMatchesPerSlot;
        scan.collector.addCandidates(scan, candidates, matchesPerSlot * passedSlotCount);
        startReport();
    }
}
