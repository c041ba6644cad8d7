package io.tidemark.index.keyword.block;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.work.WorkMeter;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** What the queries of one snapshot share in one block. Thread-safe. */
public final class BlockSnapshot {

    public static final int PREFETCH_STEP_COUNT = 3;

    public final Block block;
    public final long snapshotTs;

    /** The result of {@link Block#listRanges}. Read-only. */
    public final LengthRange[] ranges;

    /** The number of searched rows. No later row is visible. */
    public final int rowCount;

    /** The length of the block's end log at the snapshot. */
    final int endedCount;

    /** Computed on first use, because a later page has its statistics in its cursor. A race only repeats the work. */
    private @Nullable Visibility visibility;

    /** @param isEndLogPrefix whether {@code hiddenRows} are exactly the leading rows of the end log */
    private record Visibility(HiddenRows hiddenRows, boolean isEndLogPrefix, int documentCount, long totalLength) {}

    /** @param endedCount the length of the block's end log at the snapshot */
    public BlockSnapshot(Block block, long snapshotTs, int endedCount) {
        this.block = block;
        this.snapshotTs = snapshotTs;
        this.endedCount = endedCount;
        ranges = block.listRanges(snapshotTs);
        rowCount = ranges[ranges.length - 1].getEndRow();
    }

    /**
     * Loads the objects that a search reads into the CPU cache, one link of each chain of references for each step, and
     * returns an arbitrary value. A reader with hundreds of small blocks spends most of a query on those misses unless they
     * overlap.
     */
    public int prefetchFields(int step) {
        Visibility current = visibility;
        return switch (step) {
            case 0 -> ranges.length + block.prefetchFields(step) + (current == null ? 0 : current.documentCount());
            case 1 ->
                ranges[0].rowCount()
                        + block.prefetchFields(step)
                        + (current == null ? 0 : current.hiddenRows().rowCount);
            default ->
                ranges[0].minLengths().length
                        + ranges[0].maxLengths().length
                        + block.prefetchFields(step)
                        + (current == null ? 0 : current.hiddenRows().getWords(ranges[0]).length);
        };
    }

    /** Returns this snapshot of the result of {@link Block#selectFields}. */
    public BlockSnapshot selectFields(int fieldMask) {
        // Deriving a view reads every row. It is not interrupted, so that the next search finds the result.
        WorkMeter.recordWork(rowCount);
        Block view = block.selectFields(fieldMask);
        BlockSnapshot snapshot = view.latestViewSnapshot;
        if (snapshot == null
                || snapshot.snapshotTs != snapshotTs
                || snapshot.endedCount != endedCount
                || snapshot.rowCount != rowCount) {
            snapshot = new BlockSnapshot(view, snapshotTs, endedCount);
            view.latestViewSnapshot = snapshot;
        }
        return snapshot;
    }

    /** As {@link Block#findTerms}. */
    public @Nullable Postings[] findTerms(TermBatch keys) {
        WorkMeter.recordWork(WorkMeter.UNITS_PER_LOOKUP * keys.count);
        return block.findTerms(keys, ranges);
    }

    /** Does the work for the ended rows that the first count would otherwise do. */
    public void processEndedRows() {
        block.visibilityCache.advanceEndedRows(this);
    }

    public int countDocuments() {
        return getVisibility().documentCount();
    }

    public long sumLengths() {
        return getVisibility().totalLength();
    }

    /** Returns the number of visible rows among {@code postings}, which were found in {@link #ranges}. */
    public int countDocuments(Postings postings) {
        Visibility current = getVisibility();
        if (current.documentCount() == rowCount) {
            return postings.getRowCount();
        }
        return postings.getRowCount()
                - (current.isEndLogPrefix()
                        ? block.liveCounts.countEndedPostings(block, ranges, current.hiddenRows(), postings)
                        : current.hiddenRows().countPostings(postings, ranges));
    }

    /** Returns true if {@link #getHiddenWords} is cheap, because the snapshot's statistics were counted. */
    public boolean hasHiddenWords() {
        return visibility != null;
    }

    /** Returns a read-only bitmap of the range's rows that are not visible, from its first row. It has no words if all are. */
    public long[] getHiddenWords(LengthRange range) {
        return getVisibility().hiddenRows().getWords(range);
    }

    /** Returns a new bitmap of the visible rows. */
    public FixedBitSet findVisibleRows() {
        HiddenRows hiddenRows = getVisibility().hiddenRows();
        FixedBitSet bits = new FixedBitSet(rowCount);
        for (LengthRange range : ranges) {
            long[] words = hiddenRows.getWords(range);
            System.arraycopy(
                    words, 0, bits.getBits(), range.getStartWord(), Math.min(words.length, range.getWordCount()));
        }
        bits.flip(0, rowCount);
        return bits;
    }

    private Visibility getVisibility() {
        Visibility current = visibility;
        if (current == null) {
            current = computeVisibility();
            visibility = current;
        }
        return current;
    }

    private Visibility computeVisibility() {
        HiddenRows hiddenRows = block.visibilityCache.findHiddenRows(this);
        // A segment's hidden rows include all of those entries, and a head's include no other row.
        boolean isEndLogPrefix = hiddenRows.rowCount == endedCount;
        return new Visibility(
                hiddenRows,
                isEndLogPrefix,
                rowCount - hiddenRows.rowCount,
                block.sumLengths(rowCount) - hiddenRows.totalLength);
    }
}
