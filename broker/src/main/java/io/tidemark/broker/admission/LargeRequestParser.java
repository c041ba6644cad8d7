package io.tidemark.broker.admission;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.platform.BackgroundThreads;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Parses large inputs on platform threads, on which collections take turns. Virtual threads are not preempted, so a batch of long
 * queries would otherwise hold every carrier thread for seconds. The threads are daemons that the process shares.
 */
public final class LargeRequestParser {
    /** Smaller inputs take less time than the change of threads. */
    public static final int MIN_JSON_BYTES = 32 << 10;

    private static final int MIN_TEXT_BYTES = 4 << 10;
    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int MIN_FACET_BYTES = 64 << 10;

    // The longest waits of a body for its collection's turn.
    private static final long MAX_READ_WAIT_NANOS = Duration.ofMillis(2_500).toNanos();
    private static final long MAX_WRITE_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

    private static final int THREAD_COUNT = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    private static final CollectionSemaphores<String> COLLECTION_PERMITS = new CollectionSemaphores<>(THREAD_COUNT);
    private static final Executor THREADS = createParserPool("large-request-");

    private static final Executor TEXT_THREADS = createParserPool("large-query-");

    private static final CollectionSemaphores<String> TEXT_PERMITS = new CollectionSemaphores<>(THREAD_COUNT);

    /** A page of long documents can take seconds, so each collection has threads of its own for them. */
    private static final CollectionSemaphores<String> PAGE_PERMITS = new CollectionSemaphores<>(2 * THREAD_COUNT);

    private static final Executor PAGE_THREADS =
            Executors.newCachedThreadPool(BackgroundThreads.createLongTaskFactory("large-page-"));

    /** Writes have their own threads, so that an import delays no large search. */
    private static final CollectionSemaphores<String> WRITE_PERMITS = new CollectionSemaphores<>(THREAD_COUNT);

    private static final Executor WRITE_THREADS = createParserPool("large-write-");

    /** Separate from the other permits, because a patch waits for one while it may hold a permit for large responses. */
    private static final CollectionSemaphores<String> PATCH_PERMITS = new CollectionSemaphores<>(THREAD_COUNT);

    private static final CollectionSemaphores<String> FACET_PERMITS = new CollectionSemaphores<>(2 * THREAD_COUNT);

    private LargeRequestParser() {}

    /** It has one more thread than a collection has permits, so that one collection's requests delay no other's. */
    private static Executor createParserPool(String namePrefix) {
        return Executors.newFixedThreadPool(THREAD_COUNT + 1, BackgroundThreads.createLongTaskFactory(namePrefix));
    }

    /**
     * Returns the result of {@code parser}, or throws {@code overloaded} if its collection's other tasks keep it from starting.
     * At the deadline it throws {@code deadline_exceeded} and interrupts {@code parser}, which may thus outlive the call.
     */
    public static <T> T parseJson(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> parser) {
        return sizeBytes < MIN_JSON_BYTES
                ? parser.get()
                : runWithPermit(
                        COLLECTION_PERMITS,
                        collectionName,
                        Math.min(MAX_READ_WAIT_NANOS, deadline.getRemainingNanos()),
                        () -> runUntilDeadline(THREADS, deadline, ErrorCode.DEADLINE_EXCEEDED, parser));
    }

    /** As {@link #parseJson}, for the body of a write, whose timeout is {@code unavailable}. */
    public static <T> T parseWrite(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> parser) {
        return sizeBytes < MIN_JSON_BYTES
                ? parser.get()
                : runWithPermit(
                        WRITE_PERMITS,
                        collectionName,
                        Math.min(MAX_WRITE_WAIT_NANOS, deadline.getRemainingNanos()),
                        () -> runUntilDeadline(WRITE_THREADS, deadline, ErrorCode.UNAVAILABLE, parser));
    }

    /** As {@link #parseJson}, for the analysis of a query's text. */
    public static <T> T parseText(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> parser) {
        return sizeBytes < MIN_TEXT_BYTES
                ? parser.get()
                : runWithPermit(
                        TEXT_PERMITS,
                        collectionName,
                        deadline.getRemainingNanos() / 2,
                        () -> runUntilDeadline(TEXT_THREADS, deadline, ErrorCode.DEADLINE_EXCEEDED, parser));
    }

    /** A parser calls this for each element of its input, and thus ends at its request's deadline. */
    public static void checkInterrupt() {
        if (Thread.currentThread().isInterrupted()) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "The parser of the request was interrupted; retry");
        }
    }

    /**
     * Analyzes the documents of one page of hits, or throws {@code overloaded} if that cannot start in half of the remaining time.
     * {@code analysis} must itself end at the deadline.
     */
    public static <T> T analyzePage(String collectionName, long sizeBytes, Deadline deadline, Supplier<T> analysis) {
        return sizeBytes < MIN_PAGE_BYTES ? analysis.get() : runTask(PAGE_PERMITS, collectionName, deadline, analysis);
    }

    /** As {@link #analyzePage}, for the size of a large document after its patch. */
    public static <T> T measurePatch(String collectionName, Deadline deadline, Supplier<T> measurement) {
        return runTask(PATCH_PERMITS, collectionName, deadline, measurement);
    }

    /** As {@link #analyzePage}, for merging or ranking serialized facets of {@code sizeBytes}. */
    public static <T> T processFacets(String collectionName, long sizeBytes, Deadline deadline, Supplier<T> task) {
        return sizeBytes < MIN_FACET_BYTES ? task.get() : runTask(FACET_PERMITS, collectionName, deadline, task);
    }

    private static <T> T runTask(
            CollectionSemaphores<String> permits, String collectionName, Deadline deadline, Supplier<T> task) {
        try {
            return runWithPermit(
                    permits,
                    collectionName,
                    deadline.getRemainingNanos() / 2,
                    () -> CompletableFuture.supplyAsync(task, PAGE_THREADS).join());
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        }
    }

    /** {@code executor} must have a fixed number of threads, which bounds the memory of the tasks that are abandoned. */
    private static <T> T runUntilDeadline(
            Executor executor, Deadline deadline, ErrorCode timeoutCode, Supplier<T> parser) {
        FutureTask<T> task = new FutureTask<>(parser::get);
        executor.execute(task);
        try {
            return Uninterruptibles.getUninterruptibly(task, Duration.ofNanos(deadline.getRemainingNanos()));
        } catch (TimeoutException _) {
            task.cancel(/* mayInterruptIfRunning= */ true);
            throw new TidemarkException(
                    timeoutCode,
                    "timeout_ms " + deadline.timeoutMs() + " passed before the request was parsed; retry, or raise it");
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new CompletionException(e);
        }
    }

    private static <T> T runWithPermit(
            CollectionSemaphores<String> permitsByCollection, String collectionName, long waitNanos, Supplier<T> task) {
        Semaphore permits = permitsByCollection.getSemaphore(CollectionNames.getBaseName(collectionName));
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, Duration.ofNanos(waitNanos))) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "This broker has too many large requests for collection '" + collectionName
                            + "'; retry, or send fewer at a time");
        }
        try {
            return task.get();
        } finally {
            permits.release();
        }
    }
}
