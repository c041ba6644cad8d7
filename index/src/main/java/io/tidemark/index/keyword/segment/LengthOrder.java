package io.tidemark.index.keyword.segment;

import com.google.common.primitives.Ints;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.spi.IndexComponent.Input;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** Sorts the rows of a new block by length, and maps the rows of its inputs to them. Its tables are in native memory. */
final class LengthOrder {
    /** Longer rows are sorted by comparison, because field weights allow lengths of over 100 million. */
    private static final int MAX_COUNTED_LENGTH = 1 << 16;

    private final RowRange sourceRange;
    private final int rowBits;

    /** For each new row, {@code length << rowBits | rank}. */
    private final MemorySegment rowEntries;

    /** For each rank its new row; until the sort, its length. */
    private final MemorySegment rowsByRank;

    /** For the rows of all input blocks in order, the new row or -1; until the sort, the new rank. */
    private final MemorySegment newRows;

    private final long[] inputStarts;
    private long totalLength;

    LengthOrder(RowRange sourceRange, List<Input<Block>> inputs, Arena arena) {
        this.sourceRange = sourceRange;
        rowBits = SegmentBlock.computeRowBits(sourceRange.getRowCount());
        inputStarts = new long[inputs.size() + 1];
        for (int input = 0; input < inputs.size(); input++) {
            inputStarts[input + 1] =
                    inputStarts[input] + inputs.get(input).index().getRowCount();
        }
        rowEntries = arena.allocate(Columns.LONG, sourceRange.getRowCount());
        rowsByRank = arena.allocate(Columns.INT, sourceRange.getRowCount());
        newRows = arena.allocate(Columns.INT, inputStarts[inputs.size()]);
        int maxLength = 0;
        for (int input = 0; input < inputs.size(); input++) {
            maxLength = Math.max(maxLength, readLengths(inputs.get(input), inputStarts[input]));
        }
        sortRows(maxLength);
        for (long index = 0; index < inputStarts[inputs.size()]; index++) {
            int rank = Columns.getInt(newRows, index);
            newRows.setAtIndex(Columns.INT, index, rank < 0 ? -1 : fromRank(rank));
        }
    }

    /** Sorts the rows of {@code block} by other {@code lengths}, one for each of its rows. The result has no inputs. */
    LengthOrder(Block block, int[] lengths, Arena arena) {
        sourceRange = new RowRange(0, lengths.length);
        rowBits = SegmentBlock.computeRowBits(lengths.length);
        inputStarts = new long[1];
        rowEntries = arena.allocate(Columns.LONG, lengths.length);
        rowsByRank = arena.allocate(Columns.INT, lengths.length);
        newRows = MemorySegment.NULL;
        for (int row = 0; row < lengths.length; row++) {
            rowsByRank.setAtIndex(Columns.INT, block.toRank(row), lengths[row]);
            totalLength += lengths[row];
        }
        sortRows(Ints.max(lengths));
    }

    /** Returns the maximum length of the input's retained rows. */
    private int readLengths(Input<Block> input, long inputStart) {
        Block block = input.index();
        int maxLength = 0;
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            int sourceRow = input.rowMap().get(block.toSourceRow(row));
            int rank = sourceRow < 0 ? -1 : sourceRow - sourceRange.startRow();
            newRows.setAtIndex(Columns.INT, inputStart + row, rank);
            if (rank >= 0) {
                int length = block.getLength(row);
                rowsByRank.setAtIndex(Columns.INT, rank, length);
                totalLength += length;
                maxLength = Math.max(maxLength, length);
            }
        }
        return maxLength;
    }

    /** A counting sort, which keeps the rows of one length in id order. */
    private void sortRows(int maxLength) {
        int lastBucket = Math.min(maxLength, MAX_COUNTED_LENGTH);
        int[] nextRows = new int[lastBucket + 2];
        for (int rank = 0; rank < sourceRange.getRowCount(); rank++) {
            nextRows[Math.min(Columns.getInt(rowsByRank, rank), lastBucket) + 1]++;
        }
        for (int length = 1; length <= lastBucket; length++) {
            nextRows[length] += nextRows[length - 1];
        }
        for (int rank = 0; rank < sourceRange.getRowCount(); rank++) {
            int length = Columns.getInt(rowsByRank, rank);
            int row = nextRows[Math.min(length, lastBucket)]++;
            rowsByRank.setAtIndex(Columns.INT, rank, row);
            rowEntries.setAtIndex(Columns.LONG, row, ((long) length << rowBits) | rank);
        }
        if (maxLength > lastBucket) {
            sortEntriesFrom(nextRows[lastBucket - 1]);
        }
    }

    private void sortEntriesFrom(int startRow) {
        long[] entries = rowEntries.asSlice((long) Long.BYTES * startRow).toArray(Columns.LONG);
        Arrays.sort(entries);
        for (int i = 0; i < entries.length; i++) {
            int row = startRow + i;
            rowEntries.setAtIndex(Columns.LONG, row, entries[i]);
            rowsByRank.setAtIndex(Columns.INT, entries[i] & ~(-1L << rowBits), row);
        }
    }

    long getTotalLength() {
        return totalLength;
    }

    long getRowEntry(int row) {
        return Columns.getLong(rowEntries, row);
    }

    int getLength(int row) {
        return (int) (getRowEntry(row) >>> rowBits);
    }

    int fromRank(int rank) {
        return Columns.getInt(rowsByRank, rank);
    }

    /** Replaces the rows of an input's postings with the new ones, and removes the postings of rows that are not retained. */
    void mapPostings(int input, PostingBuffer buffer) {
        long inputStart = inputStarts[input];
        int[] rows = buffer.rows;
        for (int i = 0; i < buffer.count; i++) {
            rows[i] = Columns.getInt(newRows, inputStart + rows[i]);
        }
        int count = 0;
        for (int i = 0; i < buffer.count; i++) {
            int row = rows[i];
            rows[count] = row;
            buffer.frequencies[count] = buffer.frequencies[i];
            count += ~row >>> 31;
        }
        buffer.count = count;
    }
}
