package io.tidemark.query.tree;

import static io.tidemark.query.tree.SimulatedClock.toNanos;
import static io.tidemark.query.tree.SimulatedCluster.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.route.PartitionReplicas;
import io.tidemark.query.stream.InboundStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A real {@link QueryTree}, and reads that check each of its results. A read's rounds share one deadline. */
final class SimulatedBroker extends SimulatedProcess implements Scheduler, ResultQuota {
    private static final int TIMEOUT_MS = 1_000;
    private static final int READERS_PER_MERGER = 40;
    private static final long COLLECTION_ID = 1;
    /** A scatter's review interval plus one tick of its timer. */
    private static final long MAX_LATENESS_NANOS = toNanos(20);

    final QueryTree tree;
    final List<String> failures = new ArrayList<>();
    final List<String> failureCodes = new ArrayList<>();
    final List<Double> latenciesMs = new ArrayList<>();
    /** A read that was open while its own root was paused cannot meet its deadline. */
    long lastResumeNanos;

    long resultBytes;
    boolean isMergePermitAcquired;
    long maxResultBytes = Long.MAX_VALUE;

    private int openReadCount;
    private int pendingTimerCount;
    private long sharedSnapshotTs;
    private long sharedUntilNanos;

    SimulatedBroker(String name, SimulatedCluster cluster) {
        super(name, cluster.clock);
        tree = new QueryTree(
                name, PARTITION_COUNT, READERS_PER_MERGER, cluster.network.createLinkFactory(this), this, this);
        repeatTask(
                () -> {
                    tree.refreshConnections(List.copyOf(cluster.assignments));
                    if (selectSnapshot() > 0) {
                        tree.setAcceptingBatches(true);
                    }
                },
                toNanos(200));
    }

    @Override
    public long readNanos() {
        return clock.readNanos();
    }

    @Override
    public RandomGenerator getRandom() {
        return clock.random;
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
        pendingTimerCount++;
        runTaskLater(
                () -> {
                    pendingTimerCount--;
                    task.run();
                },
                delayNanos);
    }

    @Override
    public void startTask(Runnable task) {
        scheduleTask(task, 0);
    }

    @Override
    public boolean tryAcquireBytes(long collectionId, long sizeBytes) {
        boolean isAcquired = sizeBytes <= maxResultBytes - resultBytes;
        resultBytes += isAcquired ? sizeBytes : 0;
        return isAcquired;
    }

    @Override
    public void releaseBytes(long collectionId, long sizeBytes) {
        resultBytes -= sizeBytes;
    }

    @Override
    public boolean tryAcquireMergePermit(long collectionId) {
        boolean wasAvailable = !isMergePermitAcquired;
        isMergePermitAcquired = true;
        return wasAvailable;
    }

    @Override
    public void releaseMergePermit(long collectionId) {
        isMergePermitAcquired = false;
    }

    @Override
    InboundStream acceptStream(String callerName, InboundStream.Output output) {
        return tree.openRootStream(output);
    }

    /** Returns 0 if a partition has no responsive replica. Like a real broker, it prefers what two replicas have. */
    long selectSnapshot() {
        if (readNanos() >= sharedUntilNanos) {
            sharedUntilNanos = readNanos() + toNanos(10);
            sharedSnapshotTs = Long.MAX_VALUE;
            for (PartitionReplicas replicas : tree.getReaders().getAllReplicas()) {
                long servableTs = replicas.getServableTs(COLLECTION_ID, readNanos());
                long redundantTs = replicas.getRedundantTs(COLLECTION_ID, readNanos());
                sharedSnapshotTs =
                        Math.min(sharedSnapshotTs, servableTs - redundantTs < 100_000 ? redundantTs : servableTs);
            }
        }
        return sharedSnapshotTs;
    }

    /** Runs a probe in the keyword lane, then a wide round, then a fetch. */
    void startRead(Lane lane) {
        openReadCount++;
        runRounds(
                lane,
                lane == Lane.KEYWORD ? List.of(Round.values()) : List.of(Round.WIDE, Round.FETCH),
                new Deadline(readNanos(), TIMEOUT_MS),
                selectSnapshot());
    }

    void checkIdle() {
        assertThat(resultBytes).as("result bytes of " + name).isZero();
        assertThat(openReadCount).as("open reads of " + name).isZero();
        assertThat(pendingTimerCount)
                .as("timers of " + name + ", of which one relays progress")
                .isLessThanOrEqualTo(1);
    }

    private enum Round {
        PROBE,
        WIDE,
        FETCH
    }

    private void runRounds(Lane lane, List<Round> rounds, Deadline deadline, long snapshotTs) {
        if (rounds.isEmpty()) {
            openReadCount--;
            latenciesMs.add((double) (readNanos() - deadline.arrivalNanos()) / 1e6);
        } else if (snapshotTs > 0) {
            submitQuery(
                    lane,
                    rounds.getFirst(),
                    deadline,
                    snapshotTs,
                    () -> runRounds(lane, rounds.subList(1, rounds.size()), deadline, snapshotTs));
        } else if (readNanos() < deadline.getExpiryNanos()) {
            runTaskLater(() -> runRounds(lane, rounds, deadline, selectSnapshot()), toNanos(10));
        } else {
            failRead("No snapshot was servable");
        }
    }

    private void submitQuery(Lane lane, Round round, Deadline deadline, long snapshotTs, Runnable continuation) {
        // The tree ignores max_response_bytes for small results, so it identifies the query.
        ReaderRequest.Builder builder = ReaderRequest.newBuilder().setMaxResponseBytes(clock.random.nextInt());
        BitSet partitions = new BitSet();
        switch (round) {
            case PROBE -> {
                builder.setIsProbe(true);
                partitions.set(clock.random.nextInt(PARTITION_COUNT));
            }
            case WIDE -> partitions.set(0, PARTITION_COUNT);
            case FETCH -> {
                builder.setFetch(FetchRequest.getDefaultInstance());
                clock.random.ints(10, 0, PARTITION_COUNT).forEach(partitions::set);
            }
        }
        ReaderRequest request = builder.build();
        BatchScope scope =
                new BatchScope(round == Round.WIDE ? lane : Lane.KEYWORD, COLLECTION_ID, snapshotTs, partitions);
        long latestNanos = Math.max(readNanos(), deadline.getExpiryNanos()) + MAX_LATENESS_NANOS;
        AtomicBoolean isComplete = new AtomicBoolean();
        ResultReservation reservation = tree.createReservation(COLLECTION_ID);
        // The checks run in an event of their own, because a scatter would catch a listener's exception.
        Consumer<List<ReaderResponse>> listener = parts -> runTaskLater(
                () -> {
                    assertThat(isComplete.getAndSet(true))
                            .as("the query was already complete")
                            .isFalse();
                    if (deadline.arrivalNanos() >= lastResumeNanos) {
                        assertThat(readNanos()).as("the query's completion").isLessThanOrEqualTo(latestNanos);
                    }
                    reservation.releaseBytes();
                    ReaderResponse result = ResultMerger.mergeResults(parts);
                    if (result.hasFailure()) {
                        failureCodes.add(result.getFailure().getCode());
                        failRead(round + ": " + result.getFailure().getMessage());
                    } else {
                        assertThat(result.getStatistics()).isEqualTo(SimulatedReader.computeChecksum(scope, request));
                        continuation.run();
                    }
                },
                0);
        tree.submitQuery(new RootQuery(scope, request, deadline, reservation, listener));
    }

    private void failRead(String message) {
        openReadCount--;
        failures.add(message);
    }
}
