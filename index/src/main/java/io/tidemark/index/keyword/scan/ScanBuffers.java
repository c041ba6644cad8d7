package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import java.util.Arrays;

/** One thread's memory for scanning. Only {@link #sums} has defined contents between ranges. */
final class ScanBuffers {
    /** Decoded postings are added to the sums once they exceed this number, so that they stay in the L1 cache. */
    static final int MAX_PENDING_POSTING_COUNT = 1024;

    private static final ThreadLocal<ScanBuffers> BUFFERS = ThreadLocal.withInitial(ScanBuffers::new);

    /** In a layout of {@link SumKernels}. All are 0 between ranges. */
    final int[] sums = new int[LengthRange.MAX_ROW_COUNT];

    /** Each is {@code summand << 16 | offset}. A head's list can have every row. */
    final int[] postings = new int[MAX_PENDING_POSTING_COUNT + LengthRange.MAX_ROW_COUNT + Postings.DECODE_PADDING];

    final int[] addends = new int[postings.length];
    final long[] groupMasks = new long[Long.SIZE];

    /** Each is {@code sum << 16 | offset}. */
    final int[] candidates = new int[LengthRange.MAX_ROW_COUNT];

    final CandidateBatch batch = new CandidateBatch();
    final ScoredRows scoredRows = new ScoredRows();

    private boolean isAcquired;

    static ScanBuffers getForThread() {
        return BUFFERS.get();
    }

    /** Clears the sums if a scan that threw has not released them. */
    void acquireSums() {
        if (isAcquired) {
            Arrays.fill(sums, 0);
        }
        isAcquired = true;
    }

    /** Declares that the scan has left the sums at 0. */
    void releaseSums() {
        isAcquired = false;
    }
}
