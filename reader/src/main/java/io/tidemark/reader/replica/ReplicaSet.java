package io.tidemark.reader.replica;

import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionBacklog;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.query.batch.BatchScope;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What the reader can serve now. Any thread may read it without blocking; only the supervisor changes its members. */
public final class ReplicaSet {
    private final Lane lane;
    private final long maxDeltaRowCount;
    private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
    private volatile boolean isAdvertising;
    private volatile boolean isLagging;
    private volatile List<Integer> overloadedPartitions = List.of();
    private volatile List<Integer> floodedPartitions = List.of();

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

    /** Returns true while log application has fallen behind the sequencer. */
    public boolean isLagging() {
        return isLagging;
    }

    /** Progress is empty until this is called. */
    public void startAdvertising() {
        isAdvertising = true;
    }

    public ReaderProgress getProgress() {
        return ReaderProgress.newBuilder()
                .addAllOverloadedPartitions(overloadedPartitions)
                .addAllFloodedPartitions(floodedPartitions)
                .addAllPartitions(groupPartitions(PartitionIndex::getAppliedTs))
                .addAllCollectionLags(CollectionLags.listLags(replicas.values()))
                .build();
    }

    private List<PartitionProgress> groupPartitions(ToLongFunction<PartitionIndex> appliedTs) {
        Map<Long, PartitionProgress.Builder> groupByAppliedTs = new TreeMap<>();
        for (Replica replica : replicas.values()) {
            PartitionIndex index = replica.getIndex();
            if (isAdvertising && replica.isServing()) {
                groupByAppliedTs
                        .computeIfAbsent(
                                appliedTs.applyAsLong(index),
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
        report.addAllProgress(groupPartitions(PartitionIndex::getMinAppliedTs));
        for (Replica replica : replicas.values()) {
            if (replica.isServing()) {
                report.addBacklog(PartitionBacklog.newBuilder()
                        .setPartition(replica.getPartition())
                        .setDeltaRowCount(replica.getIndex().countDeltaOperations()));
            }
        }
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
    void updateLoad(LogFeeds feeds) {
        floodedPartitions = feeds.listFloodedPartitions();
        overloadedPartitions = replicas.values().stream()
                .filter(replica -> replica.isServing() && replica.getIndex().countDeltaOperations() >= maxDeltaRowCount)
                .map(Replica::getPartition)
                .toList();
        isLagging = feeds.isLagging();
    }
}
