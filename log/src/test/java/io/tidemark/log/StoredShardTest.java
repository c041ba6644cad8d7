package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.LogShard;
import io.tidemark.log.StoredShard.Numbering;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RatisHost;
import io.tidemark.raft.StoredRaftLog;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredShardTest {
    @TempDir
    Path directory;

    @Test
    void countsTheRecordsOfTheSnapshotAndOfTheEntriesWithoutDuplicates() throws IOException {
        List<Long> indexes = writeBatches(List.of(1, 2, 2, 3));

        assertThat(compareNumbering(indexes.get(1), 20)).isEqualTo(Numbering.EQUAL);
        assertThat(compareNumbering(indexes.get(3), 30)).isEqualTo(Numbering.EQUAL);
        assertThat(compareNumbering(indexes.get(3), 40)).isEqualTo(Numbering.DIFFERENT);
        assertThat(compareNumbering(indexes.get(0), 10)).isEqualTo(Numbering.DIFFERENT);
        assertThat(compareNumbering(indexes.get(3) + 1, 40)).isEqualTo(Numbering.UNKNOWN);
    }

    /** Writes batches of 10 records and a snapshot of the first two, and returns their indexes. */
    private List<Long> writeBatches(List<Integer> batchNumbers) throws IOException {
        NodeConfig config = new NodeConfig(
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
        FakeController controller = FakeController.createWithShards(1, List.of(config.getAddress()));
        List<Long> indexes = new ArrayList<>();
        try (NodeContext context = new NodeContext(config);
                ShardMember member = ShardMember.start(
                        controller.getLogShards().getFirst(), new RatisHost(context, _ -> {}), controller)) {
            Polling.createPoller(Duration.ofMinutes(1), Duration.ofMillis(20)).until(member.getRaftMember()::isLeader);
            for (int number : batchNumbers) {
                Batch batch = Batch.newBuilder()
                        .setFormatVersion(LogFormat.VERSION)
                        .setId(BatchId.newBuilder().setNumber(number))
                        .setRecordCount(10)
                        .build();
                member.getRaftMember().proposeEntry(batch.toByteString()).join();
            }
            StoredRaftLog.readEntries(directory.resolve("raft/log-0"), entry -> indexes.add(entry.index()));
            member.compactLog(indexes.get(1));
        }
        return indexes;
    }

    private Numbering compareNumbering(long sequencedIndex, long recordCount) throws IOException {
        return StoredShard.compareNumbering(
                directory.resolve("raft/log-0"),
                LogShard.newBuilder()
                        .setSequencedIndex(sequencedIndex)
                        .setNextSequence(recordCount)
                        .build());
    }
}
