package io.tidemark.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Presents bytes as a {@link ResidentFile}, so that a test reads zeros wherever an index fails to load a range. */
public final class ResidentContent {
    private ResidentContent() {}

    /** The result is never freed. */
    public static MemorySegment openBytes(byte[] bytes) {
        BlockChecksums checksums = new BlockChecksums(bytes.length, Arena.ofAuto());
        checksums.addChunk(ByteBuffer.wrap(bytes));
        MemorySegment stored = Arena.global().allocateFrom(ValueLayout.JAVA_BYTE, bytes);
        PositionalReader reader = new PositionalReader() {
            @Override
            public void readBytes(long position, byte[] destination, int length) {
                MemorySegment.copy(stored, ValueLayout.JAVA_BYTE, position, destination, 0, length);
            }

            @Override
            public void close() {}
        };
        return ResidentFile.openFile(Path.of("test"), reader, checksums, Arena.global())
                .getContent();
    }
}
