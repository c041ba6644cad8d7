package io.tidemark.reader.schedule;

import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The admission and batching policy. It is not thread-safe.
 *
 * <p>Lookups (statistics, probes and small fetches) go before searches. Search batches are paced: one starts when it is full, or
 * when a multiple of the mean batch duration has passed since the previous start. A query at light load therefore starts
 * at once, and batches grow with load long before the CPU is saturated.
 *
 * <p>While slow or many searches of some collections have all search threads, one more batch bypasses the queue. It serves the
 * collections that have no search thread and are within their {@link QueueShares share} of the queue.
 */
final class CallQueue {
    static final long NO_WORK = Long.MAX_VALUE;
    static final int MAX_CALL_COUNT = 8192;
    static final long MAX_BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    static final long MAX_UNSHARED_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
    /** A larger vector batch costs no less for each search, so it is not waited for. */
    private static final int EFFICIENT_BATCH_SIZE = 32;

    /** Bounds the calls that one batch examines. */
    private static final int MAX_DUE_CALL_COUNT = 256;

    private static final int BATCH_INTERVAL_FACTOR = 4;
    private static final int MAX_LOOKUP_ID_COUNT = 128;
    private static final int MAX_LOOKUP_BATCH_SIZE = 32;
    private static final int MAX_BYPASS_CALL_COUNT = 4 * QueueShares.SHARE_CALL_COUNT;
    /** A queue that has not been empty for this long is overloaded; a shorter one is absorbing a burst. */
    private static final long STANDING_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** Under overload a search may spend this fraction of its timeout in the queue: 62 ms by default. */
    private static final int OVERLOAD_TIMEOUT_DIVISOR = 16;

    private static final int SMOOTHING_DIVISOR = 16;

    private final int maxBatchSize;
    private final IntSupplier searchConcurrency;
    private final Deque<Call> lookups = new ArrayDeque<>();
    private final Deque<Call> searches = new ArrayDeque<>();
    private final QueueShares shares = new QueueShares();

    /** Those that have calls, oldest first, without {@link #bypassBatch}. */
    private final List<Batch> runningSearchBatches = new ArrayList<>();

    private @Nullable Batch bypassBatch;
    /** The searches at the head that an earlier batch left for other threads. They do not wait for the interval. */
    private int dueCallCount;

    private long lastEmptyNanos;
    private long nextBatchNanos;
    private double meanBatchNanos;
    private double meanBatchSize = 1;

    record Batch(List<Call> calls, boolean isSearch, long startNanos) {}

    CallQueue(int maxBatchSize, IntSupplier searchConcurrency, long nowNanos) {
        this.maxBatchSize = maxBatchSize;
        this.searchConcurrency = searchConcurrency;
        this.nextBatchNanos = nowNanos;
    }

    /** Returns false if the call must be refused as overloaded. */
    boolean offerCall(Call call, long nowNanos) {
        if (isLookup(call.getRequest())) {
            return lookups.size() < MAX_CALL_COUNT && lookups.add(call);
        }
        if (searches.isEmpty()) {
            lastEmptyNanos = nowNanos;
        }
        double expectedWaitNanos = estimateWaitNanos(searches.size());
        boolean isStanding = nowNanos - lastEmptyNanos > STANDING_QUEUE_NANOS;
        long maxWaitNanos = call.getDeadline().getTimeoutNanos() / (isStanding ? OVERLOAD_TIMEOUT_DIVISOR : 1);
        if (searches.size() >= MAX_CALL_COUNT || (expectedWaitNanos > maxWaitNanos && !canBypassQueue(call))) {
            return false;
        }
        shares.addCall(call.getScope().collectionId());
        return searches.add(call);
    }

    private double estimateWaitNanos(int callCount) {
        return callCount * meanBatchNanos / meanBatchSize / searchConcurrency.getAsInt();
    }

