package io.tidemark.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.ChangeTopology;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.api.proto.Topology;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.sequencer.CutLog;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.node.Settings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControllerStateTest {
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);

    private ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(4).build());
    private long clockTs = 1_800_000_000_000_000L;
    private long nextRequestId;

    @Test
    void collectionsSpreadOverPartitionsAndKeepTheirSettings() {
        List<Integer> firstPartitions = IntStream.range(0, 6)
                .mapToObj(index -> executeCommand(ControllerFixtures.createCollection("c" + index, 1))
                        .getCommandResult()
                        .getCollection()
                        .getFirstPartition())
                .toList();
        assertThat(firstPartitions).containsExactly(0, 1, 2, 3, 0, 1);
        Collection all = executeCommand(ControllerFixtures.createCollection("all", 0))
                .getCommandResult()
                .getCollection();
        assertThat(executeCommand(ControllerFixtures.createCollection("all", 4))
                        .getCommandResult()
                        .getCollection())
                .isEqualTo(all);
        assertThat(executeCommand(ControllerFixtures.createCollection("all", 2))
                        .getFailure()
                        .getCode())
                .isEqualTo("collection_exists");
        assertThat(executeCommand(ControllerFixtures.createCollection("wide", 5))
                        .getFailure()
                        .getMessage())
                .isEqualTo("partitions must be from 1 to 4, but is 5");
        executeCommand(ControllerFixtures.dropCollection(all.getId()));
        assertThat(executeCommand(ControllerFixtures.dropCollection(all.getId()))
                        .getFailure()
                        .getCode())
                .isEqualTo("collection_not_found");
        assertThat(executeCommand(ControllerFixtures.createCollection("all", 2))
                        .getCommandResult()
                        .getCollection()
                        .getId())
                .isGreaterThan(all.getId());
    }

    @Test
    void analyzerAndVectorDimensionsAreStoredAndMustBeRepeated() {
        CreateCollection create = CreateCollection.newBuilder()
                .setName("tickets")
                .setAnalyzer(AnalyzerKind.ENGLISH)
                .setVectorDimensionCount(3)
                .build();
        Collection created = createCollection(create).getCommandResult().getCollection();
        assertThat(created.getAnalyzer()).isEqualTo(AnalyzerKind.ENGLISH);
        assertThat(created.getVectorDimensionCount()).isEqualTo(3);
        state = new ControllerState(state.buildSnapshot());
        assertThat(createCollection(create).getCommandResult().getCollection()).isEqualTo(created);
        assertThat(createCollection(create.toBuilder().clearAnalyzer().build())
                        .getFailure()
                        .getMessage())
                .contains("partitions=4, analyzer=english and vector_dimensions=3");
        assertThat(createCollection(
                                create.toBuilder().setVectorDimensionCount(4).build())
                        .getFailure()
                        .getCode())
                .isEqualTo("collection_exists");
    }

    @Test
    void topologyOverridesSettingsAndSurvivesASnapshot() {
        changeTopology(ChangeTopology.newBuilder()
                .setVectorReplicaCount(3)
                .setNodeName("a")
                .setIsDraining(true));
        changeTopology(
                ChangeTopology.newBuilder().setLogShardCount(4).setNodeName("b").setIsDraining(true));
        changeTopology(ChangeTopology.newBuilder().setNodeName("a"));
        assertThat(new ControllerState(state.buildSnapshot()).resolveTopology(Settings.parseOverrides(Map.of())))
                .isEqualTo(Topology.newBuilder()
                        .setKeywordReplicaCount(2)
                        .setVectorReplicaCount(3)
                        .setLogShardCount(4)
                        .addDrainingNodes("b")
                        .build());
        assertThatThrownBy(() -> TopologyChanges.applyChange(
                        Topology.getDefaultInstance(),
                        ChangeTopology.newBuilder().setLogShardCount(1).build(),
                        new CutLog(StateSnapshot.newBuilder()
                                .setView(ViewUpdate.newBuilder()
                                        .addAllLogShards(Collections.nCopies(2, LogShard.getDefaultInstance())))
                                .build())))
                .hasMessageContaining("shards cannot be removed");
    }

    @Test
    void catalogIsResentOnlyToClientThatMissedAnExpiredDrop() {
        long id = executeCommand(ControllerFixtures.createCollection("dropped", 0))
                .getCommandResult()
                .getCollection()
                .getId();
        executeCommand(ControllerFixtures.createCollection("kept", 0));
        long knownTs = state.getLatestTs();
        executeCommand(ControllerFixtures.dropCollection(id));
        assertThat(state.buildFullView(knownTs).getCollectionsList()).isEmpty();

        advanceClock(20);
        assertThat(state.buildFullView(knownTs).getDropsList())
                .as("drops while the log is unflushed")
                .hasSize(1);
        long attemptId = beginAttempt();
        IntStream.range(0, 4)
                .forEach(partition -> applyEdit(ManifestEdit.newBuilder()
                        .setPartition(partition)
                        .setAttemptId(attemptId)
                        .setFlushedTs(clockTs)));
        executeCommand(ControllerFixtures.reportInventory(clockTs));
        ViewUpdate view = state.buildFullView(knownTs);
        assertThat(view.getDropsList()).isEmpty();
        assertThat(view.getIsCatalogComplete()).isTrue();
        assertThat(view.getCollectionsList()).extracting(Collection::getName).containsExactly("kept");
    }

    @Test
    void retransmittedCommandRunsOnceEvenAfterItsOutcomeExpired() {
        advanceClock(0);
        IdentifiedCommand command = identifyCommand(ControllerFixtures.beginAttempt("indexer"));
        Reply reply = applyCommand(command);
        state = new ControllerState(state.buildSnapshot());
        assertThat(applyCommand(command)).isEqualTo(reply);
        advanceClock(1);
        assertThat(applyCommand(command).getFailure().getCode()).isEqualTo("unavailable");
        assertThat(state.buildSnapshot().getNextAttemptId()).isEqualTo(2);
    }

    @Test
    void abortedAttemptIsFencedAndItsSegmentsAreGarbage() {
        long abortedId = beginAttempt();
        long activeId = beginAttempt();
        assertThat(applyEdit(createFlush(abortedId, "a1-0"))).isFalse();
        assertThat(applyEdit(createFlush(activeId, "a1-1"))).isFalse();
        assertThat(applyEdit(createFlush(activeId, "a2-0"))).isTrue();
        assertThat(applyEdit(createFlush(activeId, "a2-0"))).isFalse();
        assertThat(listGarbage()).containsExactly("a1-0.rows", "a1-1.rows");
    }

    /** The brokers refuse writes while this estimate exceeds a part of the heap. */
    @Test
    void undeletedObjectsCountTowardsTheRetainedMemory() {
        long abortedId = beginAttempt();
        beginAttempt();
        for (int count = 0; count < 1_000; count++) {
            applyEdit(createFlush(abortedId, "a1-" + count));
        }
        long retainedBytes = state.estimateRetainedHeapBytes();

        Command.Builder deletion = Command.newBuilder();
        deletion.getConfirmDeletionBuilder().addAllObjectKeys(listGarbage());
        executeCommand(deletion.build());

        assertThat(retainedBytes - state.estimateRetainedHeapBytes()).isGreaterThan(100_000);
    }

    @Test
    void resultOfAnEditNamesTheActiveAttemptOfItsNode() {
        long abortedId = executeCommand(ControllerFixtures.beginAttempt("indexer"))
                .getCommandResult()
                .getAttemptId();
        long activeId = executeCommand(ControllerFixtures.beginAttempt("indexer"))
                .getCommandResult()
                .getAttemptId();
        Command.Builder edit = Command.newBuilder();
        edit.getEditManifestsBuilder().addEdits(createFlush(abortedId, "a1-0"));
        assertThat(executeCommand(edit.build()).getCommandResult().getAttemptId())
                .isZero();

        edit.getEditManifestsBuilder().setNodeName("indexer");
        assertThat(executeCommand(edit.build()).getCommandResult().getAttemptId())
                .isEqualTo(activeId);
    }

    @Test
    void pinHoldsTheHorizonButNotReplacedObjects() {
        long attemptId = beginAttempt();
        applyEdit(createFlush(attemptId, "a1-0"));
        long pinnedTs = state.getLatestTs();
        executeCommand(ControllerFixtures.setPin("export", pinnedTs, 3_600_000));
        applyEdit(ManifestEdit.newBuilder().setAttemptId(attemptId).addRemovedSegments("a1-0"));
        assertThat(listGarbage()).isEmpty();
        advanceClock(30);
        assertThat(state.buildFullView(0).getGcHorizonTs()).isEqualTo(pinnedTs);
        assertThat(listGarbage()).containsExactly("a1-0.rows");

        executeCommand(ControllerFixtures.setPin("export", 0, 0));
        assertThat(executeCommand(ControllerFixtures.setPin("export", pinnedTs, 1_000))
                        .getFailure()
                        .getCode())
                .isEqualTo("snapshot_expired");
    }

    @Test
    void skippedDowntimeDoesNotCountAgainstRetention() {
        advanceClock(0);
        long shutdownTs = state.getLatestTs();
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            state.applyEntry(
                    1,
                    createEntry().setResumeTs(clockTs + 1_440 * MINUTE_MICROS).build());
            clockTs = state.getLatestTs();
            advanceClock(2);
            assertThat(state.buildFullView(0).getGcHorizonTs()).isLessThan(shutdownTs);
        }
        advanceClock(4);
        assertThat(state.buildFullView(0).getGcHorizonTs()).isEqualTo(clockTs - 5 * MINUTE_MICROS);
    }

    @Test
    void longCutHistoryIsPaged() {
        state.applyEntry(
                1,
                createEntry()
                        .addNewLogShards(LogShard.newBuilder().setSequencedIndex(-1))
                        .build());
        for (int index = 0; index < 2_500; index++) {
            state.applyEntry(
                    1,
                    createEntry()
                            .addShardReports(
                                    ShardReport.newBuilder().setLastIndex(index).setNextSequence(index + 1L))
                            .build());
        }
        Reply.Cuts first = state.readCuts(0);
        Reply.Cuts second = state.readCuts(first.getThroughTs());
        assertThat(List.of(first.getCutsCount(), second.getCutsCount())).containsExactly(2_000, 500);
        assertThat(second.getThroughTs()).isEqualTo(state.getLatestTs());
    }

    @Test
    void unknownFormatVersionIsRefused() {
        assertThatThrownBy(() -> StoredFormat.parseEntry(
                        Entry.newBuilder().setFormatVersion(99).build().toByteString()))
                .hasMessageContaining("format version 99");
    }

    private ManifestEdit.Builder createFlush(long attemptId, String segmentName) {
        return ManifestEdit.newBuilder()
                .setAttemptId(attemptId)
                .setFlushedTs(clockTs)
                .addAddedSegments(ControllerFixtures.createSegment(segmentName, 0, clockTs));
    }

    private List<String> listGarbage() {
        return state.listGarbage(Request.GetGarbage.getDefaultInstance()).getObjectKeysList();
    }

    private long beginAttempt() {
        return executeCommand(ControllerFixtures.beginAttempt("indexer"))
                .getCommandResult()
                .getAttemptId();
    }

    private boolean applyEdit(ManifestEdit.Builder edit) {
        return executeCommand(ControllerFixtures.editManifest(edit))
                .getCommandResult()
                .getEditApplied(0);
    }

    private Reply executeCommand(Command command) {
        return applyCommand(identifyCommand(command));
    }

    private IdentifiedCommand identifyCommand(Command command) {
        return IdentifiedCommand.newBuilder()
                .setId(CommandId.newBuilder().setRequestId(nextRequestId++))
                .setIssuedTs(clockTs)
                .setCommand(command)
                .build();
    }

    private Reply applyCommand(IdentifiedCommand command) {
        return state.applyEntry(1, createEntry().addCommands(command).build())
                .replies()
                .getFirst();
    }

    private void advanceClock(int minuteCount) {
        clockTs += minuteCount * MINUTE_MICROS;
        state.applyEntry(1, createEntry().build());
    }

    private Entry.Builder createEntry() {
        return Entry.newBuilder()
                .setClockTs(clockTs)
                .setSnapshotRetentionMicros(5 * MINUTE_MICROS)
                .setLogRetentionMicros(10 * MINUTE_MICROS);
    }

    private Reply createCollection(CreateCollection create) {
        return executeCommand(Command.newBuilder().setCreateCollection(create).build());
    }

    private void changeTopology(ChangeTopology.Builder change) {
        assertThat(executeCommand(Command.newBuilder().setChangeTopology(change).build())
                        .hasFailure())
                .isFalse();
    }
}
