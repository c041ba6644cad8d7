package io.tidemark.index.segment;

import io.tidemark.index.filter.Condition;
import io.tidemark.index.filter.HeadAttributeIndex;
import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one collection in a head, so that a query's cost does not follow the writes of other collections. One thread
 * appends; any thread reads. Each {@code endRow} is a row count that the head has published.
 */
final class HeadCollection {
    /** Testing fewer rows costs less than indexing their values. */
    private static final int MIN_INDEXED_ROW_COUNT = 16;

    /** The attribute index takes up to five times the size of the terms, and is not part of a head's estimated heap. */
    private static final int MAX_INDEXED_TERM_BYTES = 4 << 20;

    private final Rows head;
    /** Its row numbers are indexes in {@link #rows}. */
    private final HeadAttributeIndex attributeIndex;

    private volatile int[] rows = new int[4];
    private volatile int rowCount;

    HeadCollection(Rows head) {
        this.head = head;
        attributeIndex = new HeadAttributeIndex(
                index -> head.getAttributeTerms(rows[index]), index -> head.getAttributes(rows[index]));
    }

    /** Call it before the head publishes {@code row}. */
    void appendRow(int row) {
        int index = rowCount;
        if (index == rows.length) {
            rows = Arrays.copyOf(rows, 2 * index);
        }
        int[] current = rows;
        current[index] = row;
        rowCount = index + 1;
    }

    int countRows(int endRow) {
        int count = rowCount;
        for (int[] current = rows; count > 0 && current[count - 1] >= endRow; ) {
            count--;
        }
        return count;
    }

    int[] listRows(int endRow) {
        int count = countRows(endRow);
        return Arrays.copyOf(rows, count);
    }

    /** Counts the rows whose timestamps, which are by head row, enclose {@code snapshotTs}. */
    int countVisibleRows(int endRow, long[] commitTimestamps, long[] endTimestamps, long snapshotTs) {
        int count = countRows(endRow);
        int[] current = rows;
        int committedCount = Columns.findFirst(0, count, index -> commitTimestamps[current[index]] > snapshotTs);
        int visibleCount = 0;
        for (int index = 0; index < committedCount; index++) {
            visibleCount += (int) ((snapshotTs - endTimestamps[current[index]]) >>> 63);
        }
        return visibleCount;
    }

    /** Returns the matches by head row, at least through {@code endRow}; or null if the caller must test each row. */
    @Nullable
    FixedBitSet findMatches(Condition condition, int endRow, int headTermBytes) {
        if (headTermBytes > MAX_INDEXED_TERM_BYTES) {
            return null;
        }
        int count = countRows(endRow);
        FixedBitSet matches = count < MIN_INDEXED_ROW_COUNT
                ? testRows(condition, count)
                : attributeIndex.findMatches(condition, count);
        return matches == null ? null : mapToHeadRows(matches, endRow);
    }

    private FixedBitSet mapToHeadRows(FixedBitSet matches, int minBitCount) {
        int[] current = rows;
        int bitCount = matches.length() == 0 ? minBitCount : Math.max(minBitCount, current[matches.length() - 1] + 1);
        if (bitCount == matches.length()) {
            return matches;
        }
        FixedBitSet headMatches = new FixedBitSet(bitCount);
        long[] words = matches.getBits();
        for (int word = 0; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                headMatches.set(current[Long.SIZE * word + Long.numberOfTrailingZeros(bits)]);
            }
        }
        return headMatches;
    }

    private FixedBitSet testRows(Condition condition, int count) {
        FixedBitSet matches = new FixedBitSet(count);
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            if (condition.matchesRow(head.getAttributeTerms(row), head::getAttributes, row)) {
                matches.set(index);
            }
        }
        return matches;
    }
}
