package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.raft.proto.RaftServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts once a leader has outlasted two election timeouts on heartbeats without replies. */
class IdleGroupTest {
    private static final long IDLE_MS = 700;

    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;
    private int leader;

    @BeforeEach
    void startIdleGroup(@TempDir Path root) throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
        AWAIT.alias("a leader that requests no reply").until(() -> {
            leader = group.waitForLeader();
            return FieldSupport.EXTRACTION
                    .fieldValue("transport", GuardedTransport.class, group.getRatisMember(leader))
                    .listAppenders()
                    .stream()
                    .allMatch(appender -> appender.isRunning()
                            && appender.getFollower().getLastRpcSendTime().elapsedTimeMs() > IDLE_MS);
        });
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void leaderWithoutFollowersStepsDown() throws IOException {
        group.stopNode((leader + 1) % 3);
        group.stopNode((leader + 2) % 3);
        AWAIT.alias("no leader").until(() -> group.findLeader() < 0);
    }

    @Test
    void leaderThatAcceptsNoCallIsReplaced() {
        group.nodes[leader].context().addService(new RaftServiceGrpc.RaftServiceImplBase() {});
        AWAIT.alias("another leader").until(() -> group.waitForLeader() != leader);
    }

    @Test
    void followerWithAnEmptyDiskCatchesUp() throws IOException {
        int follower = (leader + 1) % 3;
        group.stopNode(follower);
        group.deleteDisk(follower);
        group.startNode(follower);
        group.waitForValues(follower, values.toArray(String[]::new));
    }
}
