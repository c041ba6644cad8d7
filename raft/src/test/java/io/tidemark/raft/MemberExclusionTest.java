package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.raft.proto.ExcludeMemberRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the operator's exclusion of a lost member covers, and when it ends. */
class MemberExclusionTest {
    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void exclusionCoversAMemberThatRepliedBeforeItWasLost() throws IOException {
        int lost = stopGroupWithAnUncommittedEntry();
        int first = (lost + 1) % 3;
        int second = (lost + 2) % 3;
        group.startNode(lost);
        group.startNode(first);
        waitForPendingMember(group.getRatisMember(first), second);
        group.stopNode(lost);
        group.startNode(second);
        waitForPendingMember(group.getRatisMember(second), lost);

        assertThat(excludeMember(second, lost)).containsExactly("test");
        // The first member cannot know that the lost member's last entry was never committed.
        long voteCount = group.countDecidedVotes(first);
        AWAIT.alias("5 candidacies").until(() -> {
            assertThat(group.findLeader()).isEqualTo(-1);
            return group.countDecidedVotes(first) >= voteCount + 5 * 2;
        });
        assertThat(excludeMember(first, lost)).containsExactly("test");
        group.checkReplication(values);
    }

    @Test
    void exclusionEndsWhenAMemberRepliesAtThatAddress() throws IOException {
        group.stopNode(2);
        group.stopNode(1);
        group.startNode(1);
        waitForPendingMember(group.getRatisMember(1), 2);
        assertThat(excludeMember(1, 2)).containsExactly("test");
        group.deleteDisk(2);
        group.startNode(2);
        group.checkReplication(values);

        // No other node runs the later group, so its member gets no reply.
        AWAIT.alias("a later member that waits for node 2").until(() -> {
            try (GroupSupervisor later = (GroupSupervisor) group.nodes[1]
                    .host()
                    .startMember(
                            Memberships.createMembership(
                                    "later", Memberships.INITIAL_VERSION, group.addresses.subList(0, 3)),
                            new RaftGroupFixture.ListState())) {
                Thread.sleep(Duration.ofMillis(500));
                return later.findMember().getGuard().listPendingMembers().contains(group.addresses.get(2));
            }
        });
    }

    /** Returns the index of the former leader, whose log is ahead of both others. */
    private int stopGroupWithAnUncommittedEntry() throws IOException {
        while (true) {
            int leader = group.waitForLeader();
            group.listRunningNodes()
                    .forEach(index -> group.nodes[index].context().close());
            long lastIndex = group.getRatisMember(leader).getStatus().getLastEntryIndex();
            group.nodes[leader]
                    .member()
                    .proposeEntry(ByteString.copyFromUtf8("uncommitted"))
                    .handle((_, _) -> true)
                    .join();
            boolean hasEntry = group.getRatisMember(leader).getStatus().getLastEntryIndex() > lastIndex;
            group.stopNodes();
            if (hasEntry) {
                return leader;
            }
            for (int index = 0; index < 3; index++) {
                group.startNode(index);
            }
            group.checkReplication(values);
        }
    }

    private void waitForPendingMember(RatisMember member, int pendingIndex) {
        AWAIT.alias("the wait for node " + pendingIndex)
                .until(() -> member.getGuard().listPendingMembers().equals(Set.of(group.addresses.get(pendingIndex))));
    }

    private List<String> excludeMember(int index, int lostIndex) {
        return RaftServiceGrpc.newBlockingStub(group.nodes[index].context().getChannel(group.addresses.get(index)))
                .withWaitForReady()
                .excludeMember(ExcludeMemberRequest.newBuilder()
                        .setAddress(group.addresses.get(lostIndex))
                        .build())
                .getGroupNamesList();
    }
}
