package io.tidemark.index.vector;

/** One query's pass over one head or segment. */
interface SourceSearch {
    /** Searches with equal keys have the same blocks and read the same memory. */
    Object getScanKey();

    int getFirstBlock();

    int getEndBlock();

    /** Returns the number of blocks that stay cached while the queries of a batch take turns on them. */
    int getWindowBlockCount();

    /** Searches at most one window. The windows come in ascending order. */
    void searchBlocks(int firstBlock, int endBlock);
}
