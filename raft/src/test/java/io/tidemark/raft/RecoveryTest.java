package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.raft.proto.ExcludeMemberRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
    @TempDir
    Path root;

    RaftGroupFixture group;

    @BeforeEach
    void startGroup() throws Exception {
        group = new RaftGroupFixture(root);
        group.appendValue("first");
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first");
        }
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void oldDiskAndLaggingMemberCannotElectALeader() throws Exception {
        group.stopNode(1);
        Path oldDisk = root.resolve("old-disk");
        group.copyDisk(1, oldDisk);
        group.startNode(1);
        group.appendValue("second");
        group.waitForValues(1, "first", "second");
        group.stopNode(2);
        group.appendValue("third");
        group.stopNode(0);
        group.stopNode(1);
        group.deleteDisk(1);
        Files.move(oldDisk, group.getDirectory(1));

        group.startNode(1);
        group.startNode(2);
        // An election timeout is at least 200 ms, so this covers 2 s of candidacies on a machine of any speed.
        RaftGroupFixture.AWAIT.alias("10 candidacies of each member").until(() -> {
            assertThat(group.findLeader()).isEqualTo(-1);
            return Math.min(group.countDecidedVotes(1), group.countDecidedVotes(2)) >= 10 * 2;
        });

        group.startNode(0);
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first", "second", "third");
        }
    }

    @Test
    void emptyFollowerCatchesUpUnderAnIdleLeader() throws Exception {
        int follower = (group.waitForLeader() + 1) % 3;
        group.stopNode(follower);
        group.deleteDisk(follower);
        group.startNode(follower);
        group.waitForValues(follower, "first");
    }

    @Test
    void emptyMemberInstallsASnapshotAndRestartsFromIt() throws Exception {
        String largeValue = "x".repeat(9 << 20);
        group.appendValue(largeValue);
        group.appendValue("third");
        group.appendValue("fourth");
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first", largeValue, "third", "fourth");
        }
        // A follower that still lagged would receive the leader's snapshot instead of those values.
        for (int index = 0; index < 3; index++) {
            var state = group.nodes[index].state();
            group.nodes[index].member().compactLog(state.term, state.index, ByteString.copyFromUtf8("compacted"));
        }
        group.appendValue("fifth");
        group.stopNode(0);
        group.deleteDisk(0);
        group.startNode(0);
        group.waitForValues(0, "compacted", "fifth");

        group.stopNodes();
        for (int index = 0; index < 3; index++) {
            group.startNode(index);
        }
        group.appendValue("sixth");
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "compacted", "fifth", "sixth");
        }
    }

    /** The flight recorder reports each fsync with its path, so this needs no power loss. */
    @Test
    void installedSnapshotAndItsDirectoriesAreSynced() throws Exception {
        compactIntoClosedSegment("installed");
        group.stopNode(0);
        group.deleteDisk(0);
        Path recordingFile = root.resolve("fsyncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            group.startNode(0);
            // The leader sends this entry only after the reply to the snapshot.
            group.appendValue("last");
            group.waitForValues(0, "installed", "last");
            recording.dump(recordingFile);
        }

        Path snapshot = listPaths(group.getDirectory(0)).stream()
                .filter(path -> path.getFileName().toString().matches("snapshot\\.\\d+_\\d+"))
                .findFirst()
                .orElseThrow();
        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> Path.of(event.getString("path")).normalize())
                .contains(snapshot, snapshot.getParent(), snapshot.getParent().getParent());
    }

    @Test
    void restartPrefersALaterOwnSnapshotToAnInstalledOne() throws Exception {
        compactIntoClosedSegment("installed");
        group.stopNode(0);
        group.deleteDisk(0);
        group.startNode(0);
        group.waitForValues(0, "installed");
        compactIntoClosedSegment("own");
        group.appendValue("last");

        group.stopNode(0);
        group.startNode(0);
        assertThat(group.nodes[0].state().values).startsWith("own");
        group.waitForValues(0, "own", "last");
    }

    @Test
    void memberWhoseSnapshotIsMissingCopiesTheLeader() throws Exception {
        compactIntoClosedSegment("compacted");
        group.appendValue("last");
        group.stopNode(0);
        for (Path path : listPaths(group.getDirectory(0))) {
            if (path.getFileName().toString().startsWith("snapshot.")) {
                Files.delete(path);
            }
        }
        group.startNode(0);
        group.waitForValues(0, "compacted", "last");
    }

    /** Only closed segments are deleted, and a value above the segment size closes one. */
    private void compactIntoClosedSegment(String snapshot) throws Exception {
        group.appendValue("x".repeat(9 << 20));
        group.appendValue("before " + snapshot);
        for (RaftGroupFixture.Node node : Arrays.copyOf(group.nodes, 3)) {
            var state = node.state();
            RaftGroupFixture.AWAIT.alias("the last value").until(() -> state.values.contains("before " + snapshot));
            node.member().compactLog(state.term, state.index, ByteString.copyFromUtf8(snapshot));
        }
    }

    /** An unsynced entry spans several disk blocks, and a power loss keeps any subset of them. */
    @Test
    void tornLastEntryOnEveryMemberLosesNoEarlierEntry() throws Exception {
        // No member applies an entry before its own fsync has ended.
        CommittedEntry lastApplied =
                CommittedEntryFile.readEntry(group.getDirectory(0).resolve("raft/test"));
        String tornValue = "t".repeat(10_000);
        group.appendValue(tornValue);
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first", tornValue);
        }
        group.stopNodes();
        for (Path path : listPaths(root)) {
            int valueOffset = path.getFileName().toString().startsWith("log_")
                    ? Files.readString(path, StandardCharsets.ISO_8859_1).indexOf(tornValue)
                    : -1;
            if (valueOffset >= 0) {
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    file.seek(valueOffset);
                    file.write(new byte[4096]);
                }
            }
        }
        for (int index = 0; index < 3; index++) {
            CommittedEntryFile.replaceFile(group.getDirectory(index).resolve("raft/test"), lastApplied);
            group.startNode(index);
        }
        group.appendValue("second");
        assertThat(group.nodes[group.waitForLeader()].state().values).startsWith("first");
    }

    @Test
    void corruptLogIsMovedAsideAndCopiedFromTheLeader() throws Exception {
        String segmentClosingValue = "x".repeat(9 << 20);
        group.appendValue(segmentClosingValue);
        group.appendValue("last");
        group.waitForValues(0, "first", segmentClosingValue, "last");
        group.stopNode(0);
        for (Path path : listPaths(group.getDirectory(0))) {
            if (path.getFileName().toString().startsWith("log_")) {
                String content = Files.readString(path, StandardCharsets.ISO_8859_1);
                Files.writeString(path, content.replace("first", "wrong"), StandardCharsets.ISO_8859_1);
            }
        }
        group.startNode(0);
        group.waitForValues(0, "first", segmentClosingValue, "last");
        assertThat(group.getDirectory(0).resolve("raft/test.corrupt")).exists();
    }

    /** Each case overwrites the file at {@code offset}, or truncates it there if {@code hexBytes} is empty. */
    @ParameterizedTest
    @CsvSource({
        "raft-meta, 5, ''",
        "raft-meta.conf, 0, ''",
        "snapshot\\..*, 0, 7f",
        "log_inprogress_.*, 8, ffffff7f",
        "log_inprogress_.*, 8, 00000000"
    })
    void memberWithAnyUnreadableFileCopiesTheLeader(String namePattern, int offset, String hexBytes) throws Exception {
        var state = group.nodes[0].state();
        group.nodes[0].member().compactLog(state.term, state.index, ByteString.copyFromUtf8("first"));
        group.appendValue("second");
        group.waitForValues(0, "first", "second");
        group.stopNode(0);
        Path path = listPaths(group.getDirectory(0)).stream()
                .filter(candidate -> candidate.getFileName().toString().matches(namePattern))
                .findFirst()
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            file.write(HexFormat.of().parseHex(hexBytes));
            file.setLength(hexBytes.isEmpty() ? offset : file.length());
        }
        group.startNode(0);
        group.waitForValues(0, "first", "second");
    }

    @Test
    void leadershipTransferDuringARecoveryKeepsEveryEntry() throws Exception {
        int leader = group.waitForLeader();
        int wiped = (leader + 1) % 3;
        group.stopNode(wiped);
        group.deleteDisk(wiped);
        group.appendValue("second");
        group.startNode(wiped);
        RaftGroupFixture.AWAIT.alias("another leader").until(() -> {
            group.nodes[leader].host().transferLeaderships();
            return group.findLeader() >= 0 && group.findLeader() != leader;
        });
        group.appendValue("third");
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first", "second", "third");
        }
    }

    @Test
    void operatorEndsTheWaitForALostMember() throws Exception {
        group.stopNode(2);
        group.stopNode(1);
        group.startNode(1);
        var response = RaftServiceGrpc.newBlockingStub(group.nodes[0].context().getChannel(group.addresses.get(1)))
                .withWaitForReady()
                .excludeMember(ExcludeMemberRequest.newBuilder()
                        .setAddress(group.addresses.get(2))
                        .build());
        assertThat(response.getGroupNamesList()).containsExactly("test");
        group.appendValue("second");
        group.waitForValues(1, "first", "second");
    }

    private static List<Path> listPaths(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }
}
