package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.DecodedPostings;
import io.tidemark.index.keyword.postings.LengthRange;
import java.util.Arrays;

/** One thread's memory for scanning. Only the sums have defined contents between ranges. */
final class ScanBuffers {
    private static final ThreadLocal<ScanBuffers> BUFFERS = ThreadLocal.withInitial(ScanBuffers::new);

    /** In the layout of {@link SumKernels}. All are 0 between ranges. */
    final int[] sums = new int[LengthRange.MAX_ROW_COUNT];

    final DecodedPostings postings = new DecodedPostings();
    final GroupSums groupSums = new GroupSums();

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
            groupSums.clearRowSums(groupSums.codeSums.length);
            groupSums.clearGroupSums(groupSums.codeSums.length);
        }
        isAcquired = true;
    }

    /** Declares that the scan has left the sums at 0. */
    void releaseSums() {
        isAcquired = false;
    }
}
