package io.tidemark.index.io;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.platform.DiskLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The native memory of a segment's writers, which grows with its rows. Beyond the process's limit it maps unnamed files, whose
 * pages the kernel can evict. See journal/bugs/n80-merge-exhausts-native-memory.md.
 */
public final class ScratchArena implements Arena {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchArena.class);

    /** The smallest file. An arena may also take this much memory beyond the limit, so that small segments need none. */
    private static final long CHUNK_BYTES = 16 << 20;

    private static final int WRITE_BYTES = 256 << 10;
    private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();

    /** @param directory receives the files */
    public record Limit(long sizeBytes, Path directory) {}

    private static volatile @Nullable Limit limit;

    private final Arena arena;

    @GuardedBy("this")
    private long allocatedBytes;

    /** The unused end of the last file. */
    @GuardedBy("this")
    private MemorySegment chunk = MemorySegment.NULL;

    @GuardedBy("this")
    private final Queue<MemorySegment> unverifiedMappings = new ArrayDeque<>();

    @GuardedBy("this")
    private boolean hasDiskFailed;

    private ScratchArena(Arena arena) {
        this.arena = arena;
    }

    /** Applies to all arenas of this process together. Null removes the limit. */
    public static void setLimit(@Nullable Limit newLimit) {
        limit = newLimit;
    }

    public static Arena createConfined() {
        return createArena(1);
    }

    @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
    public static ScratchArena createArena(int threadCount) {
        return new ScratchArena(threadCount == 1 ? Arena.ofConfined() : Arena.ofShared());
    }

    @Override
    public synchronized MemorySegment allocate(long sizeBytes, long alignmentBytes) {
        Limit current = limit;
        if (current != null
                && !hasDiskFailed
                && sizeBytes > 0
                && allocatedBytes + sizeBytes > CHUNK_BYTES
                && ALLOCATED_BYTES.get() + sizeBytes > current.sizeBytes()) {
            try {
                return allocateInFile(sizeBytes, alignmentBytes, current.directory());
            } catch (IOException failure) {
                // A merge may be what frees the disk, and the limit leaves some memory unused.
                hasDiskFailed = true;
                LOG.warn(
                        "A merge exceeds its memory, because it cannot write to {}: {}",
                        current.directory(),
                        failure.toString());
            }
        }
        MemorySegment memory = arena.allocate(sizeBytes, alignmentBytes);
        allocatedBytes += sizeBytes;
        ALLOCATED_BYTES.addAndGet(sizeBytes);
        return memory;
    }

    @GuardedBy("this")
    private MemorySegment allocateInFile(long sizeBytes, long alignmentBytes, Path directory) throws IOException {
        if (sizeBytes + alignmentBytes > chunk.byteSize()) {
            chunk = mapFile(Math.max(CHUNK_BYTES, sizeBytes + alignmentBytes), directory);
        }
        long offset = -chunk.address() & (alignmentBytes - 1);
        MemorySegment memory = chunk.asSlice(offset, sizeBytes);
        chunk = chunk.asSlice(offset + sizeBytes);
        return memory;
    }

    @GuardedBy("this")
    private MemorySegment mapFile(long sizeBytes, Path directory) throws IOException {
        DiskLimits.claimSpace(directory, sizeBytes);
        try (FileChannel channel = FileChannel.open(
                directory.resolve("scratch-" + UUID.randomUUID()), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            // In a sparse file, a full disk would fail a later store to the memory instead.
            ByteBuffer zeros = ByteBuffer.allocate(WRITE_BYTES);
            for (long writtenBytes = 0; writtenBytes < sizeBytes; ) {
                writtenBytes += channel.write(zeros.clear());
            }
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena);
            unverifiedMappings.add(mapping);
            return Columns.viewAsNative(mapping);
        }
    }

    /**
     * Call it after the last read of the memory. A page whose writeback has failed can be evicted and read back with older content,
     * and only a sync reports that. It then throws {@link UncheckedIOException}, and whatever was derived from the memory is void.
     */
    public synchronized void verifyFiles() {
        while (!unverifiedMappings.isEmpty()) {
            unverifiedMappings.remove().force();
        }
    }

    @Override
    public MemorySegment.Scope scope() {
        return arena.scope();
    }

    /** Also calls {@link #verifyFiles}. */
    @Override
    public synchronized void close() {
        try (arena) {
            verifyFiles();
        } finally {
            ALLOCATED_BYTES.addAndGet(-allocatedBytes);
        }
    }
}
