package io.tidemark.reader.replica;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.IORunnable;

/**
 * Lets a reader install one large merge at a time. A replica frees its old segments only after it has downloaded their
 * replacement, so concurrent downloads can fill a disk that has space for each by itself. Thread-safe.
 */
final class LargeInstallationGate {
    static final long MIN_LARGE_BYTES = 512L << 20;

    private final Semaphore permit = new Semaphore(1, /* fair= */ true);

    /** @param replacedBytes the size of the files that {@code installation} frees */
    void runInstallation(long replacedBytes, IORunnable installation) throws IOException {
        if (replacedBytes < MIN_LARGE_BYTES) {
            installation.run();
            return;
        }
        try {
            permit.acquire();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(
                    "Interrupted while a replacement of " + replacedBytes + " bytes waited for another");
        }
        try {
            installation.run();
        } finally {
            permit.release();
        }
    }
}
