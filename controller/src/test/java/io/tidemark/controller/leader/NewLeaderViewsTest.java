package io.tidemark.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.Chain;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.Heartbeat;
import io.tidemark.controller.proto.Placement;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The views that a new leader sends to 400 readers, 24 indexers and 20 brokers, with 30 segments in each of 200 partitions. */
class NewLeaderViewsTest {
    private static final int PARTITION_COUNT = 200;
    private static final int CHANGED_PARTITION_COUNT = 20;

    private final Placement placement = createPlacement();
    private final ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(PARTITION_COUNT).build());

    @BeforeEach
    void fillManifests() {
        applyEntry(Entry.newBuilder().setPlacement(placement), ControllerFixtures.beginAttempt("indexer-0"));
        IntStream.range(0, 30).forEach(_ -> flushPartitions(PARTITION_COUNT));
    }

    @Test
    void viewsHaveOnlyWhatChangedSinceTheLastHeartbeat() {
        long knownTs = state.getLatestTs();
        flushPartitions(CHANGED_PARTITION_COUNT);

        List<ViewUpdate> views = subscribeNodes(knownTs);

        assertThat(views.stream().mapToLong(ViewUpdate::getSerializedSize).sum())
                .isLessThan(5_000_000);
        assertThat(views).noneMatch(ViewUpdate::hasPlacement);
        assertThat(views.getFirst().getManifestsList()).containsExactly(state.getManifest(0), state.getManifest(1));
        assertThat(views.get(CHANGED_PARTITION_COUNT).getManifestsList()).isEmpty();
        assertThat(views.getLast().getManifestsList())
                .isEqualTo(state.listManifests().subList(0, CHANGED_PARTITION_COUNT));
    }

    @Test
    void readerThatMissedAPlacementGetsAllOfItsManifests() {
        long knownTs = state.getLatestTs();
        Placement.Builder changed = placement.toBuilder();
        changed.getAssignmentsBuilder(0).addPartitions(7);
        ViewUpdate missed =
                applyEntry(Entry.newBuilder().setPlacement(changed), ControllerFixtures.beginAttempt("indexer-1"));
        assertThat(missed.getPlacementDifference().getNewAssignmentsList()).containsExactly(changed.getAssignments(0));

        ViewUpdate view = subscribeNodes(knownTs).getFirst();

        assertThat(view.getPlacement().getAssignmentsList()).isEqualTo(changed.getAssignmentsList());
        assertThat(view.getManifestsList())
                .containsExactly(state.getManifest(0), state.getManifest(1), state.getManifest(7));
    }

    private List<ViewUpdate> subscribeNodes(long knownTs) {
        List<ViewUpdate> views = new ArrayList<>();
        for (Assignment assignment : placement.getAssignmentsList()) {
            Heartbeat heartbeat = Heartbeat.newBuilder()
                    .setReport(NodeReport.newBuilder().setNode(assignment.getNode()))
                    .setKnownTs(knownTs)
                    .build();
            Subscriber.subscribeToLeader(message -> views.add(message.getUpdates(0)), heartbeat, state);
        }
        return views;
    }

    private void flushPartitions(int partitionCount) {
        long ts = state.getLatestTs();
        Command.Builder command = Command.newBuilder();
        for (int partition = 0; partition < partitionCount; partition++) {
            long flushedTs = state.getManifest(partition).getFlushedTs();
            SegmentInfo.Builder segment =
                    ControllerFixtures.createSegment("a1-p" + partition + "-" + ts, flushedTs, ts);
            for (String extension : List.of("text", "keyword", "vec")) {
                segment.addFilesBuilder()
                        .setExtension(extension)
                        .setSizeBytes(1 << 28)
                        .setChecksum(-1);
            }
            command.getEditManifestsBuilder()
                    .addEditsBuilder()
                    .setPartition(partition)
                    .setAttemptId(1)
                    .setExpectedFlushedTs(flushedTs)
                    .setFlushedTs(ts)
                    .addAddedSegments(segment);
        }
        applyEntry(Entry.newBuilder(), command.build());
    }

    private ViewUpdate applyEntry(Entry.Builder entry, Command command) {
        long ts = Math.max(1_800_000_000_000_000L, state.getLatestTs() + 1_000_000);
        entry.addCommandsBuilder()
                .setCommand(command)
                .setIssuedTs(ts)
                .getIdBuilder()
                .setRequestId(ts);
        return state.applyEntry(
                        1,
                        entry.setFormatVersion(StoredFormat.VERSION)
                                .setClockTs(ts)
                                .build())
                .changes();
    }

    private static Placement createPlacement() {
        Placement.Builder placement = Placement.newBuilder();
        for (String role : List.of("keyword-reader", "vector-reader")) {
            Chain.Builder chain = Chain.newBuilder();
            for (int index = 0; index < PARTITION_COUNT; index++) {
                addAssignment(placement, role, index).addPartitions(index).addPartitions((index + 1) % PARTITION_COUNT);
                chain.addRunsBuilder()
                        .setNodeName(role + "-" + index)
                        .setZone("zone-a")
                        .setFirstPartition(index)
                        .setLength(2);
            }
            placement.putChains(role, chain.build());
        }
        IntStream.range(0, 24).forEach(index -> addAssignment(placement, "indexer", index));
        IntStream.range(0, 20).forEach(index -> addAssignment(placement, "broker", index));
        return placement.build();
    }

    private static Assignment.Builder addAssignment(Placement.Builder placement, String role, int index) {
        String name = role + "-" + index;
        return placement
                .addAssignmentsBuilder()
                .setRole(role)
                .setNode(NodeInfo.newBuilder()
                        .setName(name)
                        .setAddress(name + ":7800")
                        .setZone("zone-a")
                        .addRoles(role));
    }
}
