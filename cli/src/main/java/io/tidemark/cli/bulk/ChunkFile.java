package io.tidemark.cli.bulk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.platform.DiskLimits;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A local file with the chunks of one partition. Thread-safe. */
final class ChunkFile {
    private final Path path;

    @GuardedBy("this")
    private final List<Chunk> chunks = new ArrayList<>();

    @GuardedBy("this")
    private long sizeBytes;

    ChunkFile(Path path) {
        this.path = path;
    }

    void appendChunk(Chunk chunk, ByteBuffer content) throws IOException {
        long offset;
        synchronized (this) {
            offset = sizeBytes;
            sizeBytes += chunk.sizeBytes();
            chunks.add(chunk);
        }
        DiskLimits.claimSpace(path, chunk.sizeBytes());
        // A channel would keep a direct copy of the largest chunk for each thread.
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            file.write(content.array(), content.arrayOffset(), chunk.sizeBytes());
        }
    }

    /** Maps and verifies all chunks. No append may be running. */
    synchronized List<ChunkReader> mapChunks(Arena arena) throws IOException {
        List<ChunkReader> readers = new ArrayList<>();
        if (chunks.isEmpty()) {
            return readers;
        }
        try (FileChannel file = FileChannel.open(path)) {
            MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
            long offset = 0;
            for (Chunk chunk : chunks) {
                ByteBuffer content = mapping.asSlice(offset, chunk.sizeBytes()).asByteBuffer();
                if (Chunk.computeChecksum(content) != chunk.checksum()) {
                    throw new IOException("The temporary file " + path + " is damaged at offset " + offset);
                }
                readers.add(new ChunkReader(chunk, content));
                offset += chunk.sizeBytes();
            }
        }
        return readers;
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }
}
