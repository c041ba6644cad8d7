package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.controller.ControllerServer;
import io.tidemark.controller.RemoteControllerClient;
import io.tidemark.log.proto.Batch;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RatisHost;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real controller returns to a copy of its disk from before each test. */
@Timeout(120)
class RollbackGuardTest {
    private static final ConditionFactory AWAIT = Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(20));

    @TempDir
    Path directory;

    private int controllerPort;
    private final Deque<AutoCloseable> controllerResources = new ArrayDeque<>();
    private final Deque<AutoCloseable> nodeResources = new ArrayDeque<>();

    @BeforeEach
    void backUpController() throws Exception {
        controllerPort = ReservedPorts.reservePort();
        startController();
        new StoreOwnership(createConfig(Role.INDEXER), connectNode(Role.INDEXER)).openForWriting();
        stopCluster();
        copyDirectory("controller", "backup");
        startController();
    }

    @AfterEach
    void stopCluster() throws Exception {
        closeResources(nodeResources);
        closeResources(controllerResources);
    }

    @Test
    void aRestartedNodeReportsALostWriteUntilItsDiskIsEmptied() throws Exception {
        recordWrite(Role.KEYWORD_READER);
        recordWrite(Role.INDEXER);
        closeResources(nodeResources);
        restoreController();

        FutureTask<Boolean> readerStart = startGuardAsync(Role.KEYWORD_READER);
        ControllerClient broker = connectNode(Role.BROKER);
        AWAIT.until(() -> broker.getView().getRollbackReporter().equals("keyword-reader"));
        try (RemoteControllerClient indexer = connectNode(Role.INDEXER)) {
            assertThatThrownBy(() -> startGuard(Role.INDEXER, indexer))
                    .hasMessageContainingAll("that the controllers lack", "All controllers are lost");
        }
        assertThat(readerStart).isNotDone();

        stopCluster();
        emptyDisk(Role.INDEXER);
        startController();
        startGuard(Role.INDEXER, connectNode(Role.INDEXER));
        assertThat(tryStartNode(Role.KEYWORD_READER))
                .as("the start on a newer disk")
                .isFalse();

        closeResources(nodeResources);
        emptyDisk(Role.KEYWORD_READER);
        startGuard(Role.KEYWORD_READER, connectNode(Role.KEYWORD_READER));
        ControllerClient restartedBroker = connectNode(Role.BROKER);
        AWAIT.until(() -> restartedBroker.getView().getRollbackReporter().isEmpty());
    }

    @Test
    void aLogNodeReportsAShardThatTheControllersLack() throws Exception {
        StoredShardFixture.writeShard(
                createConfig(Role.LOG).dataDirectory(),
                Batch.newBuilder().setRecordCount(1).build());

        assertThat(tryStartNode(Role.LOG)).isFalse();
        assertThat(directory.resolve("log/raft/log-0")).isNotEmptyDirectory();
    }

    @Test
    void aNodeThatKeptItsDiskMakesControllersWithASlowClockSkipTheAbandonedTimestamps() throws Exception {
        ControllerClient broker = connectNode(Role.BROKER);
        startGuard(Role.BROKER, broker);
        long backupTs =
                broker.getView().getEpochHistory().getEpochsList().getLast().getAfterTs();
        // Puts the history that is then abandoned an hour ahead of the wall clock.
        long startTs = broker.requestFreshCut().get();
        broker.submitCommand(Command.newBuilder()
                        .setReportAbandonedRange(TimestampRange.newBuilder()
                                .setAfterTs(startTs)
                                .setBeforeTs(startTs + TimeUnit.HOURS.toMicros(1)))
                        .build())
                .get();
        long abandonedTs = broker.requestFreshCut().get();
        LastCutFile file = new LastCutFile(
                createConfig(Role.BROKER).dataDirectory(), broker.getView().getCursorKey());
        AWAIT.until(() -> file.readHistory().getLatestTs() >= abandonedTs);
        closeResources(nodeResources);
        restoreController();

        ControllerClient restarted = connectNode(Role.BROKER);
        long repeatedTs = restarted.requestFreshCut().get();
        assertThat(repeatedTs).isLessThan(abandonedTs);
        startGuard(Role.BROKER, restarted);

        long latestTs = restarted.getView().getLatestCut().getTs();
        EpochHistory history = restarted.getView().getEpochHistory();
        assertThat(latestTs).isGreaterThan(abandonedTs);
        assertThat(List.of(backupTs, repeatedTs, abandonedTs, latestTs))
                .filteredOn(ts -> Epochs.findUnskippedTs(history, ts) == ts)
                .containsExactly(backupTs, latestTs);
    }

    @Test
    void aRunningNodeReportsALostWriteThatNoManifestHas() throws Exception {
        ControllerClient reader = recordWrite(Role.KEYWORD_READER);
        restoreController();

        ControllerClient broker = connectNode(Role.BROKER);
        AWAIT.until(() -> broker.getView().getRollbackReporter().equals("keyword-reader"));
        assertThat(reader.getView().findCollection("keyword-reader")).isNotNull();
    }

    @Test
    void aRollbackThatLosesNoWriteIsAccepted() throws Exception {
        recordWrite(Role.INDEXER);
        stopCluster();
        copyDirectory("controller", "backup");
        startController();
        startGuard(Role.INDEXER, connectNode(Role.INDEXER));
        closeResources(nodeResources);
        restoreController();

        ControllerClient indexer = connectNode(Role.INDEXER);
        startGuard(Role.INDEXER, indexer);
        assertThat(indexer.getView().findCollection("indexer")).isNotNull();
        assertThat(indexer.getView().getEpochHistory().getAbandonedRangesList()).isEmpty();
    }

    @CanIgnoreReturnValue
    private ControllerClient recordWrite(Role role) throws Exception {
        ControllerClient node = connectNode(role);
        startGuard(role, node);
        long ts = node.submitCommand(Command.newBuilder()
                        .setCreateCollection(CreateCollection.newBuilder()
                                .setName(role.getWireName())
                                .setPartitionCount(1))
                        .build())
                .get()
                .getTs();
        LastWriteFile file = new LastWriteFile(
                createConfig(role).dataDirectory(), node.getView().getCursorKey());
        AWAIT.until(() -> file.readPosition().getTs() == ts);
        return node;
    }

    private FutureTask<Boolean> startGuardAsync(Role role) throws IOException {
        RollbackGuard guard = createGuard(role, connectNode(role));
        FutureTask<Boolean> start = new FutureTask<>(() -> {
            guard.awaitCurrentControllers(Duration.ZERO);
            return true;
        });
        nodeResources.push(Thread.startVirtualThread(start)::interrupt);
        return start;
    }

    /** Waits until the node has either started or reported a rollback. */
    private boolean tryStartNode(Role role) throws Exception {
        FutureTask<Boolean> start = startGuardAsync(role);
        ControllerClient broker = connectNode(Role.BROKER);
        AWAIT.until(
                () -> start.isDone() || broker.getView().getRollbackReporter().equals(role.getWireName()));
        return start.isDone() && start.get();
    }

    private void emptyDisk(Role role) throws IOException {
        MoreFiles.deleteDirectoryContents(createConfig(role).dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void startGuard(Role role, ControllerClient node) throws Exception {
        createGuard(role, node).awaitCurrentControllers(Duration.ofMinutes(1));
    }

    private RollbackGuard createGuard(Role role, ControllerClient node) throws IOException {
        RollbackGuard guard = new RollbackGuard(createConfig(role), node);
        nodeResources.push(guard);
        return guard;
    }

    private RemoteControllerClient connectNode(Role role) throws IOException {
        NodeContext context = new NodeContext(createConfig(role));
        nodeResources.push(context);
        RemoteControllerClient client = RemoteControllerClient.connect(context);
        nodeResources.push(client);
        return client;
    }

    private void startController() throws IOException {
        NodeContext context = new NodeContext(createConfig(Role.CONTROLLER));
        controllerResources.push(context);
        controllerResources.push(ControllerServer.start(context, new RatisHost(context, _ -> {})));
    }

    private void restoreController() throws Exception {
        closeResources(controllerResources);
        copyDirectory("backup", "controller");
        startController();
    }

    private static void closeResources(Deque<AutoCloseable> resources) throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    private void copyDirectory(String sourceName, String targetName) throws IOException {
        Path source = directory.resolve(sourceName);
        Path target = Files.createDirectories(directory.resolve(targetName));
        MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private NodeConfig createConfig(Role role) throws IOException {
        return new NodeConfig(
                role.getWireName(),
                Set.of(role),
                "",
                "127.0.0.1",
                role == Role.CONTROLLER ? controllerPort : 0,
                0,
                Files.createDirectories(directory.resolve(role.getWireName())),
                List.of("127.0.0.1:" + controllerPort),
                directory.resolve("store").toString(),
                1,
                Settings.parseOverrides(Map.of()));
    }
}
