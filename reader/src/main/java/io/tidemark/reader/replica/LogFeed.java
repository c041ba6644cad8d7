package io.tidemark.reader.replica;

import com.google.common.base.Stopwatch;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log subscription and the replicas that it updates. It starts at the lowest applied timestamp, and each index skips
 * what it already has. A replica that fails leaves the feed, and the others continue.
 */
final class LogFeed implements LogClient.LogConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(LogFeed.class);
    static final long MAX_LAG_MICROS = 250_000;
    /** Smaller batches take less time to apply than to hand to other threads. */
    private static final int MIN_LARGE_BATCH_SIZE = 512;

    private final ClusterView view;
    private final ForkJoinPool replayPool;
    private final BulkCreditQueue creditQueue;
    private final Runnable progressListener;
    private final List<Replica> replicas;
    private final int subscribedPartitionCount;
    private LogClient.@Nullable Subscription subscription;
    private volatile boolean wasCurrent;
    private volatile long appliedTs;

    /** @param replayPool has a low priority, and applies the large batches until the feed has caught up */
    LogFeed(
            List<Replica> replicas,
            ClusterView view,
            ForkJoinPool replayPool,
            BulkCreditQueue creditQueue,
            Runnable progressListener) {
        this.replayPool = replayPool;
        this.creditQueue = creditQueue;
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
        long startNanos = System.nanoTime();
        if (isRecent(throughTs)) {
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
            if (!replica.applyMutations(slice, throughTs, deferredIds)) {
                replicas.remove(replica);
            }
        };
        Runnable applyInParallel = () -> replicas.parallelStream().forEach(applyToReplica);
        if (mutations.size() < MIN_LARGE_BATCH_SIZE) {
            replicas.forEach(applyToReplica);
        } else if (wasCurrent) {
            applyInParallel.run();
        } else {
            // Unlike ForkJoinTask.join, this wait never runs the task on the calling thread.
            CompletableFuture.runAsync(applyInParallel, replayPool).join();
        }
        creditQueue.addBatch(mutations, startNanos, System.nanoTime());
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
        return wasCurrent
                ? DeferralPolicy.createSelectionView(
                        workBytes, view.getLatestCut().getTs() - throughTs, Stopwatch.createStarted())
                : DeferralPolicy.selectCollections(workBytes, 0);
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

    void close() {
        if (subscription != null) {
            subscription.close();
        }
    }
}
