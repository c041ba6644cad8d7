package io.tidemark.index.keyword.block;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** What the queries of one snapshot share in one block. Thread-safe. */
public final class BlockSnapshot {

    public final Block block;
    public final long snapshotTs;

    /** The result of {@link Block#listRanges}. Read-only. */
    public final LengthRange[] ranges;

    /** The number of searched rows. No later row is visible. */
    public final int rowCount;

    private final int endedCount;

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

    /** Does the work for the ended rows that the first count would otherwise do. */
    public void processEndedRows() {
        block.liveCounts.findEndedRows(block, ranges, endedCount);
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
        HiddenRows endedRows = block.liveCounts.findEndedRows(block, ranges, endedCount);
        FixedBitSet uncommittedRows = block.findUncommittedRows(snapshotTs);
        boolean isEndLogPrefix = uncommittedRows == null && endedRows.rowLimit <= rowCount;
        HiddenRows hiddenRows = isEndLogPrefix ? endedRows : endedRows.adjustRows(block, ranges, uncommittedRows);
        return new Visibility(
                hiddenRows,
                isEndLogPrefix,
                rowCount - hiddenRows.rowCount,
                block.sumLengths(rowCount) - hiddenRows.totalLength);
    }
}
