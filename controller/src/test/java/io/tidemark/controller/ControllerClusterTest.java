package io.tidemark.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.RaftHost;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.RatisHost;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.TcpProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three controllers on real Raft and gRPC, in one process. */
@Timeout(120)
class ControllerClusterTest {
    @TempDir
    Path directory;

    private final List<Integer> ports = new ArrayList<>();
    private final Map<Integer, Member> members = new TreeMap<>();
    private final List<Throwable> raftFailures = new CopyOnWriteArrayList<>();
    private final ConditionFactory poller =
            Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(20)).ignoreExceptions();
    private NodeContext clientContext;
    private RemoteControllerClient client;

    private record Member(NodeContext context, ControllerServer server, RaftMember raft) {}

    @BeforeEach
    void startCluster() throws IOException {
        ports.addAll(ControllerFixtures.findFreePorts());
        for (int port : ports) {
            startMember(port);
        }
        clientContext = createContext(Role.BROKER, 0);
        client = RemoteControllerClient.connect(clientContext);
        // A starting member votes only after both others have replied, so a loss before that would be a second fault.
        poller.until(() -> members.values().stream().map(Member::raft).allMatch(raft -> raft.findLeader() != null));
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        clientContext.close();
        for (int port : List.copyOf(members.keySet())) {
            stopMember(port);
        }
        assertThat(raftFailures).isEmpty();
    }

    @Test
    void stateSurvivesLeaderLossAndFullRestart() throws Exception {
        ByteString cursorKey = client.getView().getCursorKey();
        Collection collection = client.submitCommand(ControllerFixtures.createCollection("tickets", 2))
                .get()
                .getCollection();
        assertThat(client.getView().findCollection("tickets")).isEqualTo(collection);

        int leaderPort = ports.stream()
                .filter(port -> members.get(port).raft().isLeader())
                .findFirst()
                .orElse(ports.getFirst());
        stopMember(leaderPort);
        assertThat(awaitFreshCut()).isGreaterThan(collection.getCreatedTs());
        assertThatThrownBy(() -> client.submitCommand(ControllerFixtures.createCollection("tickets", 3))
                        .get())
                .cause()
                .isInstanceOfSatisfying(
                        TidemarkException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.COLLECTION_EXISTS));

        for (int port : List.copyOf(members.keySet())) {
            stopMember(port);
        }
        for (int port : ports) {
            startMember(port);
        }
        long freshTs = awaitFreshCut();
        try (RemoteControllerClient newClient = RemoteControllerClient.connect(clientContext)) {
            assertThat(newClient.getView().getCursorKey()).isEqualTo(cursorKey);
            assertThat(newClient.getView().findCollection("tickets")).isEqualTo(collection);
            assertThat(newClient.getStatus().get().getLatestTs()).isGreaterThanOrEqualTo(freshTs);
        }
    }

    @Test
    void blockedSubscriberIsDisconnectedAndCatchesUp() throws Exception {
        try (NodeContext context = createContext(Role.INDEXER, 0);
                RemoteControllerClient blockedClient = RemoteControllerClient.connect(context)) {
            CompletableFuture<Void> release = new CompletableFuture<>();
            List<Cut> cuts = new CopyOnWriteArrayList<>();
            blockedClient.addCutListener(cut -> {
                cuts.add(cut);
                release.join();
            });
            // 24 MiB exceeds the flow-control window plus the send budget.
            String prefix = "x".repeat(1 << 20);
            for (int i = 0; i < 24; i++) {
                client.submitCommand(ControllerFixtures.createCollection(prefix + i, 1))
                        .get();
            }
            release.complete(null);
            while (blockedClient.getView().findCollection(prefix + 23) == null) {
                awaitFreshCut();
            }
            blockedClient.requestFreshCut().get();
            assertThat(IntStream.range(0, 24))
                    .allMatch(i -> blockedClient.getView().findCollection(prefix + i) != null);
            assertThat(IntStream.range(1, cuts.size()))
                    .as("a gap in the cuts shows the reconnection")
                    .anyMatch(i -> cuts.get(i).getPreviousTs() > cuts.get(i - 1).getTs());
        }
    }

    @Test
    void clientThatIsCutOffFromOnlyTheLeaderIsServed() throws Exception {
        String leader = awaitLeader();
        try (TcpProxy proxy = new TcpProxy(leader)) {
            proxy.setDropping(true);
            clientContext.redirectChannel(leader, proxy.getAddress());
            long cutTs = client.getView().getLatestCut().getTs();
            poller.until(() -> client.requestFreshCut().get() > cutTs);
        }
        try (TcpProxy proxy = new TcpProxy(leader)) {
            clientContext.redirectChannel(leader, proxy.getAddress());
            // The client closes the relayed stream within this time, and must then use the direct one.
            long targetTs = client.getView().getLatestCut().getTs() + 2_000_000;
            poller.until(() -> client.requestFreshCut().get() > targetTs);
        }
    }

    @Test
    void requestIsRelayedIfOnlyTheLeadersMessagesArrive() throws Exception {
        try (TcpProxy proxy = openLeaderProxy()) {
            long cutTs = awaitFreshCut();
            proxy.setDroppingRequests(true);

            assertThat(client.requestFreshCut().get()).isGreaterThan(cutTs);
        }
    }

    @Test
    void requestIsRelayedIfCutsArriveSteadilyButLate() throws Exception {
        try (TcpProxy proxy = openLeaderProxy();
                NodeContext context = createContext(Role.INDEXER, 0);
                RemoteControllerClient writer = RemoteControllerClient.connect(context)) {
            awaitFreshCut();
            // Each cut needs 250 ms, and all of them twice the timeout of a request.
            proxy.setBytesPerSecond(64 << 10);
            String prefix = "x".repeat(16 << 10);
            for (int i = 0; i < 40; i++) {
                writer.submitCommand(ControllerFixtures.createCollection(prefix + i, 1))
                        .get();
            }
            long cutTs = writer.getView().getLatestCut().getTs();

            assertThat(client.requestFreshCut().get()).isGreaterThan(cutTs);
        }
    }

    /** The successor can win the next election, and the client must then find a relay before it can write. */
    @Test
    @ExpectedFailure(bug = "successor_leads_behind_hung_connection", message = "the client's call to the successor")
    void clientReachesTheSuccessorOfAHungControllerOnceItHasRejoined() throws Exception {
        int port = ports.getFirst();
        String address = "127.0.0.1:" + port;
        try (TcpProxy proxy = new TcpProxy(address)) {
            clientContext.redirectChannel(address, proxy.getAddress());
            poller.until(() -> isReachable(address));
            proxy.stallConnections();
            stopMember(port);
            startMember(port);
            poller.until(() -> members.get(port).raft().findLeader() != null);

            // The second call would use a connection that was replaced during the first.
            assertThat(IntStream.range(0, 2).anyMatch(_ -> isReachable(address)))
                    .as("whether the client's call to the successor succeeds")
                    .isTrue();
        }
    }

    private boolean isReachable(String address) {
        try {
            return RaftServiceGrpc.newBlockingStub(clientContext.getChannel(address))
                    .withDeadlineAfter(Duration.ofSeconds(1))
                    .getMemberStatus(MemberStatusRequest.newBuilder()
                            .setGroupName(Memberships.CONTROLLER_GROUP_NAME)
                            .build())
                    .hasMembership();
        } catch (StatusRuntimeException _) {
            return false;
        }
    }

    private TcpProxy openLeaderProxy() throws IOException {
        String leader = awaitLeader();
        TcpProxy proxy = new TcpProxy(leader);
        clientContext.redirectChannel(leader, proxy.getAddress());
        return proxy;
    }

    private String awaitLeader() {
        return poller.until(() -> members.get(ports.getFirst()).raft().findLeader(), address -> address != null);
    }

    private long awaitFreshCut() throws InterruptedException {
        while (true) {
            try {
                return client.awaitFreshCut().get();
            } catch (ExecutionException e) {
                assertThat(e.getCause()).isInstanceOf(TidemarkException.class);
            }
        }
    }

    private NodeContext createContext(Role role, int port) throws IOException {
        String name = role.getWireName() + "-" + port;
        List<String> controllers = ports.stream()
                .map(controllerPort -> "127.0.0.1:" + controllerPort)
                .toList();
        return new NodeContext(ControllerFixtures.createConfig(
                name, Set.of(role), port, directory.resolve(name), controllers, Map.of()));
    }

    private void startMember(int port) throws IOException {
        NodeContext context = createContext(Role.CONTROLLER, port);
        RaftHost host = new RatisHost(context, raftFailures::add);
        AtomicReference<RaftMember> raft = new AtomicReference<>();
        ControllerServer server = ControllerServer.start(context, (membership, stateMachine) -> {
            raft.set(host.startMember(membership, stateMachine));
            return raft.get();
        });
        members.put(port, new Member(context, server, raft.get()));
    }

    private void stopMember(int port) throws IOException {
        Member member = members.remove(port);
        member.context().close();
        member.server().close();
    }
}
