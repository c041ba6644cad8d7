package io.tidemark.index.keyword;

import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.UnicodeVersion;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;

/** Divides a new segment's rows into blocks and finds each row in the inputs. It holds one block at a time. */
final class SegmentWriter {
    private final List<InputCursor> cursors;
    private final IndexOutput output;
    private final TermBatch batch = new TermBatch(TermBatch.CAPACITY);

    SegmentWriter(List<Input<KeywordIndex>> inputs, IndexOutput output) {
        this.cursors = inputs.stream().map(InputCursor::new).toList();
        this.output = output;
    }

    void writeRows(Rows rows) throws IOException {
        for (int startRow = 0; startRow < rows.getRowCount(); ) {
            int remainingCount = rows.getRange(rows.getCollectionId(startRow)).endRow() - startRow;
            int rowCount = Math.ceilDiv(remainingCount, Math.ceilDiv(remainingCount, Block.MAX_ROW_COUNT));
            writeRange(startRow, rowCount);
            startRow += rowCount;
        }
        output.writeInt(UnicodeVersion.CURRENT.major());
        output.writeInt(UnicodeVersion.CURRENT.minor());
        output.writeLong(TermBatch.PROCESS_HASH_SEED);
    }

    /** Writes one block, or several if the rows are long. */
    private void writeRange(int startRow, int rowCount) throws IOException {
        KeywordIndex[] indexes = new KeywordIndex[rowCount];
        int[] sourceRows = new int[rowCount];
        for (InputCursor cursor : cursors) {
            cursor.locateRows(startRow, indexes, sourceRows);
        }
        for (int row = 0; row < rowCount; ) {
            BlockWriter writer = new BlockWriter(rowCount - row, batch);
            for (; row < rowCount && !writer.isFull(); row++) {
                Block block = indexes[row].findBlock(sourceRows[row]);
                writer.copyRow(block, block.fromSourceRow(sourceRows[row]));
            }
            writer.writeBlock(output);
        }
    }

    /** Visits an input's rows in the order of the new segment. */
    private static final class InputCursor {
        private final KeywordIndex index;
        private final int[] rowMap;
        /** A head's rows in the new order. A segment is already in that order. */
        private final int @Nullable [] sortedRows;

        private int position;

        InputCursor(Input<KeywordIndex> input) {
            index = input.index();
            rowMap = input.rowMap();
            sortedRows = index instanceof HeadIndex ? sortRows(rowMap) : null;
        }

        private static int[] sortRows(int[] rowMap) {
            return IntStream.range(0, rowMap.length)
                    .mapToLong(row -> ((long) rowMap[row] << Integer.SIZE) | row)
                    .sorted()
                    .mapToInt(key -> (int) key)
                    .toArray();
        }

        /** Sets the elements of both arrays, whose element 0 is {@code startRow}, that come from this input. */
        void locateRows(int startRow, KeywordIndex[] indexes, int[] sourceRows) {
            for (; position < rowMap.length; position++) {
                int sourceRow = sortedRows == null ? position : sortedRows[position];
                int newRow = rowMap[sourceRow];
                if (newRow >= startRow + indexes.length) {
                    return;
                }
                if (newRow >= 0) {
                    indexes[newRow - startRow] = index;
                    sourceRows[newRow - startRow] = sourceRow;
                }
            }
        }
    }
}
