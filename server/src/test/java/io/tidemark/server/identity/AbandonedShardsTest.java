package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.proto.Batch;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.MembershipFile;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.RatisHost;
import io.tidemark.raft.ReplicatedStateMachine;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.ReservedPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The node's disk has one shard, with a write that the controllers have not sequenced. */
@Timeout(120)
class AbandonedShardsTest {
    private static final ConditionFactory AWAIT = Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(20));
    private static final long COMMIT_DEADLINE_TS = 30;

    @TempDir
    Path directory;

    private NodeConfig config;
    private Path shardDirectory;
    private List<LogShard> shards = List.of();
    private final FakeController controller = new FakeController(1, 1) {
        @Override
        public List<LogShard> getLogShards() {
            return shards;
        }

        @Override
        public synchronized CompletableFuture<CommandResult> submitCommand(Command command) {
            commands.add(command);
            return CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
        }
    };

    @BeforeEach
    void writeShard() throws Exception {
        config = new NodeConfig(
                "log",
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                ReservedPorts.reservePort(),
                0,
                directory,
                List.of(),
                "",
                1,
                Settings.parseOverrides(Map.of()));
        shardDirectory = directory.resolve("raft/log-0");
        setShard(config.getAddress(), 0);
        try (NodeContext context = new NodeContext(config);
                RaftMember member = new RatisHost(context, _ -> {})
                        .startMember(Memberships.getMembership(shards.getFirst()), new EmptyStateMachine())) {
            AWAIT.until(member::isLeader);
            member.proposeEntry(Batch.newBuilder()
                            .setCommitDeadlineTs(COMMIT_DEADLINE_TS)
                            .build()
                            .toByteString())
                    .get();
        }
    }

    @Test
    void anUnknownShardIsDeletedOnlyAfterAConfirmedRestore() throws Exception {
        shards = List.of();
        assertThatThrownBy(() -> new AbandonedShards(config, controller).checkShards(false))
                .hasMessageContaining("a log shard that the controllers lack");
        assertThat(shardDirectory).isNotEmptyDirectory();
        assertDeletion();
    }

    @Test
    void aShardThatWasCreatedAgainStartsEmpty() throws Exception {
        setShard(config.getAddress(), -1);
        assertDeletion();
    }

    @Test
    void aMemberThatJoinedAfterTheBackupDeletesItsCopy() throws Exception {
        setShard("replaced:1", 0);
        assertDeletion();
    }

    @Test
    void aCopyWithLaterMembersIsRefused() throws Exception {
        new MembershipFile(directory.resolve("raft"), "log-0")
                .writeMembership(Memberships.createMembership("log-0", 2, List.of(config.getAddress(), "added:1")));
        assertRefusal("its members have changed");
    }

    @Test
    void aCopyThatHasCompactedUnflushedEntriesIsRefused() throws Exception {
        Files.createFile(shardDirectory.resolve("snapshot.1_5"));
        setShard(config.getAddress(), 5);
        checkAbandonedDisk();

        controller.reportShard(
                ShardReport.newBuilder().setLastIndex(5).setNextSequence(1).build());
        controller.commitCut(1, true);
        assertRefusal("compacted beyond the backup");
        assertThatThrownBy(() -> new AbandonedShards(config, controller).checkShards(false))
                .as("the check of a disk without a write after the backup")
                .hasMessageContaining("compacted beyond the backup");
    }

    @Test
    void aCopyThatHasCompactedUnsequencedEntriesIsRefused() throws Exception {
        Files.createFile(shardDirectory.resolve("snapshot.1_5"));

        assertRefusal("compacted beyond the backup");
    }

    @Test
    void aCopyThatHasCompactedFlushedEntriesIsRefusedForAPinAndNeverTruncatesTheLog() throws Exception {
        Files.createFile(shardDirectory.resolve("snapshot.1_5"));
        setShard(config.getAddress(), 5);
        controller.reportShard(
                ShardReport.newBuilder().setLastIndex(5).setNextSequence(1).build());
        controller.commitCut(1, true);
        long cutTs = controller.getLatestCut().getTs();
        controller.setManifest(controller.getManifest(0).toBuilder().setFlushedTs(cutTs));
        controller.pins.put(
                "feed",
                Pin.newBuilder()
                        .setPinId("feed")
                        .setSnapshotTs(1)
                        .setHoldsChanges(true)
                        .build());

        assertRefusal("pin feed holds");

        controller.pins.clear();
        checkAbandonedDisk();
        assertThat(controller.commands)
                .as("the commands sent to the controllers")
                .isEmpty();
    }

    @Test
    void aMemberWaitsUntilItsAbandonedWritesAreVoid() throws Exception {
        FutureTask<Long> startTs = new FutureTask<>(() -> {
            checkAbandonedDisk();
            return controller.getLatestCut().getTs();
        });
        Thread.startVirtualThread(startTs);
        AWAIT.until(() -> {
            controller.advanceTimestamp(1);
            return startTs.isDone();
        });

        assertThat(startTs.get()).isGreaterThanOrEqualTo(COMMIT_DEADLINE_TS);
        assertThat(shardDirectory).isNotEmptyDirectory();
    }

    private void setShard(String member, long sequencedIndex) {
        shards = List.of(LogShard.newBuilder()
                .addMembers(member)
                .setSequencedIndex(sequencedIndex)
                .build());
    }

    private void checkAbandonedDisk() throws Exception {
        new AbandonedShards(config, controller).checkShards(true);
    }

    private void assertDeletion() throws Exception {
        checkAbandonedDisk();
        assertThat(shardDirectory).doesNotExist();
        assertThat(directory.resolve("raft/log-0.members")).doesNotExist();
    }

    private void assertRefusal(String expectedReason) {
        assertThatThrownBy(this::checkAbandonedDisk).hasMessageContaining(expectedReason);
        assertThat(shardDirectory).isNotEmptyDirectory();
    }

    static final class EmptyStateMachine implements ReplicatedStateMachine {
        @Override
        public ByteString applyEntry(long term, long index, ByteString command) {
            return ByteString.EMPTY;
        }

        @Override
        public void restoreState(long term, long index, ByteString state) {}
    }
}
