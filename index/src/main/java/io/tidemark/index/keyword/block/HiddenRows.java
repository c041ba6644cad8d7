package io.tidemark.index.keyword.block;

import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * An immutable set of a block's rows. It has one bitmap for each range, and shares the unchanged ones with the set that it was
 * derived from.
 */
final class HiddenRows {
    static final HiddenRows EMPTY = new HiddenRows(new long[0][], 0, 0, 0);

    private static final long[] NO_WORDS = {};
    private static final int BATCH_SIZE = Long.SIZE;

    private final long[][] bitmaps;
    final int rowCount;
    final long totalLength;

    /** No row at or above this one is in the set. */
    final int rowLimit;

    private HiddenRows(long[][] bitmaps, int rowCount, long totalLength, int rowLimit) {
        this.bitmaps = bitmaps;
        this.rowCount = rowCount;
        this.totalLength = totalLength;
        this.rowLimit = rowLimit;
    }

    /** Returns the range that has {@code row}, or the last one. */
    static LengthRange findRange(LengthRange[] ranges, int row) {
        int index = 0;
        for (int width = ranges.length; width > 1; width -= width >>> 1) {
            index += (width >>> 1) & ~((row - ranges[index + (width >>> 1)].startRow()) >> 31);
        }
        return ranges[index];
    }

    static HiddenRows testAllRows(BlockSnapshot snapshot) {
        RowBatch batch = new RowBatch(snapshot, BATCH_SIZE);
        long[][] bitmaps = new long[snapshot.ranges.length][];
        int rowCount = 0;
        long totalLength = 0;
        for (LengthRange range : snapshot.ranges) {
            long[] words = new long[range.getWordCount()];
            bitmaps[range.index()] = words;
            for (int word = 0; word < words.length; word++) {
                int count = Math.min(Long.SIZE, range.rowCount() - Long.SIZE * word);
                for (int i = 0; i < count; i++) {
                    batch.rows[i] = range.startRow() + Long.SIZE * word + i;
                }
                words[word] = batch.findHiddenRows(count);
                rowCount += Long.bitCount(words[word]);
                for (int i = 0; i < count; i++) {
                    totalLength += batch.lengths[i] * ((words[word] >>> i) & 1);
                }
            }
        }
        return new HiddenRows(bitmaps, rowCount, totalLength, snapshot.rowCount);
    }

