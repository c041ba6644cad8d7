package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.DecodedPostings;
import io.tidemark.index.keyword.postings.LengthRange;
import java.util.Arrays;

/** One thread's memory for scanning. Only {@link #sums} has defined contents between ranges. */
final class ScanBuffers {
    private static final ThreadLocal<ScanBuffers> BUFFERS = ThreadLocal.withInitial(ScanBuffers::new);

    /** In the layout of {@link SumKernels} or {@link TileKernels}. All are 0 between ranges. */
    final int[] sums = new int[LengthRange.MAX_ROW_COUNT];

    final DecodedPostings postings = new DecodedPostings();
    final int[] addends = new int[DecodedPostings.CAPACITY];
    final Chunk chunk = new Chunk();

    /** Each is {@code sum << 16 | offset}. */
    final int[] candidates = new int[LengthRange.MAX_ROW_COUNT];

    final CandidateBatch batch = new CandidateBatch();
    final ScoredRows scoredRows = new ScoredRows();

    // Scratch memory of one call of CandidateCollector.scoreCandidates. Each collector grows it to its capacity.
    int[] sourceRows = {};
    int[] lengths = {};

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