    /** Returns true if the call is within its share, and the expected wait comes from other collections too. */
    private boolean canBypassQueue(Call call) {
        long collectionId = call.getScope().collectionId();
        int queuedCount = shares.countCalls(collectionId);
        return queuedCount < QueueShares.SHARE_CALL_COUNT
                && searches.size() - shares.countOverShareCalls() < MAX_BYPASS_CALL_COUNT
                && (queuedCount < searches.size()
                        || listRunningCollectionIds().stream().anyMatch(id -> id != collectionId));
    }

    private Set<Long> listRunningCollectionIds() {
        Set<Long> collectionIds = new HashSet<>();
        for (Batch batch : runningSearchBatches) {
            collectionIds.add(batch.calls().getLast().getScope().collectionId());
        }
        return collectionIds;
    }

    /** Requires that every search thread has a batch. */
    private long getBypassDelayNanos(long nowNanos) {
        int callCount = searches.size() - shares.countOverShareCalls();
        if (callCount == 0 || bypassBatch != null) {
            return NO_WORK;
        }
        for (long collectionId : listRunningCollectionIds()) {
            callCount -= shares.isOverShare(collectionId) ? 0 : shares.countCalls(collectionId);
        }
        if (callCount == 0) {
            return NO_WORK;
        }
        return estimateWaitNanos(shares.countOverShareCalls()) > MAX_BATCH_INTERVAL_NANOS
                ? 0
                : Math.max(0, runningSearchBatches.getFirst().startNanos() + MAX_BATCH_INTERVAL_NANOS - nowNanos);
    }

    /** Takes searches of the collections that have the fewest queued. */
    private List<Call> removeBypassingSearches() {
        Set<Long> runningIds = listRunningCollectionIds();
        List<Call> calls = new ArrayList<>();
        int maxCount = Math.min(getUnsharedBatchSize(), QueueShares.SHARE_CALL_COUNT);
        int fewestCount = shares.countFewestCalls(runningIds);
        for (Iterator<Call> queued = searches.iterator(); queued.hasNext() && calls.size() < maxCount; ) {
            Call call = queued.next();
            long collectionId = call.getScope().collectionId();
            if (!runningIds.contains(collectionId) && shares.countCalls(collectionId) == fewestCount) {
                queued.remove();
                calls.add(call);
            }
        }
        dueCallCount = 0;
        return calls;
    }

    private static boolean isLookup(ReaderRequest request) {
        return request.getIsProbe()
                || request.hasStatistics()
                || (request.hasFetch() && request.getFetch().getIdsCount() <= MAX_LOOKUP_ID_COUNT);
    }

    /** Returns the time until a batch can start, or {@link #NO_WORK} if that needs a new call or a finished batch. */
    long getDelayNanos(long nowNanos) {
        if (!lookups.isEmpty()) {
            return 0;
        }
        if (searches.isEmpty()) {
            return NO_WORK;
        }
        if (runningSearchBatches.size() >= searchConcurrency.getAsInt()) {
            return getBypassDelayNanos(nowNanos);
        }
        return dueCallCount > 0 || isBatchFull() ? 0 : Math.max(0, nextBatchNanos - nowNanos);
    }

    private boolean isBatchFull() {
        Call first = searches.element();
        if (!first.getRequest().hasVector()) {
            return searches.size() >= getUnsharedBatchSize();
        }
        int fullSize = Math.min(EFFICIENT_BATCH_SIZE, maxBatchSize);
        return searches.size() >= MAX_DUE_CALL_COUNT
                || (searches.size() >= fullSize
                        && searches.stream()
                                        .filter(call -> isSameScan(call, first))
                                        .count()
                                >= fullSize);
    }

    private static boolean isSameCollection(Call left, Call right) {
        return left.getScope().collectionId() == right.getScope().collectionId();
    }

    /** Brokers split a search of many partitions into several calls, so that several threads scan them. */
    private static boolean isSameScan(Call left, Call right) {
        return isSameCollection(left, right)
                && left.getScope().partitions().intersects(right.getScope().partitions());
    }

