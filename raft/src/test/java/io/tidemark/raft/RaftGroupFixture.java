package io.tidemark.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** Three members on loopback sockets that replicate a list of strings, and addresses for three more. */
final class RaftGroupFixture implements AutoCloseable {
    static final ConditionFactory AWAIT = Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(20));

    final List<String> addresses = new ArrayList<>();
    final Node[] nodes = new Node[6];
    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Path root;

    record Node(NodeContext context, RatisHost host, RaftMember member, ListState state) {}

    static final class ListState implements ReplicatedStateMachine {
        final List<String> values = new CopyOnWriteArrayList<>();
        volatile long term;
        volatile long index;

        @Override
        public ByteString applyEntry(long term, long index, ByteString command) {
            this.term = term;
            this.index = index;
            values.add(command.toStringUtf8());
            return command;
        }

        @Override
        public void restoreState(long term, long index, ByteString state) {
            this.term = term;
            this.index = index;
            values.clear();
            values.addAll(Arrays.asList(state.toStringUtf8().split(",", -1)));
        }
    }

    RaftGroupFixture(Path root) throws IOException {
        this.root = root;
        // Below the ephemeral range, so that no outgoing connection takes the port of a stopped member.
        for (int port = 9_000 + (int) (ProcessHandle.current().pid() % 100) * 10;
                addresses.size() < nodes.length;
                port++) {
            if (isPortFree(port)) {
                addresses.add("127.0.0.1:" + port);
            }
        }
        for (int index = 0; index < 3; index++) {
            startNode(index);
        }
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException exception) {
            return false;
        }
    }

    Path getDirectory(int index) {
        return root.resolve("node-" + index);
    }

    /** Every node starts with the first three addresses, whatever the members are by then. */
    void startNode(int index) throws IOException {
        startNode(index, addresses.subList(0, 3));
    }

    void startNode(int index, List<String> commandLineAddresses) throws IOException {
        int port = Integer.parseInt(addresses.get(index).substring("127.0.0.1:".length()));
        NodeContext context = new NodeContext(new NodeConfig(
                "node-" + index,
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                port,
                0,
                getDirectory(index),
                addresses,
                "",
                1,
                Settings.parseOverrides(Map.of())));
        ListState state = new ListState();
        RatisHost host = new RatisHost(context, failures::add);
        nodes[index] = new Node(
                context,
                host,
                host.startMember(
                        Memberships.createMembership("test", Memberships.UNCONFIRMED_VERSION, commandLineAddresses),
                        state),
                state);
    }

    void stopNode(int index) throws IOException {
        if (nodes[index] != null) {
            nodes[index].context().close();
            nodes[index].member().close();
            nodes[index] = null;
        }
    }

    void deleteDisk(int index) throws IOException {
        MoreFiles.deleteRecursively(getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    void copyDisk(int index, Path targetDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(getDirectory(index))) {
            for (Path path : paths.toList()) {
                Files.copy(path, targetDirectory.resolve(getDirectory(index).relativize(path)));
            }
        }
    }

    int findLeader() {
        for (int index = 0; index < nodes.length; index++) {
            if (nodes[index] != null && nodes[index].member().isLeader()) {
                return index;
            }
        }
        return -1;
    }

    /** A candidacy that the member's own guard refuses counts once for each other member. */
    long countDecidedVotes(int index) {
        return ((GroupSupervisor) nodes[index].member()).findMember().getGuard().getDecidedVoteCount();
    }

    int waitForLeader() {
        return AWAIT.alias("a leader").until(this::findLeader, leader -> leader >= 0);
    }

    /** Retries through elections, so a value can be appended more than once. */
    void appendValue(String value) {
        AWAIT.alias("the commit of " + value).until(() -> {
            int leader = findLeader();
            return leader >= 0
                    && nodes[leader]
                            .member()
                            .proposeEntry(ByteString.copyFromUtf8(value))
                            .handle((result, failure) -> failure == null)
                            .join();
        });
    }

    void waitForValues(int index, String... expected) {
        AWAIT.alias("node " + index + " to apply " + List.of(expected))
                .until(() ->
                        nodes[index].state().values.stream().distinct().toList().equals(List.of(expected)));
    }

    @Override
    public void close() throws IOException {
        for (int index = 0; index < nodes.length; index++) {
            stopNode(index);
        }
    }
}
