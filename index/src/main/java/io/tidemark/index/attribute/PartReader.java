package io.tidemark.index.attribute;

import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.store.ByteArrayDataInput;

/** Reads the numbers and parts of a {@link PartWriter}, in the order in which they were written. */
public final class PartReader {
    private final MemorySegment data;
    private final ByteArrayDataInput trailer;
    private long partStart;

    public PartReader(MemorySegment data) {
        this.data = data;
        long end = data.byteSize() - 1;
        MemoryReader memoryReader = MemoryReader.forMemory(data);
        int length = Byte.toUnsignedInt(memoryReader.copyRange(data, end, end + 1)[0]);
        trailer = new ByteArrayDataInput(memoryReader.copyRange(data, end - length, end));
    }

    long readLong() {
        return trailer.readVLong();
    }

    int readInt() {
        return Math.toIntExact(readLong());
    }

    public MemorySegment readPart() {
        MemorySegment part = data.asSlice(partStart, readLong());
        partStart += part.byteSize();
        return part;
    }

    UnsignedColumn readColumn(int widthBytes) {
        MemorySegment remainder = data.asSlice(partStart);
        return new UnsignedColumn(remainder, readPart().byteSize() / widthBytes, widthBytes);
    }

    public PackedColumn readPackedColumn() {
        return PackedColumn.openColumn(readPart());
    }
}
