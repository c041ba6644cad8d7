package io.tidemark.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AcceptLoss;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.ErasureDecisions;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.state.ControllerState;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record is flushed to a1-input and merged into a1-output. Every entry is applied to a restored snapshot. */
class DamageRecordsTest {
    private Settings settings = Settings.parseOverrides(Map.of());
    private ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(2).build());
    private long clockTs = 1_800_000_000_000_000L;
    private long nextRequestId;

    @BeforeEach
    void flushAndMerge() {
        applyEntry(Entry.newBuilder()
                .addNewLogShards(LogShard.newBuilder().setSequencedIndex(-1))
                .addShardReports(ShardReport.newBuilder().setNextSequence(1)));
        executeCommand(ControllerFixtures.beginAttempt("indexer"));
        long ts = state.getLatestTs();
        applyEdit(ManifestEdit.newBuilder()
                .setFlushedTs(ts)
                .addAddedSegments(ControllerFixtures.createSegment("a1-input", 0, ts)));
        var output = ControllerFixtures.createSegment("a1-output", 0, ts);
        output.addFilesBuilder().setExtension("text");
        applyEdit(ManifestEdit.newBuilder().addRemovedSegments("a1-input").addAddedSegments(output));
    }

    @Test
    void damageHoldsTheLogAndTheMergeInputsUntilItIsRepaired() {
        reportDamagedObject("a1-output.rows");
        runForMinutes(120);
        assertThat(isLogTruncated()).isFalse();
        assertThat(getGarbage().getObjectKeysList()).isEmpty();
        assertThat(getGarbage().getDamagedLineage(0).getInputs(0).getName()).isEqualTo("a1-input");

        submitReport(ReportDamage.newBuilder().addValidKeys("a1-output.rows"));
        assertThat(getGarbage().getObjectKeysList()).containsExactly("a1-input.rows");
        runForMinutes(12);
        assertThat(isLogTruncated()).isTrue();
        assertThat(state.buildSnapshot().getMergeRecordsList()).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = "operator/k35_lost_segment_delays_erasure", message = "the log that an erasure waits for")
    void aLostSegmentHoldsNoRecordOfAnotherPartition() {
        reportDamagedObject("a1-output.rows");
        submitReport(ReportDamage.newBuilder().addLostSegments("a1-output"));
        applyEntry(Entry.newBuilder()
                .addShardReports(ShardReport.newBuilder()
                        .setLastIndex(1)
                        .setNextSequence(2)
                        .setPartitions(ByteString.copyFrom(new byte[] {0b10}))));
        long commitTs = state.getLatestTs();
        runForMinutes(120);

        assertThat(state.buildFullView(0).getLogTruncatedTs())
                .as("the log that an erasure waits for")
                .isGreaterThanOrEqualTo(commitTs);
    }

    @Test
    void keepsTheInputsOfAMergeForACopyThatListedThem() {
        mergeOldSegment();
        assertThat(getGarbage().getObjectKeysList()).containsExactly("a1-input.rows");

        runForMinutes(6);
        assertThat(getGarbage().getObjectKeysList()).contains("a1-output.rows");
    }

    @Test
    void keepsTheInputsOfAMergeForACopyWithAShortSnapshotRetention() {
        settings = Settings.parseOverrides(Map.of("snapshot_retention", "5s"));
        mergeOldSegment();
        assertInputIsHeldForMinutes(3);
    }

    @Test
    void keepsTheInputsOfAMergeForACopyWithATightErasureDelay() {
        settings = Settings.parseOverrides(Map.of("max_erasure_delay", "15m"));
        mergeOldSegment();
        applyEdit(ManifestEdit.newBuilder().addRemovedSegments("a1-unlisted"));
        applyEntry(Entry.newBuilder()
                .setErasureDecisions(ErasureDecisions.newBuilder().setStartsScheduledErasure(true)));
        assertInputIsHeldForMinutes(3);
    }

    @Test
    void keepsTheInputsOfAMergeForACopyDuringAPurge() {
        mergeOldSegment();
        applyEdit(ManifestEdit.newBuilder().addRemovedSegments("a1-unlisted"));
        executeCommand(Command.newBuilder().setStartPurge("tickets").build());
        assertInputIsHeldForMinutes(3);
    }

    private void assertInputIsHeldForMinutes(int minuteCount) {
        runForMinutes(minuteCount);
        assertThat(getGarbage().getObjectKeysList())
                .as("objects that a running copy has listed")
                .doesNotContain("a1-output.rows");
        runForMinutes(2);
        assertThat(getGarbage().getObjectKeysList()).contains("a1-output.rows");
    }

    private void mergeOldSegment() {
        runForMinutes(12);
        SegmentInfo listed = state.getManifest(0).getSegments(0);
        applyEdit(ManifestEdit.newBuilder()
                .addRemovedSegments(listed.getName())
                .addAddedSegments(listed.toBuilder().setName("a1-unlisted")));
        runForMinutes(5);
    }

    @Test
    void ignoresAnObjectThatLeftTheManifest() {
        reportDamagedObject("a1-input.rows");
        assertThat(state.getManifest(0).getDamageList()).isEmpty();
    }

    @Test
    void anAcceptanceCoversOnlyWhatWasLost() {
        Command acceptance = Command.newBuilder()
                .setAcceptLoss(AcceptLoss.newBuilder().addSegmentNames("a1-output"))
                .build();
        reportDamagedObject("a1-output.text");
        assertThat(executeCommand(acceptance).getFailure().getMessage()).contains("'a1-output' is not lost");
        submitReport(ReportDamage.newBuilder().addLostSegments("a1-output"));
        executeCommand(acceptance);
        reportDamagedObject("a1-output.text");
        assertThat(state.getManifest(0).getDamage(0).getState()).isEqualTo(SegmentDamage.State.LOSS_ACCEPTED);

        reportDamagedObject("a1-output.rows");
        assertThat(state.getManifest(0).getDamage(0).getState()).isEqualTo(SegmentDamage.State.REPAIRING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAnAcceptanceThatChangesTheChoiceForOlderDocuments(boolean keepsOlderDocuments) {
        for (String name : List.of("a1-older", "a1-lost")) {
            long afterTs = state.getManifest(0).getFlushedTs();
            applyEdit(ManifestEdit.newBuilder()
                    .setExpectedFlushedTs(afterTs)
                    .setFlushedTs(state.getLatestTs())
                    .addAddedSegments(ControllerFixtures.createSegment(name, afterTs, state.getLatestTs())
                            .setRowCount(1)));
            reportDamagedObject(name + ".rows");
            submitReport(ReportDamage.newBuilder().addLostSegments(name));
            assertThat(acceptLoss(name, keepsOlderDocuments).hasFailure()).isFalse();
        }

        assertThat(acceptLoss("a1-lost", !keepsOlderDocuments).getFailure().getMessage())
                .contains("'a1-lost'", "older_documents=" + (keepsOlderDocuments ? "keep" : "delete"));
        assertThat(acceptLoss("a1-lost", keepsOlderDocuments).hasFailure()).isFalse();
        // No row precedes this segment, so the choice has no effect.
        assertThat(acceptLoss("a1-older", !keepsOlderDocuments).hasFailure()).isFalse();
    }

    private Reply acceptLoss(String segmentName, boolean keepsOlderDocuments) {
        return executeCommand(Command.newBuilder()
                .setAcceptLoss(AcceptLoss.newBuilder()
                        .addSegmentNames(segmentName)
                        .setKeepsOlderDocuments(keepsOlderDocuments)
                        .setRejectsConflictingChoice(true))
                .build());
    }

    private boolean isLogTruncated() {
        return state.buildFullView(0).getLogTruncatedTs() > 0;
    }

    private Garbage getGarbage() {
        return state.listGarbage(
                Request.GetGarbage.newBuilder().setIncludeReferences(true).build(), settings);
    }

    private void runForMinutes(int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            clockTs += TimeUnit.MINUTES.toMicros(1);
            for (PartitionManifest manifest : state.listManifests()) {
                applyEdit(ManifestEdit.newBuilder()
                        .setPartition(manifest.getPartition())
                        .setExpectedFlushedTs(manifest.getFlushedTs())
                        .setFlushedTs(clockTs - 1));
            }
            executeCommand(ControllerFixtures.reportInventory(state.getLatestTs()));
        }
    }

    private void reportDamagedObject(String key) {
        submitReport(ReportDamage.newBuilder()
                .addDamagedObjects(DamagedObject.newBuilder().setKey(key)));
    }

    private void submitReport(ReportDamage.Builder report) {
        assertThat(executeCommand(Command.newBuilder().setReportDamage(report).build())
                        .hasFailure())
                .isFalse();
    }

    private void applyEdit(ManifestEdit.Builder edit) {
        Reply reply = executeCommand(ControllerFixtures.editManifest(edit.setAttemptId(1)));
        assertThat(reply.getCommandResult().getEditApplied(0)).isTrue();
    }

    private Reply executeCommand(Command command) {
        return applyEntry(Entry.newBuilder()
                        .addCommands(IdentifiedCommand.newBuilder()
                                .setId(CommandId.newBuilder().setRequestId(nextRequestId++))
                                .setIssuedTs(clockTs)
                                .setCommand(command)))
                .replies()
                .getFirst();
    }

    private ControllerState.Transition applyEntry(Entry.Builder entry) {
        long expectedHeapBytes = state.estimateRetainedHeapBytes();
        state = new ControllerState(state.buildSnapshot());
        assertThat(state.estimateRetainedHeapBytes()).isEqualTo(expectedHeapBytes);
        return state.applyEntry(
                1,
                entry.setClockTs(clockTs)
                        .setLogRetentionMicros(TimeUnit.MICROSECONDS.convert(settings.logRetention()))
                        .build());
    }
}
