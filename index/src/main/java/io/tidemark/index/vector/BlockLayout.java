package io.tidemark.index.vector;

/** One query's view of a source's codes, as blocks of 64 slots. Each slot holds one row. */
sealed interface BlockLayout permits RowLayout, ListLayout, FloatLayout {
    SourceRows source();

    ScanRange getScanRange();

    /**
     * Appends to {@code candidates} the slots of at most {@link BlockMasks#CAPACITY} blocks that may be in the filter's bit
     * set and reach {@code minimumLevel}.
     *
     * @return an estimate of the filter's matches in the blocks, at any level
     */
    double scanBlocks(int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer, CandidateList candidates);

    /**
     * Replaces the slots from {@code startIndex} on with their rows and final levels. It removes those that are not in the
     * filter's bit set, and may remove those below {@code minimumLevel}.
     */
    void resolveSlots(CandidateList candidates, int startIndex, int minimumLevel);
}
