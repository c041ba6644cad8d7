package io.tidemark.index.keyword;

/** One thread's memory for scanning a block. */
final class ScanBuffers {
    private static final int CAPACITY = Block.MAX_ROW_COUNT + 1;
    private static final ThreadLocal<ScanBuffers> BUFFERS = ThreadLocal.withInitial(ScanBuffers::new);

    /** All 0 between blocks. */
    final short[] sums = new short[CAPACITY];

    /** Holds a block's candidates or essential postings, and any one postings list after them. */
    final int[] candidates = new int[2 * CAPACITY + PostingKernels.PADDING];

    static ScanBuffers getForThread() {
        return BUFFERS.get();
    }

    /** Discards the calling thread's buffers after a failure, which may have left sums that are not 0. */
    static void discardForThread() {
        BUFFERS.remove();
    }
}
