package io.tidemark.index.keyword;

import java.util.concurrent.Semaphore;

/**
 * One {@link TermLookup}'s share of the memory that all searches may fill with postings. A lookup without room finds a block's
 * postings again for each use, so no search waits or is refused. Not thread-safe.
 */
final class PostingsBudget implements AutoCloseable {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final long MAX_LOOKUP_BYTES = 16 << 20;
    private static final Semaphore FREE_CHUNKS =
            new Semaphore(Math.toIntExact(Runtime.getRuntime().maxMemory() / 8 / CHUNK_BYTES));

    private long usedBytes;
    private int chunkCount;

    /** The first chunk is not taken from the shared budget, so that short queries do not contend for it. */
    boolean tryReserve(long sizeBytes) {
        long totalBytes = usedBytes + sizeBytes;
        if (totalBytes > MAX_LOOKUP_BYTES) {
            return false;
        }
        int addedCount = (int) (totalBytes / CHUNK_BYTES) - chunkCount;
        if (addedCount > 0 && !FREE_CHUNKS.tryAcquire(addedCount)) {
            return false;
        }
        chunkCount += addedCount;
        usedBytes = totalBytes;
        return true;
    }

    @Override
    public void close() {
        if (chunkCount > 0) {
            FREE_CHUNKS.release(chunkCount);
        }
    }
}
