package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.FixedBitSet;

/** The layout of every source: a slot's number is its row's, so the filter's bit set selects blocks. */
record RowLayout(SourceRows source) implements BlockLayout {
    @Override
    public MemorySegment getCodes() {
        return source.getStorage().codes();
    }

    @Override
    public int getFirstBlock() {
        return source.getRange().startRow() / BLOCK_ROW_COUNT;
    }

    @Override
    public int getEndBlock() {
        return Math.ceilDiv(source.getRange().endRow(), BLOCK_ROW_COUNT);
    }

    @Override
    public int selectBlocks(int firstBlock, int endBlock, int maxBlockCount, float minimumScore, BlockMasks selection) {
        selection.count = 0;
        FixedBitSet filterBits = source.getFilterBits();
        if (filterBits != null) {
            return selectMatches(filterBits.getBits(), firstBlock, endBlock, maxBlockCount, selection);
        }
        int stopBlock = Math.min(endBlock, firstBlock + maxBlockCount);
        selection.addBlocks(firstBlock, stopBlock);
        selection.restrictToRange(
                source.getRange().startRow(), source.getRange().endRow());
        return stopBlock;
    }

    /** Bit 0 of {@code words} is the range's start row, which need not start a block. */
    private int selectMatches(long[] words, int firstBlock, int endBlock, int maxBlockCount, BlockMasks selection) {
        int shift = source.getRange().startRow() % BLOCK_ROW_COUNT;
        int baseBlock = getFirstBlock();
        long previous = firstBlock > baseBlock ? words[firstBlock - baseBlock - 1] : 0;
        int block = firstBlock;
        for (; block < endBlock && selection.count < maxBlockCount; block++) {
            long word = block - baseBlock < words.length ? words[block - baseBlock] : 0;
            selection.addBlock(block, (word << shift) | (previous >>> 1 >>> (Long.SIZE - 1 - shift)));
            previous = word;
        }
        return block;
    }

    @Override
    public double estimateMatchCount(int firstBlock, int endBlock, BlockMasks selection) {
        return selection.countRows();
    }

    @Override
    public int resolveRows(int[] slots, int slotCount) {
        if (source.getIndex().isSortedByCollection()) {
            return slotCount;
        }
        int rowCount = 0;
        for (int i = 0; i < slotCount; i++) {
            if (source.isInCollection(slots[i])) {
                slots[rowCount++] = slots[i];
            }
        }
        return rowCount;
    }
}
