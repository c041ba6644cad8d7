package io.tidemark.index.vector;

import static io.tidemark.index.vector.ListQuantizer.LIST_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.FixedBitSet;

/**
 * Slots ordered by list. A row's level is at most its list's, so a scan skips the lists below the minimum level. The
 * filter is applied to the rows that the scan finds.
 */
record ListLayout(SourceRows source, InvertedLists lists, EmbeddingScorer scorer) implements BlockLayout {
    @Override
    public Object getScanKey() {
        return lists;
    }

    @Override
    public int getFirstBlock() {
        return 0;
    }

    @Override
    public int getEndBlock() {
        return Math.ceilDiv(source.getRange().getRowCount(), BLOCK_ROW_COUNT);
    }

    @Override
    public double scanBlocks(
            int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer, CandidateList candidates) {
        long activeBlocks = findBlocks(firstBlock, endBlock, minimumLevel);
        if (activeBlocks != 0) {
            buffer.selection.selectSlots(
                    firstBlock, endBlock, 0, source.getRange().getRowCount(), null);
            buffer.selection.activeBlocks = activeBlocks;
            CodeScanKernel.scanBlocks(lists.getCodes(), scorer.getTables(), (byte) minimumLevel, buffer);
            int startIndex = candidates.count;
            candidates.addSlots(buffer);
            resolveRows(candidates, startIndex, minimumLevel, buffer.rows);
        }
        return (double) source.getEstimatedMatchCount() * (endBlock - firstBlock) / getEndBlock();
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

    /**
     * Replaces slots with their rows, and drops those that the list's level or the filter excludes. Each of the short loops
     * overlaps its cache misses.
     */
    private void resolveRows(CandidateList candidates, int startIndex, int minimumLevel, int[] slots) {
        int slotCount = candidates.count - startIndex;
        System.arraycopy(candidates.rows, startIndex, slots, 0, slotCount);
        MemorySegment slotRows = lists.getSlotRows();
        for (int i = 0; i < slotCount; i++) {
            candidates.rows[startIndex + i] = Columns.getInt(slotRows, slots[i]);
        }
        byte[] listLevels = scorer.getListLevels();
        FixedBitSet filterBits = source.getFilterBits();
        int startRow = source.getRange().startRow();
        int keptCount = startIndex;
        for (int i = 0; i < slotCount; i++) {
            int row = candidates.rows[startIndex + i];
            if (filterBits == null || filterBits.get(row - startRow)) {
                int level = Math.min(candidates.levels[startIndex + i], listLevels[lists.findList(slots[i])]);
                if (level >= minimumLevel) {
                    candidates.rows[keptCount] = row;
                    candidates.levels[keptCount++] = (byte) level;
                }
            }
        }
        candidates.count = keptCount;
    }
}
