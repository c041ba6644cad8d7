package io.tidemark.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.MemberReport;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.controller.placement.NodeRegistry;
import io.tidemark.controller.proto.Placement;
import io.tidemark.controller.proto.ViewUpdate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskShortagesTest {
    private long nowMicros;
    private final NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), () -> nowMicros);
    private final DiskShortages shortages = new DiskShortages();

    @Test
    void lowLogNodeIsToleratedWhileAMajorityHasSpace() {
        assertThat(sendHeartbeat("log-1", Role.LOG, false)).isEmpty();
        assertThat(sendHeartbeat("log-2", Role.LOG, false)).isEmpty();
        assertThat(sendHeartbeat("log-0", Role.LOG, true)).isEmpty();
        assertThat(sendHeartbeat("log-1", Role.LOG, true)).containsExactly("log-0 []", "log-1 []");
        assertThat(sendHeartbeat("log-1", Role.LOG, false)).isEmpty();
        nowMicros += 3_000_000;
        assertThat(sendHeartbeat("log-1", Role.LOG, false)).isEmpty();
        assertThat(sendHeartbeat("spare", Role.LOG, false)).isEmpty();
        assertThat(sendHeartbeat("log-0", Role.LOG, true)).containsExactly("log-0 []");
    }

    @Test
    void logNodeThatTheMajorityNeedsStopsAllWritesWhileItIsLowAndAlive() {
        assertThat(sendHeartbeat("indexer", Role.INDEXER, true)).isEmpty();
        assertThat(sendHeartbeat("log-0", Role.LOG, true)).containsExactly("log-0 []");
        assertThat(sendHeartbeat("log-0", Role.LOG, false)).isEmpty();
        assertThat(sendHeartbeat("log-1", Role.LOG, true)).containsExactly("log-1 []");
        nowMicros += 3_000_000;
        assertThat(sendHeartbeat("log-0", Role.LOG, false)).isEmpty();
    }

    @Test
    void flushesAreOutOfSpaceOnlyWhileWritesAreStoppedToo() {
        assertThat(sendHeartbeat("log-0", Role.LOG, true)).isNotEmpty();
        assertThat(shortages.areFlushesOutOfSpace()).isFalse();
        assertThat(sendHeartbeat("indexer", Role.INDEXER, true)).isNotEmpty();
        assertThat(shortages.areFlushesOutOfSpace()).isTrue();
        assertThat(sendHeartbeat("log-0", Role.LOG, false)).isEmpty();
        assertThat(shortages.areFlushesOutOfSpace()).isFalse();
    }

    @Test
    void readerStopsOnlyThePartitionsThatNoOtherServes() {
        assertThat(sendHeartbeat("a", Role.KEYWORD_READER, false, 0, 1)).isEmpty();
        assertThat(sendHeartbeat("b", Role.KEYWORD_READER, true, 1)).isEmpty();
        assertThat(sendHeartbeat("b", Role.KEYWORD_READER, true, 1, 2)).containsExactly("b [2]");
        nowMicros += 3_000_000;
        assertThat(sendHeartbeat("b", Role.KEYWORD_READER, true, 1, 2)).containsExactly("b [1, 2]");
    }

    private List<String> sendHeartbeat(String name, Role role, boolean isLow, Integer... partitions) {
        NodeReport report = NodeReport.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name).setAddress(name).addRoles(role.getWireName()))
                .addRaftMembers(MemberReport.newBuilder()
                        .setMembership(Memberships.createMembership("shard-0", 1, List.of("log-0", "log-1", "log-2"))))
                .addDisks(DiskReport.newBuilder().setIsLow(isLow))
                .addDisks(DiskReport.newBuilder().setIsLow(true).setIsObjectStore(true))
                .addProgress(
                        PartitionProgress.newBuilder().setLane(Lane.KEYWORD).addAllPartitions(List.of(partitions)))
                .build();
        registry.recordHeartbeat(report, 0);
        shortages.recordHeartbeat(report, () -> registry.listNodes(Placement.getDefaultInstance()));
        return shortages.addToUpdate(ViewUpdate.getDefaultInstance()).getDiskShortagesList().stream()
                .map(shortage -> shortage.getNodeName() + " " + shortage.getPartitionsList())
                .toList();
    }
}
