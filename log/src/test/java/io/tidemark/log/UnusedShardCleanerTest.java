package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.GroupStatus;
import io.tidemark.api.proto.LogShard;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RatisHost;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnusedShardCleanerTest {
    private static final List<String> MEMBERS = List.of("log-0:1", "log-1:1", "log-2:1");
    private static final LogShard SHARD =
            LogShard.newBuilder().addAllMembers(MEMBERS).setSequencedIndex(7).build();

    @TempDir
    Path directory;

    private List<String> liveAddresses = MEMBERS;
    private final FakeController controller = new FakeController(1, 1) {
        @Override
        public CompletableFuture<ClusterStatus> getStatus() {
            return CompletableFuture.completedFuture(ClusterStatus.newBuilder()
                    .addRaftGroups(GroupStatus.newBuilder()
                            .setMembership(Memberships.getMembership(SHARD))
                            .addAllLiveAddresses(liveAddresses))
                    .build());
        }
    };

    @ParameterizedTest
    @ValueSource(strings = {"log-0", "log-0.corrupt"})
    void reportsTheFilesUntilTheirRecordsHaveExpiredAndAllMembersAreLive(String directoryName) throws IOException {
        Path file = directory.resolve("raft", directoryName, "log_inprogress_0");
        MoreFiles.createParentDirectories(file);
        Files.createFile(file);
        NodeConfig config = new NodeConfig(
                "spare",
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                0,
                0,
                directory,
                List.of(),
                "",
                1,
                Settings.parseOverrides(Map.of()));
        try (NodeContext context = new NodeContext(config)) {
            UnusedShardCleaner cleaner = new UnusedShardCleaner("spare:1", new RatisHost(context, _ -> {}), controller);
            controller.addReportContributor(cleaner::fillReport);
            LogShard truncatedShard =
                    SHARD.toBuilder().setSequencedIndex(9).setTruncatedIndex(7).build();

            cleaner.cleanShard(SHARD);
            liveAddresses = MEMBERS.subList(0, 2);
            cleaner.cleanShard(truncatedShard);
            assertThat(file).exists();
            assertThat(controller.buildReport().getErasedLogIndexesMap()).isEqualTo(Map.of(0, -1L));

            liveAddresses = MEMBERS;
            cleaner.cleanShard(truncatedShard);
            assertThat(file).doesNotExist();
            assertThat(controller.buildReport().getErasedLogIndexesMap()).isEmpty();
        }
    }
}
