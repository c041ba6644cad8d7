package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
    private static final long LATEST_TS = 10_000_000;
    private static final List<Assignment> ASSIGNMENTS = List.of(
            createAssignment("a", "keyword-reader", 0, 1),
            createAssignment("a", "indexer", 2),
            createAssignment("b", "keyword-reader", 3));

    private final List<Assignment> assignments = new ArrayList<>(ASSIGNMENTS);
    private final List<LogShard> shards = new ArrayList<>();
    private final NodeReport.Builder report =
            NodeReport.newBuilder().setNode(NodeInfo.newBuilder().setName("a"));

    @Test
    void readerIsReadyOnceItServesItsOwnPartitionsWithoutLag() {
        report.addProgressBuilder().addPartitions(0).setAppliedTs(LATEST_TS);
        assertThat(listProblems(0)).containsExactly("1 assigned partitions are not served yet");
        report.addProgressBuilder().addPartitions(1).setAppliedTs(LATEST_TS - 3_000_000);
        assertThat(listProblems(0)).containsExactly("A partition is 3 s behind the log");
        report.getProgressBuilder(1).setAppliedTs(LATEST_TS - 500_000);
        assertThat(listProblems(0)).isEmpty();
        assertThat(listProblems(6_000_000_000L)).containsExactly("The controllers have sent no cut for 6 s");
    }

    @Test
    void readerIsNotReadyWhileNoneOfTheRunningBrokersReachesIt() {
        assignments.add(createAssignment("broker", "broker"));
        report.addProgressBuilder().addPartitions(0).addPartitions(1).setAppliedTs(LATEST_TS);
        assertThat(listProblems(0)).singleElement().asString().startsWith("No broker is connected");
        report.setBrokerStreamCount(1);
        assertThat(listProblems(0)).isEmpty();
    }

    @Test
    void logNodeIsReadyOnceAllItsMembersAreLive() {
        report.getNodeBuilder().setName("log");
        report.addRaftMembersBuilder().setIsLive(true);
        report.addRaftMembersBuilder().getMembershipBuilder().setGroupName("log-1");
        assertThat(listProblems(0)).containsExactly("The member of Raft group log-1 has not caught up");
        report.getRaftMembersBuilder(1).setIsLive(true);
        assertThat(listProblems(0)).isEmpty();
    }

    @Test
    void logNodeIsNotReadyBeforeItsShardsAreOpen() {
        report.getNodeBuilder().setName("log").setAddress("log:1");
        report.addRaftMembersBuilder().setIsLive(true);
        shards.add(LogShard.newBuilder().setId(0).addMembers("other:1").build());
        shards.add(LogShard.newBuilder().setId(1).addMembers("log:1").build());
        assertThat(listProblems(0)).containsExactly("The member of Raft group log-1 is not open yet");

        report.addRaftMembersBuilder().setIsLive(true).getMembershipBuilder().setGroupName("log-1");
        assertThat(listProblems(0)).isEmpty();
    }

    @Test
    void lowDataDiskMattersOnlyOnANodeThatWritesNeed() {
        report.getNodeBuilder().setName("other");
        report.addDisksBuilder().setIsLow(true);
        assertThat(listProblems(0)).isEmpty();
        report.addProgressBuilder().addPartitions(0).setAppliedTs(LATEST_TS);
        assertThat(listProblems(0)).containsExactly("The data disk is below min_free_disk_mib");
        report.clearProgress().addRaftMembersBuilder().setIsLive(true);
        assertThat(listProblems(0)).containsExactly("The data disk is below min_free_disk_mib");
        report.getDisksBuilder(0).setIsObjectStore(true);
        assertThat(listProblems(0)).isEmpty();
    }

    private List<String> listProblems(long cutAgeNanos) {
        return new NodeHealth(report.build(), assignments, shards, LATEST_TS, cutAgeNanos, true).listProblems();
    }

    private static Assignment createAssignment(String name, String role, Integer... partitions) {
        return Assignment.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name))
                .setRole(role)
                .addAllPartitions(List.of(partitions))
                .build();
    }
}
