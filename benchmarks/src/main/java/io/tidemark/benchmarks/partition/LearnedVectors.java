package io.tidemark.benchmarks.partition;

import io.tidemark.client.DenseVector;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that {@code benchmarks/learned-vectors/embed} has written. Thread-safe. */
record LearnedVectors(MemorySegment content) {
    static final int DIMENSION_COUNT = 384;

    private static final long VECTOR_BYTES = (long) DIMENSION_COUNT * Float.BYTES;

    static LearnedVectors mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return new LearnedVectors(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto()));
        }
    }

    int getCount() {
        return (int) (content.byteSize() / VECTOR_BYTES);
    }

    DenseVector getVector(int index) {
        return DenseVector.of(content.asSlice(index * VECTOR_BYTES, VECTOR_BYTES)
                .toArray(ValueLayout.JAVA_FLOAT.withOrder(ByteOrder.LITTLE_ENDIAN)));
    }
}
