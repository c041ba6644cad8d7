package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.EqualWeights;
import io.tidemark.benchmarks.workload.RequestSource;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ApiError;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays a workload's queries and writes as two Poisson streams. Each call continues where the last one stopped. */
public final class Replayer implements AutoCloseable {
    /** Bounds the connections of each stream. A request above the bound is reported as refused, and is not sent. */
    private static final int MAX_IN_FLIGHT_COUNT = 4096;

    /** Above one arrival a tick, a scheduler wakes once a tick. The wait counts towards the request's latency. */
    private static final long TICK_NANOS = 2_000_000;

    private static final int READ_YOUR_WRITE_WORD_COUNT = 3;

    private record DocumentKey(String collection, String id) {}

    private final SearchEngine engine;
    private final Map<String, Long> documentCounts = new HashMap<>();
    private final RequestSource source;
    private final Map<DocumentKey, CompletableFuture<Boolean>> pendingWrites = new ConcurrentHashMap<>();
    private final Semaphore queryPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    private final Semaphore writePermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    private final SplittableRandom arrivalSeeds = new SplittableRandom(1);
    private int scheduledWriteCount;

    public Replayer(SearchEngine engine, Workload workload) {
        this(engine, new WorkloadFiles(workload));
    }

    public Replayer(SearchEngine engine, RequestSource source) {
        this.engine = engine;
        this.source = source;
        source.listCollections().forEach(line -> documentCounts.put(line.collection(), line.expectedDocumentCount()));
    }

    /** Returns the share of the workload that has been replayed; above 1, requests have repeated. */
    public double getPassCount() {
        return source.getPassCount();
    }

    /** Sends {@code queryRate} queries a second and writes in proportion, and returns when all have ended. */
    public void replayWorkload(double queryRate, Duration duration, List<ReplayListener> listeners) {
        replayWorkload(queryRate, computeWriteRate(queryRate), duration, listeners, () -> false);
    }

    /** Returns the write requests a second that accompany {@code queryRate}. */
    public double computeWriteRate(double queryRate) {
        return queryRate * source.getWritesPerQuery();
    }

    /** Sends at the given rates until {@code duration} has passed or {@code isStopped} returns true. */
    public void replayWorkload(
            double queryRate,
            double writeRate,
            Duration duration,
            List<ReplayListener> listeners,
            BooleanSupplier isStopped) {
        SplittableRandom queryArrivals = arrivalSeeds.split();
        SplittableRandom writeArrivals = arrivalSeeds.split();
        try (BoundedExecutor requests = new BoundedExecutor(Integer.MAX_VALUE);
                ExecutorService writeScheduler = Executors.newSingleThreadExecutor()) {
            CompletableFuture<?> writeStream = CompletableFuture.runAsync(
                    () -> scheduleArrivals(
                            writeRate,
                            duration,
                            writeArrivals,
                            isStopped,
                            scheduledNanos ->
                                    requests.submitTask(enqueueWrite(source.readWrite(), scheduledNanos, listeners))),
                    writeScheduler);
            scheduleArrivals(queryRate, duration, queryArrivals, isStopped, scheduledNanos -> {
                Workload.QueryLine query = source.readQuery();
                requests.submitTask(() -> runQuery(query, scheduledNanos, listeners));
            });
            writeStream.join();
        }
    }

    /** Blocks until {@link System#nanoTime} reaches {@code deadlineNanos}. */
    public static void waitUntil(long deadlineNanos) {
        for (long remaining = deadlineNanos - System.nanoTime();
                remaining > 0;
                remaining = deadlineNanos - System.nanoTime()) {
            LockSupport.parkNanos(remaining);
        }
    }

    private static void scheduleArrivals(
            double rate, Duration duration, SplittableRandom random, BooleanSupplier isStopped, LongConsumer sender) {
        long startNanos = System.nanoTime();
        long tickNanos = rate * TICK_NANOS > 1e9 ? TICK_NANOS : 1;
        for (double offset = random.nextExponential() * 1e9 / rate;
                offset < duration.toNanos() && !isStopped.getAsBoolean();
                offset += random.nextExponential() * 1e9 / rate) {
            waitUntil(startNanos + Math.ceilDiv((long) offset, tickNanos) * tickNanos);
            sender.accept(startNanos + (long) offset);
        }
    }

