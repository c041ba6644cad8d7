package io.tidemark.broker.write;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * The flow control of writes: a request waits until it has {@linkplain PartitionCredits credits} in all of its partitions. See
 * {@code journal/write-credits.md}. Thread-safe.
 */
final class WriteCredits {
    /** A sixteenth of a broker's connections, so that one collection's waiting writes leave them to the others. */
    static final int MAX_WAITING_COUNT_PER_FLOW = 1024;

    /** Readers report their progress no more often than this under load. */
    private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Applies while credits suffice, because an update visits every collection with a write in flight. */
    private static final long MAX_UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Several batch intervals, and less than a change of leader. */
    private static final long LOG_STALL_NANOS = PartitionCredits.TARGET_DELAY_NANOS / 2;

    private final IntFunction<ApplyProgress> progressFactory;
    private final Ticker ticker;
    private final Executor pollExecutor;

    // Guarded by this.
    private final Map<Integer, PartitionCredits> partitions = new HashMap<>();
    private final Set<Request> waitingRequests = new LinkedHashSet<>();
    private final Multiset<WriteFlow> waitingFlows = HashMultiset.create();
    private boolean isPolling;
    private int uncommittedCount;
    private long logProgressNanos;

    /** Since the queue was last empty: the requests that it took while the log committed nothing. */
    private int stalledRequestCount;

    /** @param pollExecutor runs a task that calls {@link #admitWaitingRequests} until none waits */
    WriteCredits(IntFunction<ApplyProgress> progressFactory, Ticker ticker, Executor pollExecutor) {
        this.progressFactory = progressFactory;
        this.ticker = ticker;
        this.pollExecutor = pollExecutor;
    }

    /** Admits or queues a write, or throws {@code overloaded}. Once it is admitted, the caller must record its outcome. */
    synchronized Request requestCredits(WriteCost cost) {
        Request request = new Request(cost);
        long nowNanos = ticker.read();
        if (!request.tryAdmit(nowNanos)) {
            if (uncommittedCount > 0 && nowNanos - logProgressNanos >= LOG_STALL_NANOS) {
                stalledRequestCount++;
            }
            // A failover is no flood. Its backlog may wait, and so may as many requests again while that drains.
            if (waitingFlows.count(cost.flow()) >= MAX_WAITING_COUNT_PER_FLOW + 2L * stalledRequestCount) {
                throw request.createRefusal();
            }
            waitingRequests.add(request);
            waitingFlows.add(cost.flow());
            if (!isPolling) {
                pollExecutor.execute(this::pollProgress);
                isPolling = true;
            }
        }
        return request;
    }

    private void pollProgress() {
        do {
            LockSupport.parkNanos(UPDATE_INTERVAL_NANOS);
        } while (admitWaitingRequests());
    }

    /** Tries the waiting requests, oldest first, and returns true if some still wait. */
    synchronized boolean admitWaitingRequests() {
        long nowNanos = ticker.read();
        partitions.values().forEach(credits -> credits.updateCredits(nowNanos));
        waitingRequests.removeIf(request -> request.tryAdmit(nowNanos) && waitingFlows.remove(request.cost.flow()));
        isPolling = !waitingRequests.isEmpty();
        if (!isPolling) {
            stalledRequestCount = 0;
        }
        return isPolling;
    }

    private PartitionCredits getCredits(int partition, long nowNanos) {
        return partitions.computeIfAbsent(
                partition, _ -> new PartitionCredits(progressFactory.apply(partition), nowNanos));
    }

    /** The credits of one write. */
    final class Request {
        private final WriteCost cost;
        private final CountDownLatch admission = new CountDownLatch(1);

        // Guarded by the enclosing instance.
        private long admissionNanos;
        private int blockingPartition;

        private Request(WriteCost cost) {
            this.cost = cost;
        }

        boolean isAdmitted() {
            return admission.getCount() == 0;
        }

        /** Throws {@code overloaded} after {@code timeoutNanos}. The request then holds no credits. */
        void awaitAdmission(long timeoutNanos) {
            if (Uninterruptibles.awaitUninterruptibly(admission, timeoutNanos, TimeUnit.NANOSECONDS)) {
                return;
            }
            synchronized (WriteCredits.this) {
                if (waitingRequests.remove(this)) {
                    waitingFlows.remove(cost.flow());
                    throw createRefusal();
                }
            }
        }

        void recordCommit(long commitTs) {
            synchronized (WriteCredits.this) {
                logProgressNanos = ticker.read();
                holdCreditsUntil(commitTs);
            }
        }

        /** The write may commit at any timestamp up to {@code settledTs}, so the readers must apply that one. */
        void recordUnknownOutcome(long settledTs) {
            synchronized (WriteCredits.this) {
                holdCreditsUntil(settledTs);
            }
        }

        private void holdCreditsUntil(long appliedTs) {
            long nowNanos = ticker.read();
            uncommittedCount--;
            cost.bytesByPartition()
                    .forEach((partition, bytes) -> getCredits(partition, nowNanos)
                            .recordCommit(cost.flow(), bytes, appliedTs, admissionNanos));
        }

        /** Only for a write that never commits. */
        void recordFailure() {
            synchronized (WriteCredits.this) {
                long nowNanos = ticker.read();
                uncommittedCount--;
                cost.bytesByPartition()
                        .forEach((partition, bytes) ->
                                getCredits(partition, nowNanos).recordFailure(cost.flow(), bytes));
            }
        }

        private boolean tryAdmit(long nowNanos) {
            for (Map.Entry<Integer, Long> entry : cost.bytesByPartition().entrySet()) {
                PartitionCredits credits = getCredits(entry.getKey(), nowNanos);
                boolean hasCredits = credits.canAdmit(cost.flow(), entry.getValue());
                // While requests wait, only the poll returns credits, so that a new request cannot take them first.
                if (!isPolling
                        && nowNanos - credits.getUpdateNanos()
                                >= (hasCredits ? MAX_UPDATE_INTERVAL_NANOS : UPDATE_INTERVAL_NANOS)) {
                    credits.updateCredits(nowNanos);
                    hasCredits = credits.canAdmit(cost.flow(), entry.getValue());
                }
                if (!hasCredits) {
                    blockingPartition = entry.getKey();
                    return false;
                }
            }
            cost.bytesByPartition()
                    .forEach((partition, bytes) ->
                            getCredits(partition, nowNanos).takeCredits(cost.flow(), bytes));
            admissionNanos = nowNanos;
            if (uncommittedCount++ == 0) {
                logProgressNanos = nowNanos;
            }
            admission.countDown();
            return true;
        }

        private TidemarkException createRefusal() {
            return new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "This collection's writes arrive faster than partition " + blockingPartition
                            + " commits and indexes them; retry with fewer concurrent requests, or raise timeout_ms");
        }
    }
}
