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
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RatisHost;
import io.tidemark.testsupport.ExpectedFailure;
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
    void aRestartedNodeReportsALostWriteUntilTheOperatorDeletesTheCheckpoints() throws Exception {
        Path catalog = Files.createFile(directory.resolve("store/catalog-0000000000000001"));
        recordWrite(Role.KEYWORD_READER);
        recordWrite(Role.INDEXER);
        closeResources(nodeResources);
        restoreController();

        FutureTask<Boolean> readerStart = startReaderGuardAsync();
        ControllerClient broker = connectNode(Role.BROKER);
        AWAIT.until(() -> broker.getView().getRollbackReporter().equals("keyword-reader"));
        try (RemoteControllerClient indexer = connectNode(Role.INDEXER)) {
            assertThatThrownBy(() -> startGuard(Role.INDEXER, indexer))
                    .hasMessageContainingAll("that the controllers lack", "All controllers are lost");
        }
        assertThat(readerStart).isNotDone();

        Files.delete(catalog);
        startGuard(Role.INDEXER, connectNode(Role.INDEXER));
        assertThat(readerStart.get()).isTrue();
        AWAIT.until(() -> broker.getView().getRollbackReporter().isEmpty());
    }

    @Test
    void anIndexerConfirmsTheReturnToABackupWithoutAMarker() throws Exception {
        Path store = directory.resolve("store");
        MoreFiles.deleteDirectoryContents(store, RecursiveDeleteOption.ALLOW_INSECURE);
        StoreOwnershipTest.commitSegment(connectNode(Role.INDEXER), store, 1);
        stopCluster();
        copyDirectory("controller", "backup");
        startController();
        recordWrite(Role.KEYWORD_READER);
        closeResources(nodeResources);
        restoreController();

        ControllerClient indexer = connectNode(Role.INDEXER);
        startGuard(Role.INDEXER, indexer);

        assertThat(indexer.getView().getEpochHistory().getRestoreVersion()).isPositive();
        startGuard(Role.KEYWORD_READER, connectNode(Role.KEYWORD_READER));
    }

    @Test
    void anIndexerConfirmsTheReturnToABackupWithoutAMarkerOrASegment() throws Exception {
        stopCluster();
        for (String name : List.of("store", "controller")) {
            MoreFiles.deleteDirectoryContents(directory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        startController();
        connectNode(Role.BROKER).requestFreshCut().get();
        stopCluster();
        copyDirectory("controller", "backup");
        startController();
        recordWrite(Role.INDEXER);
        closeResources(nodeResources);
        restoreController();

        ControllerClient indexer = connectNode(Role.INDEXER);
        startGuard(Role.INDEXER, indexer);

        assertThat(indexer.getView().getEpochHistory().getRestoreVersion()).isPositive();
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
    void anEmptyIndexerWithASlowClockConfirmsASecondReturnToABackup() throws Exception {
        confirmSecondRestoreWithSlowClock();

        assertThat(tryStartReader()).as("the start of the reader").isTrue();
    }

    @Test
    @ExpectedFailure(bug = "slow_clock_restore_not_confirmed", message = "the start of the reader")
    void aConfirmationWithASlowClockReleasesANodeAfterARestartOfTheControllers() throws Exception {
        confirmSecondRestoreWithSlowClock();
        stopCluster();
        startController();

        assertThat(tryStartReader()).as("the start of the reader").isTrue();
    }

    private void confirmSecondRestoreWithSlowClock() throws Exception {
        confirmRestore(Duration.ofHours(1));
        recordWrite(Role.KEYWORD_READER);
        closeResources(nodeResources);
        restoreController();

        startGuard(Role.INDEXER, connectNode(Role.INDEXER));
    }

    @Test
    void aRollbackToAnEarlierConfirmationIsRefused() throws Exception {
        confirmRestore(Duration.ZERO);
        stopCluster();
        copyDirectory("controller", "backup");
        startController();
        confirmRestore(Duration.ZERO);
        recordWrite(Role.KEYWORD_READER);
        closeResources(nodeResources);
        restoreController();

        assertThat(tryStartReader()).isFalse();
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
        Files.createFile(directory.resolve("store/catalog-0000000000000001"));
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

    private FutureTask<Boolean> startReaderGuardAsync() throws IOException {
        RollbackGuard readerGuard = createGuard(Role.KEYWORD_READER, connectNode(Role.KEYWORD_READER));
        FutureTask<Boolean> readerStart = new FutureTask<>(() -> {
            readerGuard.awaitCurrentControllers(Duration.ZERO);
            return true;
        });
        nodeResources.push(Thread.startVirtualThread(readerStart)::interrupt);
        return readerStart;
    }

    private void confirmRestore(Duration clockOffset) throws Exception {
        long unixTimeMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + clockOffset.toMillis());
        connectNode(Role.BROKER)
                .submitCommand(
                        Command.newBuilder().setConfirmRestore(unixTimeMicros).build())
                .get();
    }

    /** Waits until the reader has either started or reported a rollback. */
    private boolean tryStartReader() throws Exception {
        FutureTask<Boolean> readerStart = startReaderGuardAsync();
        ControllerClient broker = connectNode(Role.BROKER);
        AWAIT.until(() ->
                readerStart.isDone() || broker.getView().getRollbackReporter().equals("keyword-reader"));
        return readerStart.isDone() && readerStart.get();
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
