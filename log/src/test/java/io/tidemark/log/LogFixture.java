package io.tidemark.log;

import io.tidemark.api.cluster.Role;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Three log servers on loopback, with fake Raft groups and a fake sequencer whose listeners miss some cuts. */
final class LogFixture implements AutoCloseable {
    final FakeRaft raft = new FakeRaft();
    final List<NodeContext> nodes = new ArrayList<>();
    final List<String> addresses = new ArrayList<>();
    final FakeController controller;
    final RemoteLogClient client;

    private final NodeContext clientNode = openNode();
    private final List<LogServer> servers = new ArrayList<>();
    private final ScheduledExecutorService sequencer = Executors.newSingleThreadScheduledExecutor();
    private final Random random = new Random(1);
    private volatile boolean isSequencerPaused;

    LogFixture() throws IOException {
        for (int count = 0; count < 3; count++) {
            nodes.add(openNode());
            addresses.add(nodes.getLast().getConfig().getAddress());
        }
        controller = FakeController.createWithShards(2, addresses);
        raft.setLeader(addresses.getFirst(), null);
        nodes.forEach(node ->
                servers.add(LogServer.start(node, raft.getHost(node.getConfig().getAddress()), controller)));
        client = new RemoteLogClient(clientNode, controller);
        var _ = sequencer.scheduleWithFixedDelay(
                () -> {
                    if (!isSequencerPaused) {
                        controller.commitCut(2_000, random.nextInt(10) > 0);
                    }
                },
                0,
                2,
                TimeUnit.MILLISECONDS);
    }

    void pauseSequencer() throws Exception {
        sequencer.submit(() -> isSequencerPaused = true).get();
    }

    /** The first cut is {@code elapsedMicros} after the last one. */
    void resumeSequencer(long elapsedMicros) throws Exception {
        sequencer
                .submit(() -> {
                    controller.commitCut(elapsedMicros, true);
                    isSequencerPaused = false;
                })
                .get();
    }

    static NodeContext openNode() throws IOException {
        int port = ReservedPorts.reservePort();
        return new NodeContext(new NodeConfig(
                "node-" + port,
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                port,
                0,
                Path.of(""),
                List.of(),
                "",
                4,
                Settings.parseOverrides(Map.of())));
    }

    @Override
    public void close() throws IOException {
        client.close();
        sequencer.close();
        for (LogServer server : servers) {
            server.close();
        }
        clientNode.close();
        nodes.forEach(NodeContext::close);
    }
}
