package io.tidemark.broker.fanout;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.broker.fanout.ReplicaChooser.Target;
import io.tidemark.broker.fanout.Round.RequestFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * The reader calls of one request, all at one snapshot. The request's thread drives every round, so hedging needs no
 * timer thread. Without faults that thread is woken once, by the last response. Closing cancels what is pending.
 */
public final class FanOut implements AutoCloseable {
    private final ReaderPool pool;
    private final long collectionId;
    private final long snapshotTs;
    private final Deadline deadline;
    private final Runnable stallListener;
    private final ResponseSizeLimit sizeLimit;
    private final Thread owner = Thread.currentThread();
    private final List<Round> rounds = new ArrayList<>();
    private final BitSet readPartitions = new BitSet();
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private volatile boolean wakesOnEveryResponse;
    private long wakeupNanos;
    private boolean isQuery = true;

    /** {@code stallListener} is called, maybe repeatedly, when a partition has no working replica to wait for. */
    public FanOut(ReaderPool pool, long collectionId, long snapshotTs, Deadline deadline, Runnable stallListener) {
        this.pool = pool;
        this.collectionId = collectionId;
        this.snapshotTs = snapshotTs;
        this.deadline = deadline;
        this.stallListener = stallListener;
        this.sizeLimit = pool.createResponseSizeLimit();
    }

    public long getSnapshotTs() {
        return snapshotTs;
    }

    /** Writes are paced while queries run, so the reads of a write must not count as queries. */
    public void excludeFromQueryActivity() {
        isQuery = false;
    }

    public Round startRound(Lane lane, BitSet partitions, RequestFactory requestFactory) {
        readPartitions.or(partitions);
        return addRound(new Round(this, lane, partitions, requestFactory, false));
    }

    /** Starts a round that is abandoned instead of being split between readers, also on failover. */
    public Round startSingleReaderRound(Lane lane, BitSet partitions, RequestFactory requestFactory) {
        readPartitions.or(partitions);
        return addRound(new Round(this, lane, partitions, requestFactory, true));
    }

    /** Blocks until {@code round} is finished, while the other rounds proceed. */
    public void awaitRound(Round round) {
        if (!round.isFinished() && rounds.size() > 1) {
            wakeOnEveryResponse();
        }
        awaitRounds(List.of(round));
    }

    public void awaitAllRounds() {
        awaitRounds(List.copyOf(rounds));
    }

    /** Lets later vector rounds of the collection split their calls. */
    public void recordCollectionSize(long rowCount, int partitionCount) {
        pool.getTargetSplitter().recordSize(collectionId, rowCount, partitionCount);
    }

    List<Target> splitTargets(List<Target> targets) {
        return pool.getTargetSplitter().splitTargets(collectionId, targets);
    }

    @Override
    public void close() {
        rounds.forEach(Round::cancelCalls);
        sizeLimit.restoreLimit();
    }

    boolean allowsLargeResponses() {
        return sizeLimit.isRemoved();
    }

    /** Blocks until the calls of the current rounds may have responses of any size. */
    void allowLargeResponses() {
        reportStall();
        sizeLimit.removeLimit(deadline);
        // The wait can have consumed the wake-up of a response.
        LockSupport.unpark(owner);
    }

    void countRound() {
        if (isQuery) {
            pool.countRound();
        }
    }

    long getCollectionId() {
        return collectionId;
    }

    ReaderPool getPool() {
        return pool;
    }

    Deadline getDeadline() {
        return deadline;
    }

    /** Adds the fields that all calls share, and counts the call as pending. */
    ReaderRequest.Builder prepareCall(ReaderRequest.Builder request, BitSet partitions) {
        pendingCallCount.incrementAndGet();
        return addSharedFields(request, partitions);
    }

    ReaderRequest.Builder addSharedFields(ReaderRequest.Builder request, BitSet partitions) {
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            request.addPartitions(partition);
        }
        sizeLimit.applyLimit(request);
        return request.setSnapshotTs(snapshotTs).setCollectionId(collectionId).setTimeoutMs((int)
                Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadline.getRemainingNanos()) + 1));
    }

    /** Runs on a gRPC thread. */
    void reportResponse(boolean isFailure) {
        if (pendingCallCount.decrementAndGet() == 0 || isFailure || wakesOnEveryResponse) {
            LockSupport.unpark(owner);
        }
    }

    /** Required once a round can finish while calls are pending. */
    void wakeOnEveryResponse() {
        wakesOnEveryResponse = true;
    }

    void requestWakeup(long timeNanos) {
        if (timeNanos - wakeupNanos < 0) {
            wakeupNanos = timeNanos;
        }
    }

    void reportStall() {
        stallListener.run();
    }

    private Round addRound(Round round) {
        if (rounds.isEmpty()) {
            sizeLimit.restoreLimit();
        }
        rounds.add(round);
        round.advanceCalls(System.nanoTime());
        rounds.removeIf(Round::isFinished);
        return round;
    }

    private void awaitRounds(List<Round> awaited) {
        try {
            advanceUntilFinished(awaited);
        } catch (TidemarkException e) {
            throw pool.addOutages(e, readPartitions, deadline);
        }
    }

    private void advanceUntilFinished(List<Round> awaited) {
        while (true) {
            long nowNanos = System.nanoTime();
            long remainingNanos = deadline.getRemainingNanos();
            wakeupNanos = nowNanos + remainingNanos;
            for (Round round : rounds) {
                round.advanceCalls(nowNanos);
            }
            rounds.removeIf(Round::isFinished);
            Round unfinished = null;
            for (Round round : awaited) {
                if (!round.isFinished()) {
                    unfinished = round;
                }
            }
            if (unfinished == null) {
                return;
            }
            if (remainingNanos <= 0) {
                throw unfinished.createTimeoutFailure(deadline.timeoutMs());
            }
            if (owner.isInterrupted()) {
                throw new TidemarkException(ErrorCode.UNAVAILABLE, "The broker is stopping; retry on another broker");
            }
            CoarseTimer.parkNanos(wakeupNanos - nowNanos);
        }
    }
}