    /** Adds the entries of the snapshot's end log that this set, a prefix of that log, lacks. */
    HiddenRows extendEndLogPrefix(BlockSnapshot snapshot) {
        Editor editor = new Editor(snapshot.ranges);
        RowBatch batch = new RowBatch(snapshot, snapshot.endedCount - rowCount);
        for (int entry = rowCount; entry < snapshot.endedCount; entry += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, snapshot.endedCount - entry);
            snapshot.block.readEndLog(entry, count, batch.rows);
            batch.readRows(count);
            editor.setRows(batch, count, -1L);
        }
        return editor.build();
    }

    /**
     * Returns the hidden rows of {@code snapshot}. They can differ from this set in the entries of the end log between {@code
     * endedCount} and the snapshot's, in the ints of {@code ranks}, and in the rows that the snapshot does not search.
     */
    HiddenRows testChangedRows(BlockSnapshot snapshot, int endedCount, MemorySegment ranks) {
        Editor editor = new Editor(snapshot.ranges);
        RowBatch batch = new RowBatch(snapshot, BATCH_SIZE);
        int endEntry = Math.max(endedCount, snapshot.endedCount);
        for (int entry = Math.min(endedCount, snapshot.endedCount); entry < endEntry; entry += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, endEntry - entry);
            snapshot.block.readEndLog(entry, count, batch.rows);
            editor.setRows(batch, count, batch.findHiddenRows(count));
        }
        for (long start = 0, rankCount = ranks.byteSize() / Integer.BYTES; start < rankCount; start += BATCH_SIZE) {
            int count = (int) Math.min(BATCH_SIZE, rankCount - start);
            for (int i = 0; i < count; i++) {
                batch.rows[i] = snapshot.block.fromRank(Columns.getInt(ranks, start + i));
            }
            editor.setRows(batch, count, batch.findHiddenRows(count));
        }
        for (int row = snapshot.rowCount; row < editor.newRowLimit; row++) {
            editor.setRow(row, snapshot.block.getLength(row), 0);
        }
        return editor.build();
    }

    /** Returns an equal set whose bitmaps cover {@code ranges}, the last of which grows in a head. */
    HiddenRows coverRanges(LengthRange[] ranges) {
        LengthRange last = ranges[ranges.length - 1];
        long[] words = getWords(last);
        if (words.length == 0 || words.length >= last.getWordCount()) {
            return this;
        }
        long[][] extended = bitmaps.clone();
        extended[last.index()] = Arrays.copyOf(words, last.getWordCount());
        return new HiddenRows(extended, rowCount, totalLength, rowLimit);
    }

    /** Returns the range's read-only bitmap, or no words if it never had a row. */
    long[] getWords(LengthRange range) {
        return range.index() < bitmaps.length ? bitmaps[range.index()] : NO_WORDS;
    }

    /** Counts the rows of this set that have a posting. */
    int countPostings(Postings postings, LengthRange[] ranges) {
        int count = 0;
        for (LengthRange range : ranges) {
            if (postings.getMaxFrequency(range) > 0 && getWords(range).length > 0) {
                count += postings.countRows(range, getWords(range));
            }
        }
        return count;
    }

    private static final class RowBatch {
        final int[] rows;
        final int[] lengths;
        private final int[] sourceRows;
        private final BlockSnapshot snapshot;

        RowBatch(BlockSnapshot snapshot, int rowCount) {
            this.snapshot = snapshot;
            rows = new int[Math.clamp(rowCount, 0, BATCH_SIZE)];
            lengths = new int[rows.length];
            sourceRows = new int[rows.length];
        }

        void readRows(int count) {
            snapshot.block.readRows(rows, 0, count, sourceRows, lengths);
        }

        /** Also reads the rows. Returns a bit for each one that is hidden. */
        long findHiddenRows(int count) {
            readRows(count);
            return snapshot.block.rows.findVisibleRows(sourceRows, 0, count, snapshot.snapshotTs) ^ (-1L >>> -count);
        }
    }

    private final class Editor {
        private final LengthRange[] ranges;
        private final long[][] newBitmaps;
        private int newRowCount = rowCount;
        private long newTotalLength = totalLength;
        private int newRowLimit = rowLimit;

        Editor(LengthRange[] ranges) {
            this.ranges = ranges;
            newBitmaps = Arrays.copyOf(bitmaps, ranges.length);
            Arrays.fill(newBitmaps, bitmaps.length, ranges.length, NO_WORDS);
        }

        void setRows(RowBatch batch, int count, long hiddenBits) {
            for (int i = 0; i < count; i++) {
                setRow(batch.rows[i], batch.lengths[i], (int) (hiddenBits >>> i) & 1);
            }
        }

        @SuppressWarnings("ReferenceEquality")
        void setRow(int row, int length, int hiddenBit) {
            LengthRange range = findRange(ranges, row);
            int word = (row - range.startRow()) >>> 6;
            long[] words = newBitmaps[range.index()];
            if (words == getWords(range) || word >= words.length) {
                words = Arrays.copyOf(words, Math.max(Math.max(words.length, word + 1), range.getWordCount()));
                newBitmaps[range.index()] = words;
            }
            int change = hiddenBit - ((int) (words[word] >>> row) & 1);
            words[word] ^= (change & 1L) << row;
            newRowCount += change;
            newTotalLength += (long) change * length;
            newRowLimit = Math.max(newRowLimit, row + 1);
        }

        HiddenRows build() {
            return new HiddenRows(newBitmaps, newRowCount, newTotalLength, newRowLimit);
        }
    }
}
