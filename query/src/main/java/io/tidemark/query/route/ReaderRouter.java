package io.tidemark.query.route;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.Lane;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.BatchTarget;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Routes a merger's batches to readers. See journal/fan-out.md. */
public record ReaderRouter(ReaderPool pool, Scheduler scheduler) implements Router {
    /** A batch is hedged after this fraction of the timeout at the latest, which leaves time for later rounds. */
    private static final int HEDGE_TIMEOUT_DIVISOR = 8;

    private static final int COLD_FAILOVER_TIMEOUT_DIVISOR = 2;

    /** With fewer readers, the median says little and a straggler is rare. */
    private static final int MIN_STRAGGLER_ROUTE_COUNT = 6;

    private static final double STRAGGLER_DELAY_PER_MEDIAN = 2.5;
    private static final long MIN_STRAGGLER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    @Override
    public List<Route> chooseRoutes(BatchScope scope, Predicate<BatchTarget> isAllowed) {
        return new ReplicaChooser(pool, scope, scheduler.readNanos()).chooseRoutes(isAllowed::test);
    }

    /** Returns true if one reader would get the whole scope now. */
    public boolean hasSingleRoute(BatchScope scope) {
        return new ReplicaChooser(pool, scope, scheduler.readNanos()).findSoleReader(_ -> true) != null;
    }

    @Override
    public long getHedgeDelayNanos(Lane lane, long timeoutNanos) {
        return Math.min(pool.getHedgePolicy(lane).getDelayNanos(), timeoutNanos / HEDGE_TIMEOUT_DIVISOR);
    }

    /** Among hundreds of readers one is usually paused, and the other readers' times show that the batch itself is not slow. */
    @Override
    public long computeStragglerDelayNanos(int routeCount, long medianNanos) {
        return routeCount < MIN_STRAGGLER_ROUTE_COUNT
                ? Long.MAX_VALUE
                : Math.max(MIN_STRAGGLER_DELAY_NANOS, (long) (STRAGGLER_DELAY_PER_MEDIAN * medianNanos));
    }

    @Override
    public List<Route> chooseHedgeRoutes(
            BatchScope scope,
            int queryCount,
            BatchTarget slow,
            long waitNanos,
            long timeoutNanos,
            Predicate<BatchTarget> isAllowed) {
        long nowNanos = scheduler.readNanos();
        ReaderPeer reader = (ReaderPeer) slow;
        if (reader.getSilenceNanos(nowNanos) >= getHedgeDelayNanos(scope.lane(), timeoutNanos)) {
            reader.markSuspected();
        }
        HedgePolicy policy = pool.getHedgePolicy(scope.lane());
        boolean isEarly = waitNanos < getHedgeDelayNanos(scope.lane(), timeoutNanos);
        if (!reader.hasFailed(nowNanos) && !(isEarly ? policy.hasSpareBudget() : policy.hasBudget())) {
            return List.of();
        }
        // A cold reader loses to a slow one, and each query costs it many times the CPU.
        boolean allowsColdReader = !reader.isResponsive(nowNanos)
                || reader.getSlowStart().isCold(nowNanos)
                || waitNanos >= timeoutNanos / COLD_FAILOVER_TIMEOUT_DIVISOR;
        List<Route> routes = new ReplicaChooser(pool, scope, nowNanos)
                .chooseRoutes(candidate -> candidate.isResponsive(nowNanos)
                        && isAllowed.test(candidate)
                        && (allowsColdReader || !candidate.getSlowStart().isCold(nowNanos)));
        if (routes.isEmpty()) {
            return routes;
        }
        return policy.tryRepeatQueries(queryCount, reader.hasFailed(nowNanos)) ? routes : List.of();
    }

    @Override
    public void recordResults(Lane lane, int resultCount) {
        pool.getHedgePolicy(lane).recordResults(resultCount);
    }

    @Override
    public boolean isRetriable(ErrorCode code) {
        return code.isRetryable() || code == ErrorCode.INTERNAL;
    }

    /** Copies the batch to the cold replicas of its first partition, and discards their results. */
    @Override
    public void recordDispatch(QueryBatch batch, BatchTarget target, int timeoutMs) {
        long nowNanos = scheduler.readNanos();
        ReaderPeer original = (ReaderPeer) target;
        BatchScope scope = batch.scope();
        for (ReaderPeer reader :
                pool.getReplicas(scope.lane(), scope.partitions().nextSetBit(0)).getReaders()) {
            if (reader.getSlowStart().isCold(nowNanos)
                    && !original.getSlowStart().isCold(nowNanos)) {
                BitSet served = reader.getServedPartitions()
                        .selectPartitions(scope.partitions(), scope.collectionId(), scope.snapshotTs());
                if (!served.isEmpty() && reader.getSlowStart().tryBeginShadowCall(nowNanos)) {
                    sendShadowBatch(batch.withPartitions(served), reader, original, timeoutMs);
                }
            }
        }
    }

    private void sendShadowBatch(QueryBatch batch, ReaderPeer reader, ReaderPeer original, int timeoutMs) {
        long startNanos = scheduler.readNanos();
        AtomicInteger pendingCount = new AtomicInteger(batch.queryCount());
        Runnable canceller = reader.queueBatch(batch, timeoutMs, response -> {
            if (pendingCount.addAndGet(-response.getResultsCount()) == 0) {
                long endNanos = scheduler.readNanos();
                reader.getSlowStart()
                        .endShadowCall(
                                !response.getResults(0).hasFailure(),
                                startNanos,
                                endNanos,
                                original.getLatency().getLatencyMs(endNanos));
            }
        });
        reader.flushBatches();
        scheduler.scheduleTask(
                () -> {
                    if (pendingCount.getAndSet(-1) > 0) {
                        canceller.run();
                        reader.getSlowStart()
                                .endShadowCall(/* hasSucceeded= */ false, startNanos, scheduler.readNanos(), 0);
                    }
                },
                TimeUnit.MILLISECONDS.toNanos(timeoutMs));
    }

    @Override
    public void recordFailover(Lane lane) {
        pool.getHedgePolicy(lane).recordFailover();
    }

    @Override
    public void recordLatency(BatchTarget target, Lane lane, long latencyNanos, boolean isSearch) {
        ((ReaderPeer) target).getLatency().recordLatency(latencyNanos, scheduler.readNanos());
        if (isSearch) {
            pool.getHedgePolicy(lane).recordResponse(latencyNanos);
        }
    }
}
