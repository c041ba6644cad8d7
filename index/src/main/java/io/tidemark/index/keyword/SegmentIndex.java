package io.tidemark.index.keyword;

import io.tidemark.index.spi.Rows;
import io.tidemark.text.UnicodeVersion;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keyword index of a segment. Its body is a sequence of blocks in row order, each after its size as a long, and then
 * optionally the major and minor Unicode version of the tokens as two ints.
 */
final class SegmentIndex extends KeywordIndex {
    private final List<SegmentBlock> blocks = new ArrayList<>();
    private final int[] startRows;

    SegmentIndex(Rows rows, MemorySegment body) throws IOException {
        super(rows);
        long offset = 0;
        for (int row = 0; row < rows.getRowCount(); row += blocks.getLast().getRowCount()) {
            long size = body.get(SegmentBlock.LONG, offset);
            blocks.add(new SegmentBlock(rows, row, body.asSlice(offset + Long.BYTES, size)));
            offset += Long.BYTES + size;
        }
        UnicodeVersion version = offset == body.byteSize()
                ? UnicodeVersion.UNRECORDED
                : new UnicodeVersion(
                        body.get(SegmentBlock.INT, offset), body.get(SegmentBlock.INT, offset + Integer.BYTES));
        version.checkCurrent();
        startRows = blocks.stream().mapToInt(block -> block.toSourceRow(0)).toArray();
    }

    void subtractEndedRows() {
        Arrays.stream(startRows).mapToLong(rows::getCollectionId).distinct().forEach(this::subtractEndedRows);
    }

    @Override
    EndLogCursor getEndLogCursor(List<? extends Block> collectionBlocks) {
        return collectionBlocks.getFirst().endLogCursor;
    }

    @Override
    List<SegmentBlock> listBlocks(long collectionId) {
        Rows.RowRange range = rows.getRange(collectionId);
        return range.getRowCount() == 0
                ? List.of()
                : blocks.subList(findBlockIndex(range.startRow()), findBlockIndex(range.endRow() - 1) + 1);
    }

    @Override
    Block findBlock(int sourceRow) {
        return blocks.get(findBlockIndex(sourceRow));
    }

    private int findBlockIndex(int sourceRow) {
        int index = Arrays.binarySearch(startRows, sourceRow);
        return index >= 0 ? index : -index - 2;
    }
}
