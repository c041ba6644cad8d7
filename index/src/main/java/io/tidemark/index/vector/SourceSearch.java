package io.tidemark.index.vector;

/** One query's pass over one head or segment. */
interface SourceSearch {
    ScanRange getScanRange();

    /** Searches at most one window. The windows come in ascending order. */
    void searchBlocks(int firstBlock, int endBlock);
}
