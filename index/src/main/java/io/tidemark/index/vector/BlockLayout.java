package io.tidemark.index.vector;

/** One query's view of a source's codes, as blocks of 64 slots. Each slot holds one row. */
sealed interface BlockLayout permits RowLayout, ListLayout, FloatLayout {
    SourceRows source();

    /** Returns an object that equals that of every layout with the same memory and blocks. */
    Object getScanKey();

    int getFirstBlock();

    int getEndBlock();

    /**
     * Appends to {@code candidates} the rows of at most {@link BlockMasks#CAPACITY} blocks that reach {@code minimumLevel}
     * and are in the filter's bit set.
     *
     * @return an estimate of the filter's matches in the blocks, at any level
     */
    double scanBlocks(int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer, CandidateList candidates);
}
