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
 * a trailer: the major and minor Unicode version of the tokens as two ints, and the seed of the term hash as a long.
 * Format version 1 has no trailer.
 */
final class SegmentIndex extends KeywordIndex {
    private final List<SegmentBlock> blocks = new ArrayList<>();
    private final int[] startRows;

    SegmentIndex(Rows rows, MemorySegment body) throws IOException {
        super(rows);
        List<MemorySegment> blockBodies = new ArrayList<>();
        long offset = 0;
        for (int row = 0; row < rows.getRowCount(); row += blockBodies.getLast().get(SegmentBlock.INT, 0)) {
            long size = body.get(SegmentBlock.LONG, offset);
            blockBodies.add(body.asSlice(offset + Long.BYTES, size));
            offset += Long.BYTES + size;
        }
        boolean hasTrailer = offset < body.byteSize();
        UnicodeVersion version = hasTrailer
                ? new UnicodeVersion(
                        body.get(SegmentBlock.INT, offset), body.get(SegmentBlock.INT, offset + Integer.BYTES))
                : UnicodeVersion.UNRECORDED;
        version.checkCurrent();
        long hashSeed = hasTrailer ? body.get(SegmentBlock.LONG, offset + 2 * Integer.BYTES) : 0;
        int startRow = 0;
        for (MemorySegment blockBody : blockBodies) {
            blocks.add(new SegmentBlock(rows, startRow, blockBody, hashSeed));
            startRow += blocks.getLast().getRowCount();
        }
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
