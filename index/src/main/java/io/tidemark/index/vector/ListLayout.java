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
    /** A query skips most lists, so it takes larger turns. Their codes stay in the level 2 cache. */
    private static final int WINDOW_BLOCK_COUNT = 256;

    @Override
    public int getWindowBlockCount() {
        return WINDOW_BLOCK_COUNT;
    }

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
            candidates.addSlots(buffer);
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

    /** Each step is a short loop of its own, so that its cache misses overlap. */
    @Override
    public void resolveSlots(CandidateList candidates, int startIndex, int minimumLevel) {
        int[] rows = candidates.rows;
        byte[] levels = candidates.levels;
        byte[] listLevels = scorer.getListLevels();
        for (int i = startIndex; i < candidates.count; i++) {
            levels[i] = (byte) Math.min(levels[i], listLevels[lists.findList(rows[i])]);
        }
        MemorySegment slotRows = lists.getSlotRows();
        for (int i = startIndex; i < candidates.count; i++) {
            rows[i] = Columns.getInt(slotRows, rows[i]);
        }
        FixedBitSet filterBits = source.getFilterBits();
        if (filterBits != null) {
            int startRow = source.getRange().startRow();
            int keptCount = startIndex;
            for (int i = startIndex; i < candidates.count; i++) {
                if (filterBits.get(rows[i] - startRow)) {
                    rows[keptCount] = rows[i];
                    levels[keptCount++] = levels[i];
                }
            }
            candidates.count = keptCount;
        }
    }
}
