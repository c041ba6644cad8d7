package io.tidemark.reader.replica;

import io.tidemark.api.proto.CollectionLag;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionBacklog;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.index.partition.CollectionBacklog;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.query.batch.BatchScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What the reader can serve now. Any thread may read it without blocking; only the supervisor changes its members. */
public final class ReplicaSet {
    private final Lane lane;
    private final long maxDeltaRowCount;
    private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
    private volatile boolean isLaneWarmingUp = true;
    private volatile List<Integer> overloadedPartitions = List.of();
    private volatile LongSupplier firstUncreditedTs = () -> 0;

    public ReplicaSet(Lane lane, long maxDeltaRowCount) {
        this.lane = lane;
        this.maxDeltaRowCount = maxDeltaRowCount;
    }

    /** Returns null if the partition is not assigned, or is still loading. */
    public @Nullable PartitionIndex findIndex(int partition) {
        Replica replica = replicas.get(partition);
        return replica != null && replica.isServing() ? replica.getIndex() : null;
    }

    /** Returns true if every partition of the scope is served here and one has not applied its snapshot. */
    public boolean isAwaitingSnapshot(BatchScope scope) {
        boolean isAwaiting = false;
        BitSet partitions = scope.partitions();
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            PartitionIndex index = findIndex(partition);
            if (index == null) {
                return false;
            }
            isAwaiting |= index.getAppliedTs(scope.collectionId()) < scope.snapshotTs();
        }
        return isAwaiting;
    }

    /** Until this is called, brokers use the reader only as a last resort, and the controller counts it as loading. */
    public void recordWarmUpEnd() {
        isLaneWarmingUp = false;
    }

    public ReaderProgress getProgress() {
        return ReaderProgress.newBuilder()
                .addAllOverloadedPartitions(overloadedPartitions)
                .addAllPartitions(
                        groupPartitions(_ -> true, replica -> replica.getIndex().getAppliedTs()))
                .addAllCollectionLags(listCollectionLags())
                .setIsLaneWarmingUp(isLaneWarmingUp)
                .setFirstUncreditedTs(firstUncreditedTs.getAsLong())
                .build();
    }

    /** Call it after reading the partitions' applied timestamps, so that no collection is reported too far ahead. */
    private List<CollectionLag> listCollectionLags() {
        List<CollectionLag> lags = new ArrayList<>();
        for (Replica replica : replicas.values()) {
            if (!replica.isComplete()) {
                // A lag without a collection affects no read, but makes the status and the metrics list the partition.
                lags.add(CollectionLag.newBuilder()
                        .setPartition(replica.getPartition())
                        .build());
            }
            lags.addAll(replica.getLoadFence().listLags());
            for (CollectionBacklog backlog : replica.getIndex().getBacklogs()) {
                lags.add(CollectionLag.newBuilder()
                        .setPartition(replica.getPartition())
                        .setCollectionId(backlog.getCollectionId())
                        .setAppliedTs(backlog.getAppliedTs())
                        .build());
            }
        }
        return lags;
    }

    private List<PartitionProgress> groupPartitions(Predicate<Replica> isIncluded, ToLongFunction<Replica> appliedTs) {
        Map<Long, PartitionProgress.Builder> groupByAppliedTs = new TreeMap<>();
        for (Replica replica : replicas.values()) {
            if (replica.isServing() && isIncluded.test(replica)) {
                groupByAppliedTs
                        .computeIfAbsent(
                                appliedTs.applyAsLong(replica),
                                ts -> PartitionProgress.newBuilder()
                                        .setLane(lane)
                                        .setAppliedTs(ts))
                        .addPartitions(replica.getPartition());
            }
        }
        return groupByAppliedTs.values().stream()
                .map(PartitionProgress.Builder::build)
                .toList();
    }

    public void fillReport(NodeReport.Builder report) {
        // The controller must not release a replica, which may have the last copy, for an incomplete one.
        report.addAllProgress(
                groupPartitions(replica -> !isLaneWarmingUp && replica.isComplete(), Replica::getLogAppliedTs));
        replicas.values().stream()
                .filter(Replica::isServing)
                .mapToLong(replica -> replica.getLoadFence().getInstalledThroughTs())
                .min()
                .ifPresent(report::addInstalledLoadTimestamps);
        for (Replica replica : replicas.values()) {
            if (replica.isServing()) {
                report.addBacklog(PartitionBacklog.newBuilder()
                        .setPartition(replica.getPartition())
                        .setDeltaRowCount(replica.getIndex().countDeltaOperations()));
            } else if (replica.getInstallation().isProgressing()) {
                report.addLoadingPartitions(replica.getPartition());
            }
            if (replica.needsReplacement(overloadedPartitions.contains(replica.getPartition()))) {
                report.addStalledPartitions(replica.getPartition());
            }
        }
    }

    void setBulkCreditQueue(BulkCreditQueue queue) {
        firstUncreditedTs = () -> queue.getFirstQueuedTs(System.nanoTime());
    }

    Collection<Replica> getReplicas() {
        return replicas.values();
    }

    boolean hasReplica(int partition) {
        return replicas.containsKey(partition);
    }

    void addReplica(Replica replica) {
        replicas.put(replica.getPartition(), replica);
    }

    void removeReplica(Replica replica) {
        replicas.remove(replica.getPartition());
    }

    /** Recomputes what is too costly to compute after each cut. */
    void updateOverloadedPartitions() {
        overloadedPartitions = replicas.values().stream()
                .filter(replica -> replica.isServing() && replica.getIndex().countDeltaOperations() >= maxDeltaRowCount)
                .map(Replica::getPartition)
                .toList();
    }
}
