package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.tidemark.testsupport.TcpProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine hangs with its connections open, and another one takes over its DNS name. */
class HungMachineTest {
    /** The keepalive closes a connection after 20 s. */
    private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(18);

    /** @param isNameMovedLate whether the peers' first new connections still reach the hung machine */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorRejoinsBeforeThePeersKeepalivesFail(boolean isNameMovedLate, @TempDir Path root) throws IOException {
        List<String> values = new ArrayList<>();
        try (RaftGroupFixture group = new RaftGroupFixture(root);
                TcpProxy proxy = new TcpProxy(group.addresses.get(0))) {
            group.nodes[1].context().redirectChannel(group.addresses.get(0), proxy.getAddress());
            group.nodes[2].context().redirectChannel(group.addresses.get(0), proxy.getAddress());
            group.checkReplication(values);
            group.waitForLiveMembers();
            group.moveLeadership(1);
            group.checkReplication(values);
            // An idle leader opens its streams of one-way heartbeats.
            waitForSecondWithoutCandidacy(group);
            Stopwatch sinceHang = Stopwatch.createStarted();
            proxy.stallConnections();
            group.stopNode(0);
            group.deleteDisk(0);
            group.checkReplication(values);

            proxy.setDropping(isNameMovedLate);
            group.startNode(0);
            if (isNameMovedLate) {
                waitForMember(
                        group, member -> member.getGuard().listPendingMembers().isEmpty());
                proxy.stallConnections();
                proxy.setDropping(false);
            }

            waitForMember(group, member -> member.buildReport().getIsLive());
            waitForSecondWithoutCandidacy(group);
            assertThat(sinceHang.elapsed()).as("the time until the rejoin").isLessThan(REJOIN_TIMEOUT);
            group.checkReplication(values);
            assertThat(group.failures).isEmpty();
        }
    }

    /** The longest election timeout is shorter, so the member then gets the leader's heartbeats. */
    private static void waitForSecondWithoutCandidacy(RaftGroupFixture group) {
        AWAIT.alias("a second without a candidacy").until(() -> {
            long voteCount = group.countDecidedVotes(0);
            Thread.sleep(Duration.ofSeconds(1));
            return group.countDecidedVotes(0) == voteCount;
        });
    }

    private static void waitForMember(RaftGroupFixture group, Predicate<RatisMember> condition) {
        AWAIT.alias("the successor").until(() -> condition.test(group.getRatisMember(0)));
    }
}
