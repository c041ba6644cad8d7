package io.tidemark.index.keyword.block;

import io.tidemark.index.filter.RowSet;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of a block's rows. It has one bitmap for each range, and shares the unchanged ones with the set that it was
 * derived from.
 */
final class HiddenRows {
    static final HiddenRows EMPTY = new HiddenRows(new long[0][], 0, 0, 0);

    private static final long[] NO_WORDS = {};
    private static final int BATCH_SIZE = 64;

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

    /** Returns the first {@code endedCount} rows of the block's end log. This set must be a prefix of that log too. */
    HiddenRows moveAlongEndLog(Block block, LengthRange[] ranges, int endedCount) {
        if (endedCount == rowCount) {
            return this;
        }
        Editor editor = new Editor(ranges);
        int end = Math.max(rowCount, endedCount);
        int[] rows = new int[Math.min(BATCH_SIZE, Math.abs(endedCount - rowCount))];
        int[] sourceRows = new int[rows.length];
        int[] lengths = new int[rows.length];
        for (int entry = Math.min(rowCount, endedCount); entry < end; entry += rows.length) {
            int count = Math.min(rows.length, end - entry);
            block.readEndLog(entry, count, rows);
            block.readRows(rows, 0, count, sourceRows, lengths);
            for (int i = 0; i < count; i++) {
                editor.setRow(rows[i], lengths[i], endedCount > rowCount);
            }
        }
        return editor.build();
    }

    /** Returns the union with {@code addedRows}, without the rows beyond {@code ranges}. */
    HiddenRows adjustRows(Block block, LengthRange[] ranges, @Nullable FixedBitSet addedRows) {
        Editor editor = new Editor(ranges);
        for (int row = ranges[ranges.length - 1].getEndRow(); row < rowLimit; row++) {
            editor.setRow(row, block.getLength(row), false);
        }
        if (addedRows != null) {
            RowSet.visitBits(addedRows, row -> {
                editor.setRow(row, block.getLength(row), true);
                return true;
            });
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

        @SuppressWarnings("ReferenceEquality")
        void setRow(int row, int length, boolean isHidden) {
            LengthRange range = findRange(ranges, row);
            int word = (row - range.startRow()) >>> 6;
            long[] words = newBitmaps[range.index()];
            if (words == getWords(range) || word >= words.length) {
                words = Arrays.copyOf(words, Math.max(Math.max(words.length, word + 1), range.getWordCount()));
                newBitmaps[range.index()] = words;
            }
            int change = (isHidden ? 1 : 0) - ((int) (words[word] >>> row) & 1);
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
