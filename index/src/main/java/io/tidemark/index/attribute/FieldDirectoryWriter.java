package io.tidemark.index.attribute;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/** Records where each field of an {@link AttributeIndex} ends, and then writes their prefixes, in the same order. */
public final class FieldDirectoryWriter implements AutoCloseable {
    private final Arena arena = Arena.ofConfined();
    private final PartWriter writer;
    private final long indexStart;
    private final KeyDictionaryWriter prefixes;

    /** The start of each field, and then the end of the last. Those of empty fields are removed as the prefixes arrive. */
    private final UnsignedColumn offsets;

    private long fieldCount;
    private long prefixCount;

    public FieldDirectoryWriter(IndexOutput output, long maxFieldCount) {
        writer = new PartWriter(output);
        indexStart = output.getFilePointer();
        prefixes = new KeyDictionaryWriter(writer, /* isInteger= */ false, maxFieldCount, arena);
        offsets = UnsignedColumn.allocateColumn(arena, maxFieldCount + 1, Long.BYTES);
    }

    /** Ends the field that the caller wrote to the output. One without any bytes is omitted from the directory. */
    public void finishField() {
        offsets.setValue(++fieldCount, writer.output.getFilePointer() - indexStart);
    }

    /** Must be called for each field, after all of them have been written. */
    public void appendPrefix(BytesRef prefix) throws IOException {
        if (prefixCount == 0) {
            writer.finishPart();
        }
        long end = offsets.getLong(++prefixCount);
        if (end > offsets.getLong(prefixes.getKeyCount())) {
            prefixes.appendKey(prefix);
            offsets.setValue(prefixes.getKeyCount(), end);
        }
    }

    public void finishDirectory() throws IOException {
        if (prefixCount == 0) {
            writer.finishPart();
        }
        prefixes.finishDictionary();
        writer.writePackedColumn(offsets, prefixes.getKeyCount() + 1);
        writer.writeTrailer();
    }

    @Override
    public void close() {
        arena.close();
    }
}
