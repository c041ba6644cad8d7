package io.tidemark.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C of each block of a file, computed in the pass that verifies the whole file. Not thread-safe. */
public final class BlockChecksums {
    final int blockBits;
    final MemorySegment values;

    private final CRC32C checksum = new CRC32C();
    private long position;

    /** @param blockBits the base-2 logarithm of the block size */
    public BlockChecksums(long fileSizeBytes, int blockBits, Arena arena) {
        this.blockBits = blockBits;
        values = arena.allocate(Columns.INT, Math.ceilDiv(fileSizeBytes, 1L << blockBits));
    }

    /** Adds the file's next bytes, and leaves the position of {@code chunk} unchanged. */
    public void addChunk(ByteBuffer chunk) {
        for (int start = chunk.position(), length; start < chunk.limit(); start += length) {
            int blockOffset = (int) position & ((1 << blockBits) - 1);
            if (blockOffset == 0) {
                checksum.reset();
            }
            length = Math.min(chunk.limit() - start, (1 << blockBits) - blockOffset);
            checksum.update(chunk.slice(start, length));
            values.setAtIndex(Columns.INT, position >>> blockBits, (int) checksum.getValue());
            position += length;
        }
    }
}
