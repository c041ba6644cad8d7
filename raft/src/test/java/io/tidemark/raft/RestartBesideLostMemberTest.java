package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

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

            RecoveryGuard guard = group.getRatisMember(1).getGuard();
            AWAIT.alias("the reply of node 0, and the result of a request to node 2")
                    .until(() -> guard.listPendingMembers().isEmpty()
                            ? group.getRatisMember(1).buildReport().getIsLive()
                            : guard.listUnresponsiveMembers().equals(guard.listPendingMembers()));
            assertThat(guard.listPendingMembers())
                    .as("the members that it waits for")
                    .isEmpty();
        }
    }
}
