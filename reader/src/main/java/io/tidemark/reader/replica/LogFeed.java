package io.tidemark.reader.replica;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log subscription and the replicas that it updates. It starts at the lowest applied timestamp, and each index skips
 * what it already has. A replica that fails leaves the feed, and the others continue.
 */
final class LogFeed implements LogClient.LogConsumer {
    static final int NO_PARTITION = -1;

    private static final Logger LOG = LoggerFactory.getLogger(LogFeed.class);
    static final long MAX_LAG_MICROS = 250_000;
    /** Lower, because every query of a collection that includes the partition is this stale. */
    private static final long MAX_ISOLATED_LAG_MICROS = 100_000;
    /** Smaller batches take less time to apply than to hand to other threads, and are not the cause of lag. */
    private static final int MIN_LARGE_BATCH_SIZE = 512;
    /** A partition is dominant if it has this share of several consecutive large batches. */
    private static final double MIN_DOMINANT_SHARE = 0.8;

    private static final int MIN_DOMINATED_BATCH_COUNT = 3;
    /** An isolated feed can be joined again once it has had no large batch for this long. */
    private static final long ISOLATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ClusterView view;
    private final ForkJoinPool bulkPool;
    private final RestartPacer pacer;
    private final boolean startedIsolated;
    private final Runnable progressListener;
    private final List<Replica> replicas;
    private final int subscribedPartitionCount;
    private LogClient.@Nullable Subscription subscription;
    private volatile boolean isLagging;
    private volatile boolean wasCurrent;
    private volatile long appliedTs;
    /** The partitions with at least half the mean share of the latest batch, if that was large. */
    private volatile List<Integer> heavyPartitions = List.of();

    private volatile long lastLargeBatchNanos = System.nanoTime();
    private volatile int dominantPartition = NO_PARTITION;
    private volatile int dominatedBatchCount;

    /** @param bulkPool has a low priority, and applies the large batches of a flood or of replicas that do not serve yet */
    LogFeed(
            List<Replica> replicas,
            boolean isIsolated,
            ClusterView view,
            ForkJoinPool bulkPool,
            RestartPacer pacer,
            Runnable progressListener) {
        this.startedIsolated = isIsolated;
        this.bulkPool = bulkPool;
        this.pacer = pacer;
        this.replicas = new CopyOnWriteArrayList<>(replicas);
        this.subscribedPartitionCount = replicas.size();
        this.view = view;
        this.progressListener = progressListener;
    }

    void start(LogClient log) {
        BitSet partitions = new BitSet();
        long afterTs = Long.MAX_VALUE;
        for (Replica replica : replicas) {
            partitions.set(replica.getPartition());
            afterTs = Math.min(afterTs, replica.getIndex().getAppliedTs());
        }
        appliedTs = afterTs;
        subscription = log.subscribe(partitions, afterTs, this);
    }

    @Override
    public void applyMutations(List<Mutation> mutations, long throughTs) {
        boolean isCurrent = isRecent(throughTs);
        isLagging = wasCurrent && !isCurrent;
        if (isCurrent) {
            wasCurrent = true;
        }
        Map<Integer, List<Mutation>> mutationsByPartition = new HashMap<>();
        for (Mutation mutation : mutations) {
            mutationsByPartition
                    .computeIfAbsent(mutation.operation().getPartition(), _ -> new ArrayList<>())
                    .add(mutation);
        }
        Set<Long> deferredIds = findExpensiveCollections(mutationsByPartition, throughTs);
        Consumer<Replica> applyToReplica = replica -> {
            List<Mutation> slice = mutationsByPartition.getOrDefault(replica.getPartition(), List.of());
            if (slice.isEmpty()) {
                applySlice(replica, slice, throughTs, deferredIds);
            } else {
                pacer.runStep(() -> applySlice(replica, slice, throughTs, deferredIds));
            }
        };
        if (mutations.size() >= MIN_LARGE_BATCH_SIZE) {
            heavyPartitions = mutationsByPartition.entrySet().stream()
                    .filter(entry -> 2L * entry.getValue().size() * mutationsByPartition.size() >= mutations.size())
                    .map(Map.Entry::getKey)
                    .toList();
            recordLargeBatch(mutationsByPartition, mutations.size());
            Runnable applyInParallel = () -> replicas.parallelStream().forEach(applyToReplica);
            if (startedIsolated || replicas.stream().noneMatch(Replica::isServing)) {
                // Unlike ForkJoinTask.join, this wait never runs the task on the calling thread.
                CompletableFuture.runAsync(applyInParallel, bulkPool).join();
            } else {
                applyInParallel.run();
            }
        } else {
            heavyPartitions = List.of();
            replicas.forEach(applyToReplica);
        }
        appliedTs = throughTs;
        progressListener.run();
    }

