package io.tidemark.broker.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.SimpleTimeLimiter;
import io.tidemark.broker.admission.SharedQuota;
import io.tidemark.platform.DiskLimits;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Temporary files for the transfers that would otherwise hold scarce memory at their clients' speed. A file has no name, so it ends
 * with its request or its process. The files never make their disk low. Thread-safe.
 */
final class Spool {
    /** The buffer of a transfer, which no reservation covers. */
    static final int BUFFER_BYTES = 32 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(Spool.class);
    private static final long MAX_CAPACITY_BYTES = 1L << 30;

    /** A file takes its quota in multiples of this, which also bounds the number of files. */
    private static final int QUOTA_STEP_BYTES = 4 << 20;

    private static final int CONNECTIONS_PER_FILE = 4;
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    /** After a timeout, no file is created for this long, so that few requests wait for a stalled disk. */
    private static final Duration STALL_BACKOFF = Duration.ofSeconds(30);

    /** A virtual thread that waits for a disk blocks its carrier. */
    private static final ExecutorService DISK_THREADS = Executors.newFixedThreadPool(
            4, Thread.ofPlatform().name("spool-", 0).daemon().factory());

    private final @Nullable Path directory;
    private final long capacityBytes;
    private final SharedQuota quota;
    private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);
    private volatile long backoffEndNanos = System.nanoTime();

    /** @param directory null for a spool that has no room */
    Spool(@Nullable Path directory, int maxConnectionCount) {
        this.directory = directory;
        capacityBytes =
                Math.min(MAX_CAPACITY_BYTES, (long) maxConnectionCount / CONNECTIONS_PER_FILE * QUOTA_STEP_BYTES);
        quota = new SharedQuota(capacityBytes);
    }

    /** Returns null unless the share and the disk have room for {@code sizeBytes}. The file can grow beyond that. */
    @Nullable
    SpoolFile tryCreateFile(String shareName, long sizeBytes) {
        Path parent = directory;
        long quotaBytes = roundQuota(sizeBytes);
        if (parent == null || System.nanoTime() - backoffEndNanos < 0 || !quota.tryAcquire(shareName, quotaBytes)) {
            return null;
        }
        try {
            return new SpoolFile(callDisk(WRITE_TIMEOUT, () -> openChannel(parent)), shareName, quotaBytes);
        } catch (IOException _) {
            quota.releaseAmount(shareName, quotaBytes);
            return null;
        }
    }

    private FileChannel openChannel(Path parent) throws IOException {
        if (DiskLimits.getDisk(parent).isLowAfter(capacityBytes)) {
            throw new IOException("The disk has under " + (capacityBytes >> 20) + " MiB above min_free_disk_mib");
        }
        return FileChannel.open(parent.resolve("spool-" + UUID.randomUUID()), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    private static long roundQuota(long sizeBytes) {
        return Math.max(1, Math.ceilDiv(sizeBytes, QUOTA_STEP_BYTES)) * QUOTA_STEP_BYTES;
    }

    private <T> T callDisk(Duration timeout, Callable<T> operation) throws IOException {
        try {
            return SimpleTimeLimiter.create(DISK_THREADS).callUninterruptiblyWithTimeout(operation, timeout);
        } catch (ExecutionException | TimeoutException e) {
            if (e instanceof TimeoutException) {
                backoffEndNanos = System.nanoTime() + STALL_BACKOFF.toNanos();
            }
            if (warningRate.tryAcquire()) {
                LOGGER.warn(
                        "Cannot use a temporary file in {}, so large transfers can be refused: {}",
                        directory,
                        e.toString());
            }
            throw new IOException("A temporary file failed", e);
        }
    }

    /** One thread writes it. After that, any number may read it. */
    final class SpoolFile extends OutputStream {
        private final FileChannel channel;
        private final String shareName;
        private final SpoolCipher cipher = new SpoolCipher();
        /** One for each {@link #BUFFER_BYTES}. The file is never synced, so nothing else would report a failed writeback. */
        private final List<CRC32C> blockChecksums = new ArrayList<>();

        private long quotaBytes;
        private long sizeBytes;

        private SpoolFile(FileChannel channel, String shareName, long quotaBytes) {
            this.channel = channel;
            this.shareName = shareName;
            this.quotaBytes = quotaBytes;
        }

        long getSizeBytes() {
            return sizeBytes;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            long missingBytes = roundQuota(sizeBytes + length) - quotaBytes;
            if (missingBytes > 0) {
                if (!quota.tryAcquire(shareName, missingBytes)) {
                    throw new IOException("The temporary files of " + shareName + " have reached their limit");
                }
                quotaBytes += missingBytes;
            }
            addChecksums(bytes, offset, length);
            long fileOffset = sizeBytes;
            sizeBytes += callDisk(WRITE_TIMEOUT, () -> {
                for (int count = 0; count < length; count += BUFFER_BYTES) {
                    ByteBuffer part = ByteBuffer.wrap(cipher.transformBytes(
                            fileOffset + count, bytes, offset + count, Math.min(BUFFER_BYTES, length - count)));
                    while (part.hasRemaining()) {
                        channel.write(part);
                    }
                }
                return length;
            });
        }

        private void addChecksums(byte[] bytes, int offset, int length) {
            for (int count = 0; count < length; ) {
                int blockOffset = (int) ((sizeBytes + count) % BUFFER_BYTES);
                if (blockOffset == 0) {
                    blockChecksums.add(new CRC32C());
                }
                int byteCount = Math.min(length - count, BUFFER_BYTES - blockOffset);
                blockChecksums.getLast().update(bytes, offset + count, byteCount);
                count += byteCount;
            }
        }

        byte[] readBytes(long offset, int length) throws IOException {
            return callDisk(READ_TIMEOUT, () -> {
                byte[] bytes = new byte[length];
                for (int count = 0; count < length; ) {
                    byte[] block = readBlock((int) ((offset + count) / BUFFER_BYTES));
                    int blockOffset = (int) ((offset + count) % BUFFER_BYTES);
                    int byteCount = Math.min(length - count, BUFFER_BYTES - blockOffset);
                    System.arraycopy(block, blockOffset, bytes, count, byteCount);
                    count += byteCount;
                }
                return bytes;
            });
        }

        private byte[] readBlock(int index) throws IOException, GeneralSecurityException {
            long offset = (long) index * BUFFER_BYTES;
            ByteBuffer block = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, sizeBytes - offset));
            while (block.hasRemaining()) {
                if (channel.read(block, offset + block.position()) < 0) {
                    throw new EOFException();
                }
            }
            byte[] content = cipher.transformBytes(offset, block.array(), 0, block.capacity());
            CRC32C checksum = new CRC32C();
            checksum.update(content);
            if (checksum.getValue() != blockChecksums.get(index).getValue()) {
                throw new IOException("The block at offset " + offset + " has changed");
            }
            return content;
        }

        /** Does not block. Call it once. */
        @Override
        public void close() {
            DISK_THREADS.execute(() -> {
                try {
                    channel.close();
                } catch (IOException _) {
                    // The descriptor is released nevertheless, and the content is no longer needed.
                }
                quota.releaseAmount(shareName, quotaBytes);
            });
        }
    }
}
