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
import java.util.concurrent.CopyOnWriteArrayList;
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
    private static final long MAX_LAG_MICROS = 250_000;
    /** Smaller batches take less time to apply than to hand to other threads, and are not the cause of lag. */
    private static final int MIN_LARGE_BATCH_SIZE = 512;

    private final ClusterView view;
    private final Runnable progressListener;
    private final List<Replica> replicas;
    private final int subscribedPartitionCount;
    private LogClient.@Nullable Subscription subscription;
    private volatile boolean isLagging;
    private volatile boolean wasCurrent;
    private volatile long appliedTs;
    /** The partitions with at least half the mean share of the latest batch, if that was large. */
    private volatile List<Integer> heavyPartitions = List.of();

    LogFeed(List<Replica> replicas, ClusterView view, Runnable progressListener) {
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
        Consumer<Replica> applyToReplica = replica -> {
            List<Mutation> slice = mutationsByPartition.getOrDefault(replica.getPartition(), List.of());
            if (!replica.applyMutations(slice, throughTs)) {
                replicas.remove(replica);
            }
        };
        if (mutations.size() >= MIN_LARGE_BATCH_SIZE) {
            heavyPartitions = mutationsByPartition.entrySet().stream()
                    .filter(entry -> 2L * entry.getValue().size() * mutationsByPartition.size() >= mutations.size())
                    .map(Map.Entry::getKey)
                    .toList();
            replicas.parallelStream().forEach(applyToReplica);
        } else {
            heavyPartitions = List.of();
            replicas.forEach(applyToReplica);
        }
        appliedTs = throughTs;
        progressListener.run();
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
        return isCurrent() ? List.of() : heavyPartitions;
    }

    void close() {
        if (subscription != null) {
            subscription.close();
        }
    }
}
