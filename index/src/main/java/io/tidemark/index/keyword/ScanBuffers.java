package io.tidemark.index.keyword;

/** One thread's memory for scanning a block. Its contents are arbitrary between uses. */
final class ScanBuffers {
    private static final int CAPACITY = Block.MAX_ROW_COUNT + 1;
    private static final ThreadLocal<ScanBuffers> BUFFERS = ThreadLocal.withInitial(ScanBuffers::new);

    /** By row. An element has the form of a candidate, with arbitrary row bits. */
    final int[] sums = new int[CAPACITY];

    /** Holds a block's candidates or essential postings, and any one postings list after them. */
    final int[] candidates = new int[2 * CAPACITY + PostingKernels.PADDING];

    /** One element for each candidate that is searched in a much longer list, or for each group of rows. */
    final int[] positions = new int[CAPACITY / 4];

    /** Stored so that the compiler cannot remove the loads. */
    long prefetchResult;

    static ScanBuffers getForThread() {
        return BUFFERS.get();
    }
}