    /** Searches that share no scan share only a wake-up, so slow ones are spread over the threads. */
    private int getUnsharedBatchSize() {
        double callNanos = Math.max(1, meanBatchNanos) / meanBatchSize;
        return (int) Math.clamp(MAX_UNSHARED_BATCH_NANOS / callNanos, 1, maxBatchSize);
    }

    /** Takes the oldest searches, and the vector searches that can share a scan with the first. */
    private List<Call> removeSearches() {
        Call first = searches.element();
        int unsharedCount = getUnsharedBatchSize();
        if (!first.getRequest().hasVector()) {
            dueCallCount = 0;
            return removeCalls(searches, unsharedCount);
        }
        int candidateCount = dueCallCount > 0 ? dueCallCount : Math.min(searches.size(), MAX_DUE_CALL_COUNT);
        List<Call> calls = new ArrayList<>();
        List<Call> skippedCalls = new ArrayList<>();
        for (int i = 0; i < candidateCount && calls.size() < maxBatchSize; i++) {
            Call call = searches.remove();
            if (call.isCancelled()) {
                recordRemoval(call);
            } else {
                boolean isTaken = isSameCollection(call, first) ? isSameScan(call, first) : i < unsharedCount;
                (i == 0 || isTaken ? calls : skippedCalls).add(call);
            }
        }
        skippedCalls.reversed().forEach(searches::addFirst);
        dueCallCount = skippedCalls.size();
        return calls;
    }

    /** The caller passes the result to {@link #finishBatch}. */
    @Nullable
    Batch startBatch(long nowNanos) {
        if (getDelayNanos(nowNanos) > 0) {
            return null;
        }
        if (!lookups.isEmpty()) {
            return new Batch(removeCalls(lookups, MAX_LOOKUP_BATCH_SIZE), false, nowNanos);
        }
        if (runningSearchBatches.size() >= searchConcurrency.getAsInt()) {
            bypassBatch = new Batch(removeBypassingSearches(), true, nowNanos);
            bypassBatch.calls().forEach(this::recordRemoval);
            return bypassBatch;
        }
        nextBatchNanos = nowNanos + Math.min(MAX_BATCH_INTERVAL_NANOS, (long) (BATCH_INTERVAL_FACTOR * meanBatchNanos));
        Batch batch = new Batch(removeSearches(), true, nowNanos);
        batch.calls().forEach(this::recordRemoval);
        if (!batch.calls().isEmpty()) {
            runningSearchBatches.add(batch);
        }
        return batch;
    }

    private void recordRemoval(Call call) {
        if (!isLookup(call.getRequest())) {
            shares.removeCall(call.getScope().collectionId());
        }
    }

    void finishBatch(Batch batch, long nowNanos) {
        if (!batch.isSearch()) {
            return;
        }
        if (batch.equals(bypassBatch)) {
            bypassBatch = null;
        } else if (runningSearchBatches.remove(batch)) {
            // One pause of the process must not distort the estimate for many later batches.
            double durationNanos =
                    Math.min((double) (nowNanos - batch.startNanos()), 4 * meanBatchNanos + MAX_BATCH_INTERVAL_NANOS);
            meanBatchNanos += (durationNanos - meanBatchNanos) / SMOOTHING_DIVISOR;
            meanBatchSize += (batch.calls().size() - meanBatchSize) / SMOOTHING_DIVISOR;
        }
    }

    private List<Call> removeCalls(Deque<Call> queue, int maxCount) {
        List<Call> calls = new ArrayList<>(Math.min(maxCount, queue.size()));
        while (calls.size() < maxCount && !queue.isEmpty()) {
            Call call = queue.remove();
            if (call.isCancelled()) {
                recordRemoval(call);
            } else {
                calls.add(call);
            }
        }
        return calls;
    }
}
