package io.tidemark.index.keyword;

/** One thread's memory for scanning a block. */
final class ScanBuffers {
    private static final int CAPACITY = Block.MAX_ROW_COUNT + 1;

    /** All 0 between blocks. */
    final short[] sums = new short[CAPACITY];

    final int[] candidates = new int[CAPACITY];
    final long[] rowMask = new long[CAPACITY / Long.SIZE];
    /** Holds any sparse postings list. */
    final byte[] postings = new byte[SegmentBlock.POSTING_BYTES * CAPACITY / SegmentBlock.MAX_ROWS_PER_DENSE_POSTING];
}
