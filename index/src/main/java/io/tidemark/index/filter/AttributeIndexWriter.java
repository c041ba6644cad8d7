package io.tidemark.index.filter;

import static io.tidemark.index.filter.AttributeBlock.MAX_ROW_COUNT;

import com.google.common.primitives.ImmutableLongArray;
import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRefBuilder;

/** Writes what {@link AttributeIndex} reads: the blocks, then their {@link AttributeBlockDirectory}. */
public final class AttributeIndexWriter {
    private AttributeIndexWriter() {}

    @FunctionalInterface
    public interface AttributeReader {
        /** Replaces the content of {@code destination} with the row's serialized {@code Attributes} message. */
        void copyAttributes(int row, BytesRefBuilder destination);
    }

    public static void writeIndex(int rowCount, AttributeReader reader, IndexOutput output) throws IOException {
        long start = output.getFilePointer();
        ImmutableLongArray.Builder directory = ImmutableLongArray.builder();
        BytesRefBuilder attributes = new BytesRefBuilder();
        for (int row = 0; row < rowCount; ) {
            int endRow = row + Math.min(MAX_ROW_COUNT, rowCount - row);
            AttributeBlockWriter writer = new AttributeBlockWriter(endRow - row);
            do {
                reader.copyAttributes(row++, attributes);
                writer.appendRow(attributes);
            } while (row < endRow && !writer.isFull());
            int missingRowCount = row == rowCount ? 0 : MAX_ROW_COUNT - writer.getRowCount();
            directory.add(
                    AttributeBlockDirectory.encodeEntry(output.alignFilePointer(Long.BYTES) - start, missingRowCount));
            writer.writeBlock(output);
        }
        for (long entry : directory.build().toArray()) {
            output.writeLong(entry);
        }
    }
}
