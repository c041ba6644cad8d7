package io.tidemark.broker.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.SearchRates;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.http.PrivateListener;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.search.ScanRequest;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.broker.warmup.WarmUpClient.Sample;
import io.tidemark.query.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this broker searches for the words of the cluster's own documents, which also warms up the readers, and writes
 * without effect, which also warms up the log.
 *
 * <p>It ends once clients keep this broker busy. If it began on an idle cluster, and so has no rate limit, it also ends once
 * they keep the cluster busy.
 *
 * @param searchCount counts this broker's keyword searches, of both the clients and the warm-up
 * @param listenerFactory starts a listener whose writes go to an {@link EmptyRecordLog}
 */
public record WarmUp(
        ControllerClient controller,
        LongSupplier searchCount,
        ClientSearchRate clientSearchRate,
        DocumentService documents,
        BooleanSupplier isCancelled,
        Callable<PrivateListener> listenerFactory) {
    /** A smaller cluster is ready at once. */
    public static final int MIN_ROW_COUNT = 100_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    /** With 6,000, the compilers were still busy at the end. The clients' searches count too. */
    private static final int SEARCH_COUNT = 16_000;

    private static final int SEARCH_THREAD_COUNT = 4;
    /** Large enough to run the readers' kernels for large batches. */
    private static final int MAX_SEARCH_BATCH_SIZE = 32;

    private static final int MAX_WRITE_BATCH_SIZE = 64;
    private static final int COLLECTION_COUNT = 8;
    private static final int SAMPLES_PER_COLLECTION = 500;
    private static final int MAX_SAMPLE_BYTES = 32 << 10;
    private static final int SETUP_TIMEOUT_MS = 10_000;
    private static final Duration FAILURE_BACKOFF = Duration.ofMillis(200);
    private static final Duration LOAD_POLL_INTERVAL = Duration.ofMillis(250);

    private interface Request {
        void sendRequest() throws IOException;
    }

    public boolean isNeeded() {
        return !hasEnoughSearches() && countRows(controller.getView()) >= MIN_ROW_COUNT;
    }

    private boolean hasEnoughSearches() {
        return searchCount.getAsLong() >= SEARCH_COUNT;
    }

    private static long countRows(ClusterView view) {
        return IntStream.range(0, view.getPartitionCount())
                .mapToObj(view::getManifest)
                .flatMap(manifest -> manifest.getSegmentsList().stream())
                .mapToLong(SegmentInfo::getRowCount)
                .sum();
    }

    public Future<?> startRequests() {
        return CompletableFuture.runAsync(this::runWarmUp, Thread::startVirtualThread);
    }

    private void runWarmUp() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        AtomicBoolean isStopped = new AtomicBoolean();
        try {
            WarmUpLimits limits = fetchLimits();
            BooleanSupplier isDone = () -> isStopped.get()
                    || clientSearchRate.sampleRate() >= SearchRates.MIN_BUSY_RATE
                    || hasEnoughSearches()
                    || stopwatch.elapsed().compareTo(limits.maxDuration()) > 0
                    || isCancelled.getAsBoolean();
            if (limits.equals(WarmUpLimits.IDLE_CLUSTER)) {
                Thread.startVirtualThread(() -> stopOnClusterLoad(isStopped));
            }
            List<Sample> samples = isDone.getAsBoolean() ? List.of() : readSamples();
            if (samples.isEmpty()) {
                return;
            }
            try (PrivateListener listener = listenerFactory.call()) {
                int failureCount = sendRequests(
                        new WarmUpClient(listener, samples), RateLimiter.create(limits.maxSearchRate()), isDone);
                LOGGER.info(
                        "Warmed up with {} searches in {}; {} requests failed",
                        searchCount.getAsLong(),
                        stopwatch,
                        failureCount);
            }
        } catch (Exception failure) {
            LOGGER.warn("The warm-up failed; the first requests will be slow", failure);
        } finally {
            isStopped.set(true);
        }
    }

    private WarmUpLimits fetchLimits() throws InterruptedException, ExecutionException, TimeoutException {
        return WarmUpLimits.fromStatus(controller.getStatus().get(SETUP_TIMEOUT_MS, TimeUnit.MILLISECONDS));
    }

    private void stopOnClusterLoad(AtomicBoolean isStopped) {
        try {
            do {
                Thread.sleep(LOAD_POLL_INTERVAL);
            } while (!isStopped.get() && fetchLimits().equals(WarmUpLimits.IDLE_CLUSTER));
        } catch (InterruptedException | ExecutionException | TimeoutException failure) {
            LOGGER.info("The warm-up ends, because the cluster's load is unknown: {}", failure.toString());
        } finally {
            isStopped.set(true);
        }
    }

    /** Returns the number of failed requests. */
    private static int sendRequests(WarmUpClient client, RateLimiter searchLimiter, BooleanSupplier isDone) {
        Request search = () -> {
            int batchSize = (int) Math.pow(
                    MAX_SEARCH_BATCH_SIZE + 1, ThreadLocalRandom.current().nextDouble());
            searchLimiter.acquire(batchSize);
            if (batchSize == 1) {
                client.readTwoPages();
            } else {
                client.sendSearchBatch(batchSize);
            }
        };
        Request write = () -> {
            searchLimiter.acquire();
            client.sendWriteBatch(ThreadLocalRandom.current().nextInt(MAX_WRITE_BATCH_SIZE) + 1);
        };
        List<CompletableFuture<Integer>> failureCounts = Stream.concat(
                        Stream.of(write), Collections.nCopies(SEARCH_THREAD_COUNT, search).stream())
                .map(request ->
                        CompletableFuture.supplyAsync(() -> repeatRequest(request, isDone), Thread::startVirtualThread))
                .toList();
        return failureCounts.stream().mapToInt(CompletableFuture::join).sum();
    }

    private static int repeatRequest(Request request, BooleanSupplier isDone) {
        int failureCount = 0;
        while (!isDone.getAsBoolean()) {
            try {
                request.sendRequest();
            } catch (IOException failure) {
                failureCount++;
                LOGGER.debug("A warm-up request failed", failure);
                Uninterruptibles.sleepUninterruptibly(FAILURE_BACKOFF);
            }
        }
        return failureCount;
    }

    private List<Sample> readSamples() {
        MemoryBudget budget = new MemoryBudget(Runtime.getRuntime().maxMemory(), Duration.ZERO);
        List<Sample> samples = new ArrayList<>();
        ScanRequest request =
                new ScanRequest(SAMPLES_PER_COLLECTION, null, SnapshotRequest.createFresh(0), SETUP_TIMEOUT_MS);
        // The catalog has no sizes, but wide and old collections are likely to be large.
        Comparator<Collection> order = Comparator.comparingInt(Collection::getPartitionCount)
                .reversed()
                .thenComparingLong(Collection::getId);
        for (Collection collection : Streams.stream(controller.getView().listCollections(""))
                .collect(Comparators.least(COLLECTION_COUNT, order))) {
            try (Reservation memory = budget.openReservation()) {
                documents
                        .scanCollection(collection.getName(), request, Deadline.startNow(SETUP_TIMEOUT_MS), memory)
                        .entries()
                        .stream()
                        .filter(entry -> !entry.getIsDeleted() && entry.getSerializedSize() <= MAX_SAMPLE_BYTES)
                        .forEach(entry -> samples.add(new Sample(collection.getName(), entry)));
            } catch (TidemarkException refusal) {
                LOGGER.info("The warm-up skips collection {}: {}", collection.getName(), refusal.getCode());
            }
        }
        return samples;
    }
}
