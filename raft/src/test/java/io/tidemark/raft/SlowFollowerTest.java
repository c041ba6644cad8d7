package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.tidemark.api.cluster.MembershipChanges;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.testsupport.TcpProxy;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each transfer takes longer than the time for which a follower may be silent. */
@Timeout(120)
class SlowFollowerTest {
    @TempDir
    Path directory;

    @Test
    void followerReceivesLargeEntry() throws Exception {
        try (RaftGroupFixture group = new RaftGroupFixture(directory)) {
            int follower = stopFollower(group);
            group.appendValue("large" + " ".repeat(16 << 20));
            checkCatchUp(group, follower, 2 << 20, "large");
        }
    }

    @Test
    void followerReceivesSnapshot() throws Exception {
        try (RaftGroupFixture group = new RaftGroupFixture(directory)) {
            int follower = stopFollower(group);
            String[] values = {"x".repeat(2 << 20), "padded", "last"};
            group.appendValue(values[0]);
            group.appendValue(values[1] + " ".repeat(RaftMember.LOG_SEGMENT_BYTES));
            group.appendValue(values[2]);
            for (int index : group.listRunningNodes()) {
                RaftGroupFixture.AWAIT.until(
                        () -> group.nodes[index].state().values.contains("last"));
                group.compactLog(index);
            }
            checkCatchUp(group, follower, 300 << 10, "last");
            assertThat(group.listFiles(follower, "snapshot\\.\\d+_\\d+")).isNotEmpty();
        }
    }

    @Test
    void newMemberReceivesLargeEntry() throws Exception {
        try (RaftGroupFixture group = new RaftGroupFixture(directory)) {
            group.appendValue("large" + " ".repeat(2 << 20));
            GroupMembership replacement = new MembershipChanges(Memberships.createMembership(
                            "test", Memberships.INITIAL_VERSION, group.addresses.subList(0, 3)))
                    .replaceMember(group.addresses.get((group.waitForLeader() + 1) % 3), group.addresses.get(3))
                    .buildMembership();
            checkCatchUp(
                    group,
                    3,
                    256 << 10,
                    "large",
                    () -> group.nodes[group.waitForLeader()].member().updateMembership(replacement));
        }
    }

    @Test
    void largeEntryCommitsIfAllLinksAreSlow() throws Exception {
        try (RaftGroupFixture group = new RaftGroupFixture(directory);
                Closer proxies = Closer.create()) {
            for (String address : group.addresses.subList(0, 3)) {
                TcpProxy proxy = proxies.register(new TcpProxy(address));
                proxy.setBytesPerSecond(4 << 20);
                for (int index : group.listRunningNodes()) {
                    group.nodes[index].context().redirectChannel(address, proxy.getAddress());
                }
            }
            group.appendValue("large" + " ".repeat(10 << 20));
            for (int index : group.listRunningNodes()) {
                group.waitForValues(index, "large");
            }
        }
    }

    private static int stopFollower(RaftGroupFixture group) throws IOException {
        group.waitForLiveMembers();
        int follower = (group.waitForLeader() + 1) % 3;
        group.stopNode(follower);
        return follower;
    }

    private static void checkCatchUp(RaftGroupFixture group, int follower, long bytesPerSecond, String expected)
            throws IOException {
        checkCatchUp(group, follower, bytesPerSecond, expected, () -> {});
    }

    private static void checkCatchUp(
            RaftGroupFixture group, int follower, long bytesPerSecond, String expected, Runnable startListener)
            throws IOException {
        String address = group.addresses.get(follower);
        try (TcpProxy proxy = new TcpProxy(address)) {
            proxy.setBytesPerSecond(bytesPerSecond);
            for (int index : group.listRunningNodes()) {
                group.nodes[index].context().redirectChannel(address, proxy.getAddress());
            }
            group.startNode(follower);
            startListener.run();
            RaftGroupFixture.AWAIT.until(
                    () -> group.nodes[follower].state().values.contains(expected));
            assertThat(group.failures).isEmpty();
        }
    }
}
