package io.tidemark.reader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Lane;
import java.util.BitSet;

/** Decides whether a starting reader may advertise its partitions without a full warm-up. */
final class RejoinPolicy {
    private RejoinPolicy() {}

    /**
     * Returns true if a partition lacks this replica, and brokers have another for each of {@code partitions}, which
     * answers while this one is cold. A reader that takes over from another must be warm first.
     */
    static boolean canRejoinCold(ClusterStatus status, String nodeName, Lane lane, BitSet partitions) {
        Multiset<Integer> peerReplicas = HashMultiset.create();
        status.getNodesList().stream()
                .filter(node -> node.getIsAlive()
                        && !node.getReport().getNode().getName().equals(nodeName))
                .flatMap(node -> node.getReport().getProgressList().stream())
                .filter(progress -> progress.getLane() == lane)
                .forEach(progress -> peerReplicas.addAll(progress.getPartitionsList()));
        int replicaCount = lane == Lane.KEYWORD
                ? status.getTopology().getKeywordReplicaCount()
                : status.getTopology().getVectorReplicaCount();
        return partitions.stream().allMatch(peerReplicas::contains)
                && partitions.stream().anyMatch(partition -> peerReplicas.count(partition) < replicaCount);
    }
}