    /** Returns the collections whose work in one batch, over all requests and partitions, belongs in a backlog. */
    private Set<Long> findExpensiveCollections(Map<Integer, List<Mutation>> mutationsByPartition, long throughTs) {
        Map<Long, Long> workBytes = new HashMap<>();
        for (Replica replica : replicas) {
            List<Mutation> slice = mutationsByPartition.get(replica.getPartition());
            if (slice != null) {
                replica.getIndex().addWorkBytes(slice, workBytes);
            }
        }
        // The lag of a feed that is still catching up after its start does not come from the work.
        long lagMicros = wasCurrent || startedIsolated ? view.getLatestCut().getTs() - throughTs : 0;
        return DeferralPolicy.selectCollections(workBytes, lagMicros);
    }

    private void applySlice(Replica replica, List<Mutation> slice, long throughTs, Set<Long> deferredIds) {
        if (!replica.applyMutations(slice, throughTs, deferredIds)) {
            replicas.remove(replica);
        }
    }

    private void recordLargeBatch(Map<Integer, List<Mutation>> mutationsByPartition, int mutationCount) {
        int partition = mutationsByPartition.entrySet().stream()
                .filter(entry -> entry.getValue().size() >= MIN_DOMINANT_SHARE * mutationCount)
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(NO_PARTITION);
        int previousCount = partition == dominantPartition ? dominatedBatchCount : 0;
        dominatedBatchCount = Math.min(MIN_DOMINATED_BATCH_COUNT, previousCount + 1);
        dominantPartition = partition;
        lastLargeBatchNanos = System.nanoTime();
    }

    /** Returns the partition that receives nearly all of this feed's writes, or {@link #NO_PARTITION}. */
    int findDominantPartition() {
        return dominatedBatchCount == MIN_DOMINATED_BATCH_COUNT ? dominantPartition : NO_PARTITION;
    }

    boolean isIsolated() {
        return startedIsolated && System.nanoTime() - lastLargeBatchNanos < ISOLATION_NANOS;
    }

    @Override
    public void handleFailure(TidemarkException failure) {
        LOG.warn("The log subscription of {} partitions ended: {}", replicas.size(), failure.getMessage());
        replicas.clear();
    }

    List<Replica> getReplicas() {
        return replicas;
    }

    /** Returns true if the subscription still receives a partition that no replica applies. */
    boolean hasLostReplicas() {
        return replicas.size() < subscribedPartitionCount;
    }

    boolean isCurrent() {
        return isRecent(appliedTs);
    }

    private boolean isRecent(long ts) {
        return view.getLatestCut().getTs() - ts <= MAX_LAG_MICROS;
    }

    /** Returns true if the feed had caught up and its latest batch was late. */
    boolean isLagging() {
        return isLagging;
    }

    /** Returns the partitions whose write volume keeps this feed behind the sequencer. */
    List<Integer> listFloodedPartitions() {
        long maxLagMicros = startedIsolated ? MAX_ISOLATED_LAG_MICROS : MAX_LAG_MICROS;
        return view.getLatestCut().getTs() - appliedTs <= maxLagMicros ? List.of() : heavyPartitions;
    }

    void close() {
        if (subscription != null) {
            subscription.close();
        }
    }
}
