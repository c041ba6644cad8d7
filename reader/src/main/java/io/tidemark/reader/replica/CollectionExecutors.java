package io.tidemark.reader.replica;

import com.google.common.collect.MapMaker;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs the tasks that apply large write requests. The heap bounds how many run at once, and one collection never has all
 * of those permits, so that its backlog does not delay that of another. Thread-safe.
 */
final class CollectionExecutors {
    private static final long HEAP_BYTES_PER_TASK = 320 << 20;
    private static final int RESERVED_PERMIT_DIVISOR = 4;

    private final Executor threads;
    private final Semaphore permits;
    private final int collectionPermitCount;

    /** A semaphore is removed once no task refers to it. */
    private final ConcurrentMap<Long, Semaphore> permitsByCollection =
            new MapMaker().weakValues().makeMap();

    /**
     * @param threads starts every task at once; a task then waits for its permits
     * @param permitCount at least 2
     */
    CollectionExecutors(Executor threads, int permitCount) {
        this.threads = threads;
        permits = new Semaphore(permitCount, true);
        collectionPermitCount = permitCount - Math.ceilDiv(permitCount, RESERVED_PERMIT_DIVISOR);
    }

    static int computePermitCount() {
        Runtime runtime = Runtime.getRuntime();
        return (int) Math.max(2, Math.min(runtime.maxMemory() / HEAP_BYTES_PER_TASK, runtime.availableProcessors()));
    }

    Executor getExecutor(long collectionId) {
        Semaphore collectionPermits =
                permitsByCollection.computeIfAbsent(collectionId, _ -> new Semaphore(collectionPermitCount, true));
        return task -> threads.execute(() -> runWithPermit(collectionPermits, () -> runWithPermit(permits, task)));
    }

    private static void runWithPermit(Semaphore semaphore, Runnable task) {
        semaphore.acquireUninterruptibly();
        try {
            task.run();
        } finally {
            semaphore.release();
        }
    }
}
