package io.tidemark.cli.bulk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.platform.DiskFullException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.util.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a failed transfer for about a minute, beyond the S3 client's own short retries, because a failure ends the worker. */
final class StoreRetries {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRetries.class);
    private static final int RETRY_COUNT = 6;

    private StoreRetries() {}

    @CanIgnoreReturnValue
    static <T> T runTransfer(IOSupplier<T> transfer) throws IOException {
        return runTransfer(RETRY_COUNT, transfer);
    }

    @CanIgnoreReturnValue
    static <T> T runTransfer(int maxRetryCount, IOSupplier<T> transfer) throws IOException {
        for (int retryCount = 0; ; retryCount++) {
            try {
                return transfer.get();
            } catch (IOException failure) {
                if (retryCount == maxRetryCount
                        || failure instanceof NoSuchFileException
                        || failure instanceof DiskFullException
                        || Thread.currentThread().isInterrupted()) {
                    throw failure;
                }
                LOG.warn("A transfer failed; retrying: {}", failure.toString());
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1L << retryCount));
            }
        }
    }
}
