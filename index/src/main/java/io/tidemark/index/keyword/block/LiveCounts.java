package io.tidemark.index.keyword.block;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the ended rows of a block that have a term. An ended row costs one bit, and its terms are never read: a rare
 * term's postings are intersected with those bits for each query. A frequent term keeps its last count, and moves it along
 * the end log by looking up the rows in between, unless counting again is cheaper. The heap is at most 16 bytes a frequent
 * term. Thread-safe.
 */
final class LiveCounts {
    /** Looking up one row in a term's postings costs about as much as intersecting this many bytes of them. */
    private static final int BYTES_PER_LOOKUP = 256;

    /** Intersecting fewer bytes costs less than the cache misses on the way to a counter. */
    private static final int MIN_CACHED_BYTES = 1024;

    private static final int BATCH_SIZE = 256;
    private static final AtomicLongArray NO_COUNTERS = new AtomicLongArray(0);

    /**
     * By counter index, {@code n << 32 | count}: of the first n entries of the end log, count have the term. Zero is valid, and
     * a lost update only repeats work.
     */
    private volatile AtomicLongArray counters = NO_COUNTERS;

    /** Counts the postings in {@code endedRows}, a prefix of the end log whose rows are all within {@code ranges}. */
    int countEndedPostings(Block block, LengthRange[] ranges, HiddenRows endedRows, Postings postings) {
        int index = postings.getCounterIndex();
        long byteCount = (long) postings.getCountedBytes() + postings.getSingleBytes();
        if (index == Postings.NO_COUNTER || byteCount < MIN_CACHED_BYTES) {
            return endedRows.countPostings(postings, ranges);
        }
        AtomicLongArray current = index < counters.length() ? counters : growCounters(index);
        long counter = current.getAcquire(index);
        int knownCount = (int) (counter >>> Integer.SIZE);
        int endedCount = endedRows.rowCount;
        if (knownCount == endedCount) {
            return (int) counter;
        }
        int count;
        if ((long) BYTES_PER_LOOKUP * Math.abs(endedCount - knownCount) > byteCount) {
            count = endedRows.countPostings(postings, ranges);
        } else if (endedCount > knownCount) {
            count = (int) counter + countLogEntries(block, ranges, postings, knownCount, endedCount);
        } else if (block.visibilityCache.getEndedRowLimit() <= ranges[ranges.length - 1].getEndRow()) {
            count = (int) counter - countLogEntries(block, ranges, postings, endedCount, knownCount);
        } else {
            // The counter can include later rows of a head, which these postings omit.
            count = endedRows.countPostings(postings, ranges);
        }
        if (endedCount > knownCount) {
            current.setRelease(index, ((long) endedCount << Integer.SIZE) | count);
        }
        return count;
    }

    private synchronized AtomicLongArray growCounters(int index) {
        AtomicLongArray old = counters;
        if (index >= old.length()) {
            AtomicLongArray grown = new AtomicLongArray(Math.max(index + 1, 2 * old.length()));
            for (int i = 0; i < old.length(); i++) {
                grown.setPlain(i, old.getAcquire(i));
            }
            counters = grown;
        }
        return counters;
    }

    /** Counts the entries in [startEntry, endEntry) of the end log that have a posting. */
    private static int countLogEntries(
            Block block, LengthRange[] ranges, Postings postings, int startEntry, int endEntry) {
        int[] rows = new int[Math.min(BATCH_SIZE, endEntry - startEntry)];
        int[] rangeRows = new int[rows.length];
        int[] scratch = new int[rows.length];
        int postingCount = 0;
        for (int entry = startEntry; entry < endEntry; entry += rows.length) {
            int batchSize = Math.min(rows.length, endEntry - entry);
            block.readEndLog(entry, batchSize, rows);
            Arrays.sort(rows, 0, batchSize);
            for (int next = 0; next < batchSize; ) {
                LengthRange range = HiddenRows.findRange(ranges, rows[next]);
                int count = 0;
                do {
                    rangeRows[count++] = rows[next++];
                } while (next < batchSize && count < Postings.MAX_LOOKUP_COUNT && rows[next] < range.getEndRow());
                postingCount += Long.bitCount(postings.findRows(range, rangeRows, count, scratch));
            }
        }
        return postingCount;
    }
}
