package io.tidemark.index.vector;

import static io.tidemark.index.vector.ListQuantizer.LIST_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import org.apache.lucene.util.FixedBitSet;

/**
 * Slots ordered by list. A row's level is at most its list's, so a scan skips the lists below the minimum level. A
 * filter that is not in slot order is applied to the rows that the scan finds.
 */
record ListLayout(SourceRows source, InvertedLists lists, EmbeddingScorer scorer, SlotFilter filter)
        implements BlockLayout {
    @Override
    public ScanRange getScanRange() {
        return new ScanRange(lists, 0, lists.getBlockCount(), BlockMasks.CAPACITY);
    }

    @Override
    public double scanBlocks(
            int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer, CandidateList candidates) {
        long activeBlocks = findBlocks(firstBlock, endBlock, minimumLevel);
        if (activeBlocks != 0 && filter.zones() != SlotFilter.ALL_ZONES) {
            activeBlocks &= lists.findZoneBlocks(firstBlock, endBlock, filter.zones());
        }
        FixedBitSet slotBits = filter.slotBits();
        if (activeBlocks == 0 && slotBits != null) {
            buffer.selection.prefetchWords(slotBits.getBits(), firstBlock, endBlock - firstBlock);
        } else if (activeBlocks != 0) {
            buffer.selection.selectSlots(
                    firstBlock, endBlock, 0, source.getRange().getRowCount(), slotBits);
            buffer.selection.activeBlocks &= activeBlocks;
            CodeScanKernel.scanBlocks(lists.getCodes(), scorer.getTableAddress(buffer), (byte) minimumLevel, buffer);
            int startIndex = candidates.count;
            candidates.addSlots(buffer);
            byte[] listLevels = scorer.getListLevels();
            candidates.retainRows(
                    startIndex,
                    i -> candidates.limitLevel(i, listLevels[lists.findList(candidates.rows[i])]) >= minimumLevel);
        }
        return (double) source.getEstimatedMatchCount() * (endBlock - firstBlock) / lists.getBlockCount();
    }

    /** Lists are not padded, so a block is selected if it overlaps any list that reaches the minimum. */
    private long findBlocks(int firstBlock, int endBlock, int minimumLevel) {
        byte[] listLevels = scorer.getListLevels();
        int windowSlot = firstBlock * BLOCK_ROW_COUNT;
        int windowSlotCount = (endBlock - firstBlock) * BLOCK_ROW_COUNT;
        long blocks = 0;
        for (int list = lists.getFirstList(firstBlock), start = 0;
                list < LIST_COUNT && start < windowSlotCount;
                list++) {
            int end = Math.min(windowSlotCount, lists.getFirstSlot(list + 1) - windowSlot);
            if (listLevels[list] >= minimumLevel && end > start) {
                blocks |= BlockMasks.createRangeMask(start / BLOCK_ROW_COUNT, Math.ceilDiv(end, BLOCK_ROW_COUNT));
            }
            start = end;
        }
        return blocks;
    }

    @Override
    public void resolveSlots(CandidateList candidates, int startIndex, int minimumLevel) {
        NativeMemory.gatherInts(lists.getSlotRows(), candidates.rows, startIndex, candidates.count);
        FixedBitSet rowBits = source.getFilterBits();
        if (rowBits != null && filter.slotBits() == null) {
            candidates.retainMatches(
                    startIndex, rowBits.getBits(), source.getRange().startRow());
        }
    }
}
