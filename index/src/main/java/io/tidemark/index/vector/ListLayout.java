package io.tidemark.index.vector;

import static io.tidemark.index.vector.ListQuantizer.LIST_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.FixedBitSet;

/**
 * Slots ordered by list, so that a scan skips the lists that cannot hold an eligible row. The filter is applied to the
 * candidates. Only for {@link Eligibility#CODES_AND_LISTS}.
 */
record ListLayout(SourceRows source, InvertedLists lists, QueryScorer scorer) implements BlockLayout {
    @Override
    public MemorySegment getCodes() {
        return lists.getCodes();
    }

    @Override
    public int getFirstBlock() {
        return 0;
    }

    @Override
    public int getEndBlock() {
        return Math.ceilDiv(source.getRange().getRowCount(), BLOCK_ROW_COUNT);
    }

    /** Lists are not padded, so a block is selected if it overlaps any list that reaches the minimum. */
    @Override
    public int selectBlocks(int firstBlock, int endBlock, int maxBlockCount, float minimumScore, BlockMasks selection) {
        selection.count = 0;
        int stopBlock = Math.min(endBlock, firstBlock + maxBlockCount);
        int minimumListScore = Eligibility.computeMinimumListScore(minimumScore);
        short[] listScores = scorer.getListScores();
        int nextBlock = firstBlock;
        for (int list = lists.getFirstList(firstBlock);
                list < LIST_COUNT && lists.getFirstSlot(list) / BLOCK_ROW_COUNT < stopBlock;
                list++) {
            if (ListQuantizer.getListScore(listScores, list) >= minimumListScore) {
                int listEndBlock = Math.min(stopBlock, Math.ceilDiv(lists.getFirstSlot(list + 1), BLOCK_ROW_COUNT));
                selection.addBlocks(Math.max(nextBlock, lists.getFirstSlot(list) / BLOCK_ROW_COUNT), listEndBlock);
                nextBlock = listEndBlock;
            }
        }
        selection.restrictToRange(0, source.getRange().getRowCount());
        return stopBlock;
    }

    @Override
    public double estimateMatchCount(int firstBlock, int endBlock, BlockMasks selection) {
        return (double) source.getEstimatedMatchCount() * (endBlock - firstBlock) / getEndBlock();
    }

    @Override
    public int resolveRows(int[] slots, int slotCount) {
        MemorySegment slotRows = lists.getSlotRows();
        for (int i = 0; i < slotCount; i++) {
            slots[i] = Columns.getInt(slotRows, slots[i]);
        }
        FixedBitSet filterBits = source.getFilterBits();
        if (filterBits == null) {
            return slotCount;
        }
        long[] words = filterBits.getBits();
        int startRow = source.getRange().startRow();
        int rowCount = 0;
        for (int i = 0; i < slotCount; i++) {
            int bit = slots[i] - startRow;
            slots[rowCount] = slots[i];
            rowCount += (int) (words[bit >> 6] >>> bit) & 1;
        }
        return rowCount;
    }
}
