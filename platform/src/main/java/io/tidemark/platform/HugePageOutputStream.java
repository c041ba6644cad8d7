package io.tidemark.platform;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Replaces a file that will be memory-mapped. Linux sizes cached pages by the writes that created them, so after aligned
 * writes of 2 MiB a file system with large folios maps the file with huge pages, which saves TLB misses in every query
 * (journal/keyword-lane.md). The last bytes reach the file on {@link #close()}, not on {@link #flush()}. Not thread-safe.
 *
 * <p>A large file is synced in steps. The kernel would write it back in one burst, which delays the fsyncs of a log on
 * the same disk by hundreds of milliseconds (journal/write-path-cost.md). The end of the file is not synced.
 * Within a task of a {@link BackgroundBudget}, each write to the file may pause.
 */
public final class HugePageOutputStream extends OutputStream {
    public static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int INITIAL_BUFFER_BYTES = 1 << 15;
    private static final int GROWTH_FACTOR = 4;
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    private final Path path;
    private final FileChannel file;
    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    private int size;
    private int unsyncedBytes;

    public HugePageOutputStream(Path path) throws IOException {
        this.path = path;
        // The old file may be a link to an object, which a truncation would destroy.
        Files.deleteIfExists(path);
        file = FileChannel.open(path, CREATE_NEW, WRITE);
    }

    private HugePageOutputStream(Path path, FileChannel file) {
        this.path = path;
        this.file = file;
    }

    /** Writes from {@code offset}, a multiple of {@link #HUGE_PAGE_BYTES}, in a file that another instance has created. */
    public static HugePageOutputStream openAt(Path path, long offset) throws IOException {
        return new HugePageOutputStream(path, FileChannel.open(path, WRITE).position(offset));
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int position = offset, end = offset + length; position < end; ) {
            if (size == HUGE_PAGE_BYTES) {
                writeBuffer();
            } else if (size == buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.min(HUGE_PAGE_BYTES, GROWTH_FACTOR * size));
            }
            int count = Math.min(end - position, buffer.length - size);
            System.arraycopy(bytes, position, buffer, size, count);
            size += count;
            position += count;
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            writeBuffer();
        }
    }

    private void writeBuffer() throws IOException {
        DiskLimits.claimSpace(path, size);
        ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, size);
        unsyncedBytes += size;
        size = 0;
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
            long startNanos = System.nanoTime();
            file.force(false);
            BackgroundBudget.recordDiskWait(System.nanoTime() - startNanos);
            unsyncedBytes = 0;
        }
        BackgroundBudget.chargeCurrentTask();
    }
}
