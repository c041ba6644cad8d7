package io.tidemark.index.filter;

import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The end of an attribute index: a long for each block, with its offset in the low 48 bits, and above them the number of rows
 * that it has fewer than {@link AttributeBlock#MAX_ROW_COUNT}. That is 0 for the last block, which has the remaining rows.
 */
final class AttributeBlockDirectory {
    private static final int OFFSET_BITS = 48;
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

    private AttributeBlockDirectory() {}

    static long encodeEntry(long offset, int missingRowCount) {
        return ((long) missingRowCount << OFFSET_BITS) | offset;
    }

    static List<AttributeBlock> openBlocks(MemorySegment data, int rowCount) {
        List<AttributeBlock> blocks = new ArrayList<>();
        long position = rowCount == 0 ? 0 : findStart(data);
        for (int row = 0; row < rowCount; row += blocks.getLast().getRowCount(), position += Long.BYTES) {
            long entry = data.get(Columns.LONG, position);
            int maxRowCount = AttributeBlock.MAX_ROW_COUNT - (int) (entry >>> OFFSET_BITS);
            blocks.add(new AttributeBlock(data.asSlice(entry & OFFSET_MASK), Math.min(maxRowCount, rowCount - row)));
        }
        return blocks;
    }

    /** Only the first block has offset 0. */
    private static long findStart(MemorySegment data) {
        long position = data.byteSize() - Long.BYTES;
        while ((data.get(Columns.LONG, position) & OFFSET_MASK) != 0) {
            position -= Long.BYTES;
        }
        return position;
    }
}
