package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.proto.Batch;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.RatisHost;
import io.tidemark.raft.StoredRaftLog;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.ReservedPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** See {@code journal/k10-foreign-log-disks-confirm-each-other.md}. */
@Timeout(120)
class ShardProvenanceTest {
    @TempDir
    Path directory;

    @Test
    @ExpectedFailure(bug = "operator/k10_coinciding_log_disks", message = "the refusal of the foreign disk")
    void refusesAForeignDiskWhoseWriteHasTheIndexTermAndTimeOfThisClusters() throws Exception {
        NodeConfig config = new NodeConfig(
                "log",
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                ReservedPorts.reservePort(),
                0,
                directory,
                List.of(),
                "",
                1,
                Settings.parseOverrides(Map.of()));
        FakeController controller = FakeController.createWithShards(1, List.of(config.getAddress()));
        Batch.Builder foreignBatch =
                Batch.newBuilder().setCommitDeadlineTs(controller.getLatestCut().getTs() + 1_000_000);
        foreignBatch.getIdBuilder().setWriterId(1);
        try (NodeContext context = new NodeContext(config)) {
            try (RaftMember member = new RatisHost(context, _ -> {})
                    .startMember(
                            Memberships.getMembership(controller.getLogShards().getFirst()),
                            new AbandonedShardsTest.EmptyStateMachine())) {
                Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(20))
                        .until(member::isLeader);
                member.proposeEntry(foreignBatch.build().toByteString()).get();
            }
            ShardReport.Builder ownReport = ShardReport.newBuilder().setNextSequence(1);
            StoredRaftLog.readEntries(
                    directory.resolve("raft/log-0"),
                    entry -> ownReport.setLastIndex(entry.index()).setLastTerm(entry.term()));
            controller.reportShard(ownReport.build());
            controller.commitCut(1, true);

            assertThat(catchThrowable(() -> new ShardProvenance(context, controller).checkShards(_ -> {})))
                    .as("the refusal of the foreign disk")
                    .isInstanceOf(IdentityException.class);
        }
    }
}