    /** Runs on the scheduler, so each document's chain of pending writes is in file order. */
    private Runnable enqueueWrite(Workload.WriteLine write, long scheduledNanos, List<ReplayListener> listeners) {
        int writeNumber = scheduledWriteCount++;
        if (!writePermits.tryAcquire()) {
            Timing timing = new Timing(scheduledNanos, scheduledNanos, scheduledNanos);
            return () -> listeners.forEach(
                    listener -> listener.onWriteFailed(write.collection(), createOverloadFailure(), timing));
        }
        List<DocumentKey> keys = write.listIds().stream()
                .distinct()
                .map(id -> new DocumentKey(write.collection(), id))
                .toList();
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> predecessors = keys.stream()
                .map(key -> pendingWrites.put(key, completion))
                .filter(Objects::nonNull)
                .toList();
        return () -> {
            Long commitTs;
            try {
                predecessors.forEach(CompletableFuture::join);
                commitTs = sendWrite(write, writeNumber, scheduledNanos, listeners);
            } finally {
                completion.complete(true);
                keys.forEach(key -> pendingWrites.remove(key, completion));
                writePermits.release();
            }
            if (commitTs != null && write.readYourWrite()) {
                readOwnWrite(write, commitTs, listeners);
            }
        };
    }

    private @Nullable Long sendWrite(
            Workload.WriteLine write, int writeNumber, long scheduledNanos, List<ReplayListener> listeners) {
        WriteRequest request = write.toRequest();
        long sentNanos = System.nanoTime();
        try {
            long commitTs = engine.write(write.collection(), request);
            Timing timing = new Timing(scheduledNanos, sentNanos, System.nanoTime());
            listeners.forEach(listener -> listener.onWriteCommitted(write.collection(), request, commitTs, timing));
            listeners.forEach(listener -> listener.onNumberedWriteCommitted(writeNumber, commitTs));
            return commitTs;
        } catch (TidemarkClientException e) {
            Timing timing = new Timing(scheduledNanos, sentNanos, System.nanoTime());
            listeners.forEach(listener -> listener.onWriteFailed(write.collection(), e, timing));
            listeners.forEach(listener -> listener.onNumberedWriteFailed(writeNumber, request, e));
            return null;
        }
    }

    private void readOwnWrite(Workload.WriteLine write, long commitTs, List<ReplayListener> listeners) {
        String text = write.upserts().isEmpty()
                ? String.join(" ", write.deletes())
                : write.upserts().getFirst().text();
        String query = Arrays.stream(text.split("\\s+", -1))
                .limit(READ_YOUR_WRITE_WORD_COUNT)
                .collect(Collectors.joining(" "));
        SearchRequest request = EqualWeights.addWeights(SearchRequest.of(query).withMinTs(commitTs));
        QueryLabels labels = labelQuery(write.collection(), request).withQueryClass(QueryLabels.READ_YOUR_WRITE);
        SearchResponse page = fetchPage(write.collection(), labels, request, System.nanoTime(), listeners);
        if (page != null) {
            listeners.forEach(listener -> listener.onQueryFinished(write.collection(), labels, request, List.of(page)));
        }
    }

    private void runQuery(Workload.QueryLine query, long scheduledNanos, List<ReplayListener> listeners) {
        SearchRequest request = query.toRequest();
        QueryLabels labels = labelQuery(query.collection(), request);
        List<SearchResponse> pages = new ArrayList<>();
        SearchResponse page = fetchPage(query.collection(), labels, request, scheduledNanos, listeners);
        while (page != null) {
            pages.add(page);
            if (pages.size() == query.pageCount() || page.nextCursor() == null) {
                break;
            }
            long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(query.pageDelayMs());
            waitUntil(dueNanos);
            page = fetchPage(
                    query.collection(),
                    labels.withQueryClass(QueryLabels.NEXT_PAGE),
                    request.withCursor(page.nextCursor()),
                    dueNanos,
                    listeners);
        }
        if (!pages.isEmpty()) {
            listeners.forEach(listener -> listener.onQueryFinished(query.collection(), labels, request, pages));
        }
    }

    private @Nullable SearchResponse fetchPage(
            String collection,
            QueryLabels labels,
            SearchRequest request,
            long scheduledNanos,
            List<ReplayListener> listeners) {
        long sentNanos = System.nanoTime();
        try {
            SearchResponse response = sendSearch(collection, request);
            Timing timing = new Timing(scheduledNanos, sentNanos, System.nanoTime());
            listeners.forEach(listener -> listener.onPageAnswered(labels, request, response, timing));
            return response;
        } catch (TidemarkClientException e) {
            Timing timing = new Timing(scheduledNanos, sentNanos, System.nanoTime());
            listeners.forEach(listener -> listener.onPageRefused(labels, e, timing));
            return null;
        }
    }

    private SearchResponse sendSearch(String collection, SearchRequest request) {
        if (!queryPermits.tryAcquire()) {
            throw createOverloadFailure();
        }
        try {
            return engine.search(collection, request);
        } finally {
            queryPermits.release();
        }
    }

    private QueryLabels labelQuery(String collection, SearchRequest request) {
        return QueryLabels.of(collection, request, documentCounts.getOrDefault(collection, 0L));
    }

    private static TidemarkClientException createOverloadFailure() {
        String message = "not sent, because " + MAX_IN_FLIGHT_COUNT + " requests are in flight";
        return new TidemarkClientException(429, new ApiError("replayer_overloaded", message, true, null), null);
    }

    @Override
    public void close() {
        source.close();
    }
}
