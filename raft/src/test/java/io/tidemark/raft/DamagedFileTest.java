package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No damaged, empty or missing file keeps a member out of its group. */
class DamagedFileTest {
    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft-meta", "sm"})
    void memberStartsWithoutAFile(String name) throws IOException {
        group.stopNode(0);
        Files.delete(group.listFiles(0, name).getFirst());
        group.startNode(0);
        group.checkReplication(values);
    }

    @Test
    void memberStartsWithAnEmptyOpenSegment() throws IOException {
        group.stopNode(0);
        Path segment = Files.write(group.listFiles(0, "log_inprogress_.*").getFirst(), new byte[0]);
        StoredRaftLog.readCommands(group.getDirectory(0), _ -> {});
        assertThat(segment).exists();
        group.startNode(0);
        group.checkReplication(values);
    }

    @Test
    void damagedConfigurationThatStillParsesIsNotUsed() throws IOException {
        // An entry of a new term would replace the configuration.
        group.moveLeadership(1);
        group.checkReplication(values);
        group.stopNode(0);
        Path path = group.listFiles(0, "raft-meta\\.conf").getFirst();
        LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(path)).toBuilder();
        entry.setIndex(entry.getIndex() ^ 64)
                .getConfigurationEntryBuilder()
                .getPeersBuilder(2)
                .setId(KnownMembership.toPeer(6).getId().toByteString());
        Files.write(path, entry.build().toByteArray());
        group.startNode(0);
        RaftGroupFixture.AWAIT
                .alias("the committed configuration")
                .until(() -> group.getRatisMember(0).buildReport().getIsConfigured());
    }

    @Test
    void followerCatchesUpDespiteADamagedSegmentOfTheRunningLeader() throws IOException {
        int follower = (group.waitForLeader() + 1) % 3;
        group.stopNode(follower);
        // More segments than the leader caches.
        for (int count = 0; count < 6; count++) {
            values.add("large-" + count);
            group.appendValue(values.getLast() + " ".repeat(RaftMember.LOG_SEGMENT_BYTES / 2));
        }
        for (Path path : group.listFiles(group.waitForLeader(), "log_\\d+-\\d+")) {
            flipLastBit(path);
        }
        group.startNode(follower);
        group.checkReplication(values);
    }

    @Test
    void emptyMemberRebuildsDespiteADamagedSnapshotOfTheRunningLeader() throws IOException {
        // A new term closes the first segment, so that the compaction deletes it.
        int rebuilt = group.waitForLeader();
        group.stopNode(rebuilt);
        group.deleteDisk(rebuilt);
        group.checkReplication(values);
        for (int index : group.listRunningNodes()) {
            group.compactLog(index);
        }
        flipLastBit(group.listFiles(group.waitForLeader(), "snapshot\\..*").getFirst());
        group.startNode(rebuilt);
        group.checkReplication(values);
    }

    private static void flipLastBit(Path path) throws IOException {
        byte[] content = Files.readAllBytes(path);
        content[content.length - 1] ^= 1;
        Files.write(path, content);
    }
}
