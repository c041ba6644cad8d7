package io.tidemark.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeReport;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejoinPolicyTest {
    private final ClusterStatus.Builder status = ClusterStatus.newBuilder();

    private void addReader(String name, Lane lane, boolean isAlive, Integer... partitions) {
        NodeReport.Builder report = status.addNodesBuilder().setIsAlive(isAlive).getReportBuilder();
        report.getNodeBuilder().setName(name);
        report.addProgressBuilder().setLane(lane).addAllPartitions(List.of(partitions));
    }

    private boolean canRejoinCold(int replicaCount) {
        status.getTopologyBuilder().setVectorReplicaCount(replicaCount);
        return RejoinPolicy.canRejoinCold(status.build(), "self", Lane.VECTOR, BitSet.valueOf(new long[] {0b11}));
    }

    @Test
    void needsALivePeerInItsLaneForEveryPartition() {
        addReader("self", Lane.VECTOR, true, 0, 1);
        addReader("dead", Lane.VECTOR, false, 0, 1);
        addReader("keyword", Lane.KEYWORD, true, 0, 1);
        addReader("first", Lane.VECTOR, true, 0);
        assertThat(canRejoinCold(2)).isFalse();

        addReader("second", Lane.VECTOR, true, 1);
        assertThat(canRejoinCold(2)).isTrue();
    }

    @Test
    void doesNotDisplaceAWarmReplica() {
        addReader("predecessor", Lane.VECTOR, true, 0, 1);
        assertThat(canRejoinCold(1)).isFalse();
    }
}
