package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ShardReport;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardComparisonTest {
    /** No command removes a shard, so one that the view lacks is never a remainder of the same history. */
    @Test
    void anOldDiskAndDirectoriesThatWereMovedAsideProveNoRollback(@TempDir Path directory) throws IOException {
        for (String name : List.of(
                "log-0/snapshot.1_3",
                "log-0.corrupt/snapshot.1_9",
                "log-7.corrupt/snapshot.1_9",
                "controller/snapshot.1_9",
                "log-7.members")) {
            Path file = directory.resolve("raft", name);
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
        // While the node was down, a shard was added and the log was truncated.
        FakeController controller = FakeController.createWithShards(2, List.of("a"));
        controller.reportShard(
                ShardReport.newBuilder().setLastIndex(5).setNextSequence(1).build());
        controller.commitCut(1, true);
        controller.truncateLog(controller.getLatestCut().getTs());

        assertThat(ShardComparison.findNewerShard(directory, controller)).isNull();
    }

    @Test
    void aShardIsNewerIfItIsCompactedBeyondTheTruncatedIndex(@TempDir Path directory) throws IOException {
        Path shardDirectory = Files.createDirectories(directory.resolve("raft/log-0"));
        // A shard that the controllers lack proves nothing without an entry.
        Files.createDirectories(directory.resolve("raft/log-1"));
        FakeController controller = FakeController.createWithShards(1, List.of("a"));
        assertThat(ShardComparison.findNewerShard(directory, controller)).isNull();

        Files.createFile(shardDirectory.resolve("snapshot.1_5"));
        assertThat(ShardComparison.findNewerShard(directory, controller)).isEqualTo(shardDirectory);

        controller.reportShard(
                ShardReport.newBuilder().setLastIndex(5).setNextSequence(1).build());
        controller.commitCut(1, true);
        assertThat(ShardComparison.findNewerShard(directory, controller)).isEqualTo(shardDirectory);

        controller.truncateLog(controller.getLatestCut().getTs());
        assertThat(ShardComparison.findNewerShard(directory, controller)).isNull();
    }
}
