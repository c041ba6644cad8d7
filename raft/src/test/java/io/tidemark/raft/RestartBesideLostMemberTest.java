package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.MembershipChanges;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartBesideLostMemberTest {
    @TempDir
    Path root;

    @Test
    @ExpectedFailure(bug = "n32_restart_beside_lost_member_stops_writes", message = "the members that it waits for")
    void memberWithItsDiskRejoinsAfterOneReply() throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root)) {
            group.checkReplication(new ArrayList<>());
            group.waitForLiveMembers();
            group.stopNode(2);
            group.stopNode(1);
            group.startNode(1);
            checkRejoined(group);
        }
    }

    /** No controller can mark the leaving member as lost meanwhile, if this is the controllers' group. */
    @Test
    @ExpectedFailure(bug = "replacement_stalls_after_restart", message = "the members that it waits for")
    void memberWithItsDiskRejoinsWithoutALeavingMember() throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root)) {
            group.checkReplication(new ArrayList<>());
            group.waitForLiveMembers();
            GroupMembership replacing = new MembershipChanges(Memberships.createMembership(
                            "test", Memberships.INITIAL_VERSION, group.addresses.subList(0, 3)))
                    .replaceMember(group.addresses.get(2), group.addresses.get(3))
                    .buildMembership();
            group.listRunningNodes()
                    .forEach(index -> group.nodes[index].member().updateMembership(replacing));
            group.stopNode(2);
            group.stopNode(1);
            group.startNode(3);
            group.startNode(1);
            checkRejoined(group);
        }
    }

    private static void checkRejoined(RaftGroupFixture group) {
        RecoveryGuard guard = group.getRatisMember(1).getGuard();
        AWAIT.alias("the replies of the running nodes, and the result of a request to node 2")
                .until(() -> guard.listPendingMembers().isEmpty()
                        ? group.getRatisMember(1).buildReport().getIsLive()
                        : guard.listUnresponsiveMembers().contains(group.addresses.get(2))
                                && guard.listPendingMembers().size() == 1);
        assertThat(guard.listPendingMembers())
                .as("the members that it waits for")
                .isEmpty();
    }
}
