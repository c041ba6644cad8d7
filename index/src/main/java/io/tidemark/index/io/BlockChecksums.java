package io.tidemark.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C of each block of a file, computed in the pass that verifies the whole file. Not thread-safe. */
public final class BlockChecksums {
    /** A block is one page. The property selects a smaller one, with which tests expose a read of bytes that were not loaded. */
    static final int BLOCK_BITS =
            Integer.getInteger("tidemark.blockBits", Integer.numberOfTrailingZeros(AnonymousMemory.PAGE_BYTES));

    static final int BLOCK_BYTES = 1 << BLOCK_BITS;

    final long fileSizeBytes;
    final MemorySegment values;

    private final CRC32C checksum = new CRC32C();
    private long position;

    public BlockChecksums(long fileSizeBytes, Arena arena) {
        this.fileSizeBytes = fileSizeBytes;
        values = arena.allocate(Columns.INT, Math.ceilDiv(fileSizeBytes, BLOCK_BYTES));
    }

    /** Adds the file's next bytes, and leaves the position of {@code chunk} unchanged. */
    public void addChunk(ByteBuffer chunk) {
        for (int start = chunk.position(), length; start < chunk.limit(); start += length) {
            int blockOffset = (int) position & (BLOCK_BYTES - 1);
            if (blockOffset == 0) {
                checksum.reset();
            }
            length = Math.min(chunk.limit() - start, BLOCK_BYTES - blockOffset);
            checksum.update(chunk.slice(start, length));
            values.setAtIndex(Columns.INT, position >>> BLOCK_BITS, (int) checksum.getValue());
            position += length;
        }
    }
}
