package io.tidemark.index.filter;

import static io.tidemark.index.filter.AttributeBlock.MAX_ROW_COUNT;

import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRefBuilder;

/** Writes what {@link AttributeIndex} reads: the blocks, then their offsets. */
public final class AttributeIndexWriter {
    private AttributeIndexWriter() {}

    @FunctionalInterface
    public interface AttributeReader {
        /** Replaces the content of {@code destination} with the row's serialized {@code Attributes} message. */
        void copyAttributes(int row, BytesRefBuilder destination);
    }

    public static void writeIndex(int rowCount, AttributeReader reader, IndexOutput output) throws IOException {
        long start = output.getFilePointer();
        long[] offsets = new long[Math.ceilDiv(rowCount, MAX_ROW_COUNT)];
        BytesRefBuilder attributes = new BytesRefBuilder();
        for (int block = 0; block < offsets.length; block++) {
            int startRow = block * MAX_ROW_COUNT;
            int blockRowCount = Math.min(MAX_ROW_COUNT, rowCount - startRow);
            AttributeBlockWriter writer = new AttributeBlockWriter(blockRowCount);
            for (int row = startRow; row < startRow + blockRowCount; row++) {
                reader.copyAttributes(row, attributes);
                writer.appendRow(attributes);
            }
            offsets[block] = output.alignFilePointer(Long.BYTES) - start;
            writer.writeBlock(output);
        }
        for (long offset : offsets) {
            output.writeLong(offset);
        }
    }
}
