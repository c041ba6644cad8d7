package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.tidemark.raft.RaftGroupFixture.ListState;
import io.tidemark.raft.RaftGroupFixture.Node;
import io.tidemark.raft.proto.ExcludeMemberRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 0 has two processes. Each peer can resolve its address to either of them. */
class SplitAddressTest {
    @TempDir
    Path root;

    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;
    private Node formerNode;
    private Server formerServer;

    @BeforeEach
    void moveAddress() throws IOException, InterruptedException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
        group.waitForLiveMembers();
        formerNode = group.nodes[0];
        cutLink(formerNode, 1);
        cutLink(formerNode, 2);
        FieldSupport.EXTRACTION
                .fieldValue("server", Server.class, formerNode.context())
                .shutdownNow()
                .awaitTermination();
        formerServer = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(FieldSupport.EXTRACTION.fieldValue("service", RaftRpcService.class, formerNode.host()))
                .build()
                .start();
        group.startNode(0, group.addresses.subList(0, 3), new ListState(), root.resolve("second-machine"));
        group.waitForValues(0, values.getFirst());
        group.waitForLiveMembers();
    }

    @AfterEach
    void stopGroup() throws IOException {
        formerServer.shutdownNow();
        formerNode.context().close();
        formerNode.member().close();
        group.close();
        assertThat(group.failures).isEmpty();
    }

    /** @param emptiedIndex the peer that restarts with an empty disk, or -1 */
    @ParameterizedTest
    @ValueSource(ints = {-1, 1, 2})
    void atMostOneProcessCommitsAfterBothPeersRestart(int emptiedIndex) throws IOException {
        RatisMember laterRun = findRun(group.nodes[0]);
        cutLink(group.nodes[0], 1);
        cutLink(group.nodes[0], 2);
        group.stopNode(1);
        group.stopNode(2);
        if (emptiedIndex >= 0) {
            group.deleteDisk(emptiedIndex);
        }
        group.contextListener =
                context -> context.redirectChannel(group.addresses.get(0), "127.0.0.1:" + formerServer.getPort());
        group.startNode(1);
        group.startNode(2);
        restoreLink(formerNode, 1);
        restoreLink(formerNode, 2);
        AWAIT.alias("a group with the former process")
                .until(() -> Stream.of(formerNode, group.nodes[1], group.nodes[2])
                        .map(SplitAddressTest::findRun)
                        .allMatch(run -> run != null && run.buildReport().getIsLive()));

        cutLink(formerNode, 2);
        cutLink(group.nodes[1], 2);
        cutLink(group.nodes[2], 1);
        cutLink(group.nodes[2], 0);
        assertThat(tryCommit("former", formerNode, findRun(formerNode), group.nodes[1]))
                .isTrue();
        restoreLink(group.nodes[2], 0);
        restoreLink(group.nodes[0], 2);

        assertThat(tryCommit("later", group.nodes[0], laterRun, group.nodes[2]))
                .as("whether the other process commits too, with the other peer")
                .isFalse();
        values.add("former");
        formerServer.shutdownNow();
        formerNode.context().close();
        for (int index = 0; index < 9; index++) {
            restoreLink(group.nodes[index / 3], index % 3);
        }
        group.checkReplication(values);
    }

    @Test
    @ExpectedFailure(bug = "exclusion_beside_second_process", message = "whether the former process commits too")
    void exclusionOfAMemberThatIsOnlyCutOffCreatesNoSecondMajority() {
        RatisMember laterRun = findRun(group.nodes[0]);
        cutLink(group.nodes[0], 1);
        cutLink(group.nodes[1], 2);
        cutLink(group.nodes[2], 1);
        RatisMember supersededRun = findRun(formerNode);
        group.nodes[1].context().redirectChannel(group.addresses.get(0), "127.0.0.1:" + formerServer.getPort());
        restoreLink(formerNode, 1);
        assertThat(tryCommit("later", group.nodes[0], laterRun, group.nodes[2])).isTrue();
        RatisMember formerRun = AWAIT.alias("the former process's wait for node 2")
                .until(
                        () -> findRun(formerNode),
                        run -> run != null
                                && !run.equals(supersededRun)
                                && run.getGuard().listPendingMembers().equals(Set.of(group.addresses.get(2))));

        var _ = RaftServiceGrpc.newBlockingStub(group.nodes[1].context().getChannel(group.addresses.get(0)))
                .excludeMember(ExcludeMemberRequest.newBuilder()
                        .setAddress(group.addresses.get(2))
                        .build());

        assertThat(tryCommit("former", formerNode, formerRun, group.nodes[1]))
                .as("whether the former process commits too")
                .isFalse();
    }

    /** Returns false once {@code run} has ended. The next run waits for the peer that its process cannot reach. */
    private static boolean tryCommit(String value, Node node, RatisMember run, Node peer) {
        AWAIT.alias("the commit of " + value + ", or the end of the run")
                .until(() -> !run.equals(findRun(node))
                        || Stream.of(node, peer)
                                .anyMatch(candidate -> candidate.member().isLeader()
                                        && candidate
                                                .member()
                                                .proposeEntry(ByteString.copyFromUtf8(value))
                                                .handle((_, failure) -> failure == null)
                                                .join()));
        return run.equals(findRun(node));
    }

    private static RatisMember findRun(Node node) {
        return ((GroupSupervisor) node.member()).findMember();
    }

    /** No node listens at the last address. */
    private void cutLink(Node caller, int recipientIndex) {
        caller.context().redirectChannel(group.addresses.get(recipientIndex), group.addresses.get(5));
    }

    private void restoreLink(Node caller, int recipientIndex) {
        caller.context().redirectChannel(group.addresses.get(recipientIndex), group.addresses.get(recipientIndex));
    }
}
