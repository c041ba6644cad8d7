package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The flight recorder reports each fsync with its path and thread, so these tests need no power loss. */
class StorageSyncTest {
    @TempDir
    Path root;

    final Recording recording = new Recording();
    RaftGroupFixture group;

    @BeforeEach
    void startGroup() throws Exception {
        recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
        recording.start();
        group = new RaftGroupFixture(root);
        group.appendValue("first");
        group.waitForLiveMembers();
    }

    @AfterEach
    void stopGroup() throws IOException {
        recording.close();
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void newSegmentsDirectoriesAndTermsAreSynced() throws Exception {
        String segmentClosingValue = "x".repeat(9 << 20);
        group.appendValue(segmentClosingValue);
        group.appendValue("last");
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first", segmentClosingValue, "last");
            List<String> names = listSyncedNames(index, ".*LogWorker.*");
            List<String> segments = names.stream()
                    .filter(name -> name.startsWith("log_"))
                    .distinct()
                    .toList();
            assertThat(segments).hasSizeGreaterThan(1);
            // The header, the directory, and only then the first entry.
            segments.forEach(segment -> assertThat(names).containsSequence(segment, "current", segment));
            assertThat(listSyncedNames(index, ".*")).contains("test", "raft", "node-" + index);
            assertThat(listSyncedNames(index, "test-inbound|.*LeaderElection.*"))
                    .containsSubsequence("raft-meta.tmp", "current");
        }
        // One follower has voted. The other may have stored the term as a candidate.
        int leader = group.waitForLeader();
        assertThat(List.of((leader + 1) % 3, (leader + 2) % 3))
                .anySatisfy(follower -> assertThat(listSyncedNames(follower, "test-inbound"))
                        .satisfiesAnyOf(
                                names -> assertThat(names.contains("raft-meta")).isTrue(),
                                names -> assertThat(List.<String>copyOf(names))
                                        .containsSubsequence("raft-meta.tmp", "current")));
    }

    @Test
    void truncatedSegmentIsSynced() throws Exception {
        int leader = group.waitForLeader();
        RaftGroupFixture.Node deposed = group.nodes[leader];
        deposed.context().close();
        assertThat(deposed.member().proposeEntry(ByteString.copyFromUtf8("uncommitted")))
                .failsWithin(Duration.ofMinutes(1));
        group.stopNode(leader);
        group.appendValue("second");
        group.startNode(leader);
        group.waitForValues(leader, "first", "second");
        // The leader sends this entry only after the reply to the append that truncated.
        group.appendValue("third");
        group.waitForValues(leader, "first", "second", "third");

        assertThat(listSyncedNames(leader, ".*")).anyMatch(name -> name.matches("log_\\d+-\\d+"));
    }

    /** A write must succeed within 2 s. That leaves 9 fsyncs of 200 ms after the shortest election timeout. */
    @Test
    void failoverOfOneGroupFitsTwoSecondsOnSlowDisks() throws Exception {
        assertThat(countFailoverFsyncs()).as("the fsyncs of a failover").isLessThanOrEqualTo(9);
    }

    /** A write also waits for the cut after the controllers' first entry, and the longest election timeout is 600 ms. */
    @Test
    @ExpectedFailure(bug = "0.6-log/n56_failover_on_slow_disks", message = "the fsyncs of a failover")
    void failoverOfTheControllersFitsTwoSecondsOnSlowDisks() throws Exception {
        int cutFsyncCount = 1;
        assertThat(countFailoverFsyncs() + cutFsyncCount)
                .as("the fsyncs of a failover")
                .isLessThan(7);
    }

    private int countFailoverFsyncs() throws IOException {
        Map<Integer, Integer> earlierCounts = new HashMap<>();
        for (int index = 0; index < 3; index++) {
            group.waitForValues(index, "first");
            earlierCounts.put(index, listSyncedNames(index, ".*").size());
        }
        int leader = group.waitForLeader();
        long earlierTerm = group.getRatisMember(leader).getStatus().getTerm();
        group.stopNode(leader);
        group.appendValue("second");

        int successor = group.waitForLeader();
        List<String> names = listSyncedNames(successor, ".*");
        // A split vote repeats the election, so only the last one counts.
        int termIndex = Math.max(names.lastIndexOf("raft-meta"), names.lastIndexOf("raft-meta.tmp"));
        // The voter stores its vote between the candidate's own and its first entry.
        int voteFsyncCount = names.get(termIndex).equals("raft-meta") ? 1 : 2;
        // Each repetition may store its term, and then its vote.
        long repeatedElectionCount = group.getRatisMember(successor).getStatus().getTerm() - earlierTerm - 1;
        assertThat(names.size() - earlierCounts.get(successor) + voteFsyncCount - 2 * repeatedElectionCount)
                .as("the fsyncs since the leader stopped")
                .isLessThanOrEqualTo(9);
        for (int index : group.listRunningNodes()) {
            assertThat(listSyncedNames(index, "test-inbound|.*LeaderElection.*"))
                    .as("the term of node %d", index)
                    .contains("raft-meta");
        }
        return names.size() - termIndex + voteFsyncCount;
    }

    private List<String> listSyncedNames(int nodeIndex, String threadPattern) throws IOException {
        Path recordingFile = root.resolve("fsyncs.jfr");
        recording.dump(recordingFile);
        return RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> event.getThread().getJavaName().matches(threadPattern))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(group.getDirectory(nodeIndex)))
                .map(path -> path.getFileName().toString())
                .toList();
    }
}
