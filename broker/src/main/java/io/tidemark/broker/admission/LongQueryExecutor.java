package io.tidemark.broker.admission;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.platform.BackgroundThreads;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/**
 * Analyzes long queries on platform threads, one for each collection at a time. Virtual threads are not preempted, so a batch of
 * such queries would otherwise hold every carrier thread for seconds. The threads are daemons that the process shares.
 */
public final class LongQueryExecutor {
    /** Analyzing this much text takes about as long as the rest of a search takes the broker. */
    public static final int MIN_QUERY_BYTES = 4 << 10;

    private static final Striped<Lock> COLLECTION_LOCKS = Striped.lock(1_024);
    private static final Executor THREADS = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
            BackgroundThreads.createSearchFactory("long-query-"));

    private LongQueryExecutor() {}

    /** Blocks for the result of {@code task}. Throws {@code overloaded} if it cannot start in half of the remaining time. */
    public static <T> T runTask(long collectionId, Deadline deadline, ReadDelays delays, Supplier<T> task) {
        Lock lock = COLLECTION_LOCKS.get(collectionId);
        long startNanos = System.nanoTime();
        long maxWaitNanos = deadline.getRemainingNanos() / 2;
        boolean isLocked = Uninterruptibles.tryLockUninterruptibly(lock, Duration.ofNanos(maxWaitNanos));
        delays.recordCollectionDelay(System.nanoTime() - startNanos);
        if (!isLocked) {
            throw createRefusal(deadline);
        }
        Supplier<T> timelyTask = () -> {
            if (maxWaitNanos > 0 && deadline.getRemainingNanos() <= 0) {
                throw createRefusal(deadline);
            }
            return task.get();
        };
        try {
            return CompletableFuture.supplyAsync(timelyTask, THREADS).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        } finally {
            lock.unlock();
        }
    }

    private static TidemarkException createRefusal(Deadline deadline) {
        return new TidemarkException(
                ErrorCode.OVERLOADED,
                "This broker has too many queries of over " + MIN_QUERY_BYTES + " bytes for timeout_ms "
                        + deadline.timeoutMs() + "; retry, or send fewer at a time");
    }
}
