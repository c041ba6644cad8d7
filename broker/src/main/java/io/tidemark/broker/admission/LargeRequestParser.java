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
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Parses large inputs on platform threads, on which collections take turns. Virtual threads are not preempted, so a batch of long
 * queries would otherwise hold every carrier thread for seconds. The threads are daemons that the process shares.
 */
public final class LargeRequestParser {
    /** Smaller inputs take less time than the change of threads. */
    private static final int MIN_JSON_BYTES = 32 << 10;

    private static final int MIN_TEXT_BYTES = 4 << 10;
    private static final int MIN_PAGE_BYTES = 16 << 10;

    private static final int THREAD_COUNT = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    private static final Striped<Semaphore> COLLECTION_PERMITS = Striped.semaphore(1_024, THREAD_COUNT);
    private static final Executor THREADS =
            Executors.newFixedThreadPool(THREAD_COUNT, BackgroundThreads.createLongTaskFactory("large-request-"));

    /** A page of long documents can take seconds, so each collection has threads of its own for them. */
    private static final Striped<Semaphore> PAGE_PERMITS =
            Striped.custom(1_024, () -> new Semaphore(2 * THREAD_COUNT, /* fair= */ true));

    private static final Executor PAGE_THREADS =
            Executors.newCachedThreadPool(BackgroundThreads.createLongTaskFactory("large-page-"));

    /** Writes have their own threads, so that an import delays no large search. */
    private static final Striped<Semaphore> WRITE_PERMITS =
            Striped.custom(1_024, () -> new Semaphore(THREAD_COUNT, /* fair= */ true));

    private static final Executor WRITE_THREADS =
            Executors.newFixedThreadPool(THREAD_COUNT, BackgroundThreads.createLongTaskFactory("large-write-"));

    /** Separate from the other permits, because a patch waits for one while it may hold a permit for large responses. */
    private static final Striped<Semaphore> PATCH_PERMITS =
            Striped.custom(1_024, () -> new Semaphore(THREAD_COUNT, /* fair= */ true));

    private LargeRequestParser() {}

    /** Returns the result of {@code parser}. Throws {@code overloaded} if it cannot start in half of the remaining time. */
    public static <T> T parseJson(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> parser) {
        return sizeBytes < MIN_JSON_BYTES ? parser.get() : runParser(collectionName, deadline, parser);
    }

    /** As {@link #parseJson}, for the body of a write. */
    public static <T> T parseWrite(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> parser) {
        return sizeBytes < MIN_JSON_BYTES
                ? parser.get()
                : runTask(WRITE_PERMITS.get(collectionName), WRITE_THREADS, collectionName, deadline, parser);
    }

    /** As {@link #parseJson}, for the analysis of a query's text. */
    public static <T> T parseText(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> parser) {
        return sizeBytes < MIN_TEXT_BYTES ? parser.get() : runParser(collectionName, deadline, parser);
    }

    /** As {@link #parseJson}, for the analysis of the documents of one page of hits. */
    public static <T> T analyzePage(String collectionName, long sizeBytes, Deadline deadline, Supplier<T> analysis) {
        return sizeBytes < MIN_PAGE_BYTES
                ? analysis.get()
                : runTask(PAGE_PERMITS.get(collectionName), PAGE_THREADS, collectionName, deadline, analysis);
    }

    /** As {@link #parseJson}, for the size of a large document after its patch. */
    public static <T> T measurePatch(String collectionName, Deadline deadline, Supplier<T> measurement) {
        return runTask(PATCH_PERMITS.get(collectionName), PAGE_THREADS, collectionName, deadline, measurement);
    }

    private static <T> T runParser(String collectionName, Deadline deadline, Supplier<T> parser) {
        return runTask(COLLECTION_PERMITS.get(collectionName), THREADS, collectionName, deadline, parser);
    }

    private static <T> T runTask(
            Semaphore permits, Executor executor, String collectionName, Deadline deadline, Supplier<T> task) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, Duration.ofNanos(deadline.getRemainingNanos() / 2))) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "This broker has too many large requests for collection '" + collectionName
                            + "'; retry, or send fewer at a time");
        }
        try {
            return CompletableFuture.supplyAsync(task, executor).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        } finally {
            permits.release();
        }
    }
}
