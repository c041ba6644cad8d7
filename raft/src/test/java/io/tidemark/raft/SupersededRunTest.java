package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.tidemark.raft.RaftGroupFixture.ListState;
import io.tidemark.raft.RaftGroupFixture.Node;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RunGenerations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's address moves to a second process, as with a DNS name, while the first keeps its connections. */
class SupersededRunTest {
    @TempDir
    Path root;

    private final List<String> values = new ArrayList<>();
    private final List<Node> supersededNodes = new ArrayList<>();
    private RaftGroupFixture group;

    @BeforeEach
    void startGroup() throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
        group.waitForLiveMembers();
    }

    @AfterEach
    void stopGroup() throws IOException {
        stopSupersededNodes();
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void supersededLeaderCommitsNothing() throws IOException {
        Node superseded = moveAddress(group.waitForLeader());

        assertThat(isCommitted(superseded.member().proposeEntry(ByteString.copyFromUtf8("superseded"))))
                .isFalse();

        group.checkReplication(values);
    }

    @Test
    void supersededFollowerCompletesNoMajority() throws IOException {
        int leader = group.waitForLeader();
        int moved = (leader + 1) % 3;
        moveAddress(moved);
        group.stopNode((leader + 2) % 3);

        CompletableFuture<ByteString> proposal =
                group.nodes[leader].member().proposeEntry(ByteString.copyFromUtf8("second"));

        assertThat(!isCommitted(proposal) || isStoredBySecondProcess("second"))
                .as("the process that has the address stores a committed entry")
                .isTrue();
        group.startNode((leader + 2) % 3);
        group.appendValue("third");
        AWAIT.alias("the last entry in the process that has the address")
                .until(() -> group.nodes[moved].state().values.contains("third"));
    }

    /** Such a generation is that of an earlier process with a fast wall clock, or of a second one that has stopped. */
    @Test
    void memberAtTheAddressOvertakesAHigherGeneration() throws IOException {
        int leader = group.waitForLeader();
        int follower = (leader + 1) % 3;
        for (long generation : List.of(1L << 60, 1L << 61)) {
            var _ = RaftServiceGrpc.newBlockingStub(
                            group.nodes[follower].context().getChannel(group.addresses.get(leader)))
                    .getMemberStatus(MemberStatusRequest.newBuilder()
                            .setGroupName("test")
                            .setMembership(group.nodes[leader].member().getMembership())
                            .setGenerations(
                                    RunGenerations.newBuilder().putLatest(group.addresses.get(follower), generation))
                            .build());
            group.checkReplication(values);
            group.stopNode(follower);
            group.startNode(follower);
            group.checkReplication(values);
        }
    }

    @Test
    void spareWithTheIndexOfAMemberDoesNotFenceIt() throws IOException {
        RatisMember member = group.getRatisMember(2);
        group.startNode(3, List.of(group.addresses.get(4), group.addresses.get(5), group.addresses.get(3)));
        RecoveryGuard guard = group.getRatisMember(3).getGuard();
        RaftMember supervisor = group.nodes[3].member();

        // The monitor keeps the supervisor from closing the run with member id 2.
        synchronized (supervisor) {
            supervisor.updateMembership(group.nodes[0].member().getMembership());
            AWAIT.alias("the reply of node 0")
                    .until(() -> Collections.disjoint(
                            guard.listPendingMembers(), List.of(group.addresses.get(0), group.addresses.get(4))));
        }
        group.stopNode(3);

        group.checkReplication(values);
        assertThat(group.getRatisMember(2)).as("the run of member 2").isSameAs(member);
    }

    @Test
    void duplicateThatNoPeerReachesDoesNotFenceTheMember() throws IOException {
        int leader = group.waitForLeader();
        int follower = (leader + 1) % 3;
        RatisMember member = group.getRatisMember(follower);
        String address = group.addresses.get(follower);
        group.stopNode((leader + 2) % 3);

        Path directory = root.resolve("duplicate");
        String leaderAddress = group.addresses.get(leader);
        // A reply ends the exclusion of its sender.
        Set<String> excludedAddresses = Sets.newConcurrentHashSet(List.of(leaderAddress));
        KnownGenerations generations = new KnownGenerations(directory);
        generations.recordGeneration(address, 1L << 60);

        try (RatisMember duplicate = new RatisMember(
                group.nodes[follower].context(),
                new KnownMembership(group.nodes[follower].member().getMembership(), () -> {}),
                new MemberRun("test", address, follower, generations),
                excludedAddresses,
                directory,
                new ListState(),
                new FullDiskRecovery(directory, group.failures::add))) {
            AWAIT.alias("the leader's reply").until(excludedAddresses::isEmpty);
            assertThat(duplicate.getGuard().listPendingMembers()).contains(leaderAddress);
        }

        group.checkReplication(values);
        assertThat(group.getRatisMember(follower)).as("the follower's run").isSameAs(member);
    }

    /** A peer that restarts with an old disk forgets the generations, and may then accept an earlier process of the waiting member again. */
    @Test
    void waitingRunAsksAPeerAgainThatHasRestarted() throws IOException {
        String restarted = group.addresses.get(1);
        String last = group.addresses.get(2);
        group.stopNode(2);
        group.stopNode(0);
        group.startNode(0);
        RecoveryGuard guard = group.getRatisMember(0).getGuard();
        AWAIT.alias("the reply of node 1")
                .until(() -> guard.listPendingMembers().equals(Set.of(last)));
        group.stopNode(1);
        group.startNode(1);
        RecoveryGuard restartedGuard = group.getRatisMember(1).getGuard();
        AWAIT.alias("the reply to node 1")
                .until(() -> restartedGuard.listPendingMembers().equals(Set.of(last)));
        group.stopNode(1);

        group.startNode(2);

        AWAIT.alias("the reply of node 2")
                .until(() -> !guard.listPendingMembers().contains(last));
        assertThat(guard.listPendingMembers()).containsExactly(restarted);
        group.startNode(1);
        group.checkReplication(values);
    }

    /** Meanwhile another process of the member may have started with the first peer, after an exclusion of the second. */
    @Test
    void waitingRunAsksTheFirstPeerAgainAfterTheSecondHasReplied() throws IOException {
        String first = group.addresses.get(1);
        String second = group.addresses.get(2);
        String unusedAddress = group.addresses.get(5);
        group.stopNode(0);
        group.contextListener = context -> context.redirectChannel(second, unusedAddress);
        group.startNode(0);
        RecoveryGuard guard = group.getRatisMember(0).getGuard();
        AWAIT.alias("the reply of node 1")
                .until(() -> guard.listPendingMembers().equals(Set.of(second)));

        group.nodes[0].context().redirectChannel(first, unusedAddress);
        group.nodes[0].context().redirectChannel(second, second);

        AWAIT.alias("the reply of node 2")
                .until(() -> !guard.listPendingMembers().contains(second));
        assertThat(guard.listPendingMembers()).containsExactly(first);
        group.nodes[0].context().redirectChannel(first, first);
        group.checkReplication(values);
    }

    private boolean isStoredBySecondProcess(String value) throws IOException {
        List<String> storedValues = new ArrayList<>();
        for (StoredSegment segment : StoredRaftLog.listSegments(root.resolve("second-machine/raft/test"))) {
            segment.readEntries(entry ->
                    storedValues.add(StateMachineAdapter.getCommand(entry).toStringUtf8()));
        }
        return storedValues.contains(value);
    }

    private static boolean isCommitted(CompletableFuture<ByteString> proposal) {
        return proposal.handle((_, failure) -> failure == null).join();
    }

    /** Returns the first process once the second, which has an empty disk, has a reply from both peers. */
    private Node moveAddress(int index) {
        Node superseded = group.nodes[index];
        supersededNodes.add(superseded);
        // Closes the listener, and keeps the streams.
        FieldSupport.EXTRACTION
                .fieldValue("server", Server.class, superseded.context())
                .shutdown();
        AWAIT.alias("the port")
                .ignoreExceptionsMatching(SupersededRunTest::isPortInUse)
                .until(() -> {
                    group.startNode(
                            index, group.addresses.subList(0, 3), new ListState(), root.resolve("second-machine"));
                    return true;
                });
        RecoveryGuard guard = group.getRatisMember(index).getGuard();
        AWAIT.alias("the replies").until(() -> guard.listPendingMembers().isEmpty());
        return superseded;
    }

    private static boolean isPortInUse(Throwable failure) {
        return failure instanceof IOException && failure.getMessage().startsWith("Failed to bind");
    }

    private void stopSupersededNodes() throws IOException {
        for (Node node : supersededNodes) {
            node.context().close();
            node.member().close();
        }
    }
}
