package io.tidemark.indexer.task;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.MergePolicy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.IOSupplier;

/**
 * Limits the heap of all running flushes, and of all running merges, whatever the number of cores. Thread-safe. See
 * journal/bugs/parallel-flushes-exhaust-indexer.md.
 */
public final class TaskHeapBudget {
    public static final TaskHeapBudget PROCESS = new TaskHeapBudget(
            Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

    private static final int FLUSH_HEAP_DIVISOR = 4;
    private static final int MERGE_HEAP_DIVISOR = 6;

    /** The postings encoder takes about 4 bytes. The rest limits the concurrent merges' native memory, about 130 bytes a row. */
    private static final int MERGE_BYTES_PER_ROW = 32;

    /** The thread counts cover a merge with fewer rows, so it never waits for a long one. */
    private static final int MIN_RESERVING_ROW_COUNT = 1 << 18;

    private final long flushHeapBytes;
    private final int maxMergedRowCount;
    private final Semaphore mergedRows;

    TaskHeapBudget(int processorCount, long heapBytes) {
        long shareBytes =
                heapBytes / FLUSH_HEAP_DIVISOR / Task.Kind.FLUSH.computeThreadCount(processorCount, heapBytes);
        flushHeapBytes = Math.max(HeadSource.MAX_HEAP_BYTES, shareBytes - HeadSource.MAX_HEAP_BYTES);
        maxMergedRowCount = Math.clamp(heapBytes / MERGE_HEAP_DIVISOR / MERGE_BYTES_PER_ROW, 1, Integer.MAX_VALUE);
        mergedRows = new Semaphore(maxMergedRowCount, /* fair= */ true);
    }

    /** Returns the heap at which one flush spills its heads. It can exceed that by one head. */
    public long getFlushHeapBytes() {
        return flushHeapBytes;
    }

    /** Runs {@code writer} once the running merges leave enough heap. A merge that exceeds the budget runs alone. */
    public <T> T runMerge(MergePolicy.Merge merge, IOSupplier<T> writer) throws IOException {
        long rowCount =
                merge.inputs().stream().mapToLong(SegmentInfo::getRowCount).sum();
        if (rowCount < MIN_RESERVING_ROW_COUNT) {
            return writer.get();
        }
        int permitCount = (int) Math.min(rowCount, maxMergedRowCount);
        try {
            mergedRows.acquire(permitCount);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while a merge of " + rowCount + " rows waited for heap");
        }
        try {
            return writer.get();
        } finally {
            mergedRows.release(permitCount);
        }
    }
}
