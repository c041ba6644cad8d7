package io.tidemark.index.vector;

import java.lang.foreign.MemorySegment;

/** One query's view of a source's codes, as blocks of 64 slots. Each slot holds one row. */
sealed interface BlockLayout permits RowLayout, ListLayout {
    MemorySegment getCodes();

    int getFirstBlock();

    int getEndBlock();

    /**
     * Replaces {@code selection} with the slots that can hold an eligible match with at least {@code minimumScore}.
     * It starts at {@code firstBlock}, and stops at {@code endBlock} or after selecting {@code maxBlockCount} blocks.
     *
     * @return the block at which it stopped
     */
    int selectBlocks(int firstBlock, int endBlock, int maxBlockCount, float minimumScore, BlockMasks selection);

    /** Estimates the filter matches in [firstBlock, endBlock), for which {@code selection} was just filled. */
    double estimateMatchCount(int firstBlock, int endBlock, BlockMasks selection);

    /** Replaces selected slots with their rows, drops rows that cheap tests exclude, and returns the remaining count. */
    int resolveRows(int[] slots, int slotCount);
}
