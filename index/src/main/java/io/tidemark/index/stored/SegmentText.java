package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.work.WorkMeter;
import java.lang.foreign.MemorySegment;

/** Reads a text file: the column of the texts, that of the vectors, and the {@code long} offset of the second. */
final class SegmentText implements StoredText {
    private final ValueColumn texts;
    private final ValueColumn vectors;

    SegmentText(MemorySegment body) {
        long vectorsEnd = body.byteSize() - Long.BYTES;
        long vectorsStart = MemoryReader.forMemory(body).readLong(body, vectorsEnd);
        texts = new ValueColumn(body.asSlice(0, vectorsStart), /* loadsValues= */ false);
        vectors = new ValueColumn(body.asSlice(vectorsStart, vectorsEnd - vectorsStart), /* loadsValues= */ false);
    }

    @Override
    public ByteString getText(int row) {
        return WorkMeter.recordValue(texts.getValue(row));
    }

    @Override
    public ValueReader getTexts() {
        return texts.createReader();
    }

    @Override
    public ByteString getVector(int row) {
        return vectors.getValue(row);
    }

    @Override
    public ValueReader getVectors() {
        return vectors.createReader();
    }

    @Override
    public int getSizeBytes(int row) {
        return texts.getSizeBytes(row) + vectors.getSizeBytes(row);
    }
}
