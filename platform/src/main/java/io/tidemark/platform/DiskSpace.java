package io.tidemark.platform;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The space of one file system. Below {@code minFreeBytes} it is low, and clients' writes are refused. The last quarter
 * of that is reserved for Raft logs and readers' runs, which searches need. Flushes and merges may use the space in
 * between, because they are what frees space. See {@code journal/disk-space.md}.
 */
public record DiskSpace(LongSupplier freeBytesReader, long totalBytes, long minFreeBytes) {
    static final DiskSpace UNLIMITED = new DiskSpace(() -> Long.MAX_VALUE, Long.MAX_VALUE, 0);

    private static final int DEFAULT_MIN_FREE_DIVISOR = 10;
    private static final long SMALLEST_MIN_FREE_BYTES = 64 << 20;
    private static final long LARGEST_DEFAULT_MIN_FREE_BYTES = 1 << 30;
    private static final int RESERVED_DIVISOR = 4;

    /** @param minFreeBytes 0 for a default that depends on the file system's size */
    public static DiskSpace forDirectory(Path directory, long minFreeBytes) throws IOException {
        FileStore fileSystem = Files.getFileStore(directory);
        long totalBytes = fileSystem.getTotalSpace();
        if (totalBytes == 0) {
            // Some FUSE and memory file systems report no size.
            return UNLIMITED;
        }
        long defaultBytes = Math.min(totalBytes / DEFAULT_MIN_FREE_DIVISOR, LARGEST_DEFAULT_MIN_FREE_BYTES);
        return new DiskSpace(
                () -> readUsableBytes(fileSystem),
                totalBytes,
                Math.max(SMALLEST_MIN_FREE_BYTES, minFreeBytes == 0 ? defaultBytes : minFreeBytes));
    }

    private static long readUsableBytes(FileStore fileSystem) {
        try {
            return fileSystem.getUsableSpace();
        } catch (IOException _) {
            // The directory is inaccessible, so the write that follows fails with the real cause.
            return Long.MAX_VALUE;
        }
    }

    public long readFreeBytes() {
        return freeBytesReader.getAsLong();
    }

    public boolean isLow() {
        return isLowAfter(0);
    }

    public boolean isLowAfter(long sizeBytes) {
        return readFreeBytes() - sizeBytes < minFreeBytes;
    }

    /** Returns the free bytes beyond the reserved ones; negative if some of those are in use. */
    public long readUnreservedBytes() {
        return readFreeBytes() - minFreeBytes / RESERVED_DIVISOR;
    }

    public boolean hasUnreservedSpace(long sizeBytes) {
        return sizeBytes == 0 || sizeBytes <= readUnreservedBytes();
    }

    public void checkUnreservedSpace(long sizeBytes) throws DiskFullException {
        if (!hasUnreservedSpace(sizeBytes)) {
            throw new DiskFullException(sizeBytes, readFreeBytes(), minFreeBytes / RESERVED_DIVISOR);
        }
    }
}
