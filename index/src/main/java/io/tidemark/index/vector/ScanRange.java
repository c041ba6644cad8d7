package io.tidemark.index.vector;

/**
 * The blocks that one pass reads. The queries of a batch with equal ranges take turns on each window.
 *
 * @param memoryOwner identifies the memory that holds the blocks
 * @param windowBlockCount the number of blocks that stay cached during those turns
 */
record ScanRange(Object memoryOwner, int firstBlock, int endBlock, int windowBlockCount) {}
