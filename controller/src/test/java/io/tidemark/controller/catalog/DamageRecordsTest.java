package io.tidemark.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.state.ControllerState;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.ExpectedFailure;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One record is flushed to a1-input and merged into a1-output. Every entry is applied to a restored snapshot. */
class DamageRecordsTest {
    private final Settings settings = Settings.parseOverrides(Map.of());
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
    void damageHoldsTheLogUntilItIsRepaired() {
        reportDamagedObject("a1-output.rows");
        runForMinutes(120);
        assertThat(isLogTruncated()).isFalse();
        assertThat(state.getManifest(0).getDamageList()).hasSize(1);

        submitReport(ReportDamage.newBuilder().addValidKeys("a1-output.rows"));
        assertThat(getGarbage().getObjectKeysList()).containsExactly("a1-input.rows");
        runForMinutes(12);
        assertThat(isLogTruncated()).isTrue();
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
    void ignoresAnObjectThatLeftTheManifest() {
        reportDamagedObject("a1-input.rows");
        assertThat(state.getManifest(0).getDamageList()).isEmpty();
    }

    @Test
    void aLostSegmentReturnsToRepairingOnlyForAnotherObject() {
        reportDamagedObject("a1-output.text");
        submitReport(ReportDamage.newBuilder().addLostSegments("a1-output"));
        reportDamagedObject("a1-output.text");
        assertThat(state.getManifest(0).getDamage(0).getState()).isEqualTo(SegmentDamage.State.LOST);

        reportDamagedObject("a1-output.rows");
        assertThat(state.getManifest(0).getDamage(0).getState()).isEqualTo(SegmentDamage.State.REPAIRING);
    }

    @Test
    void knowsWhichPartitionsTheTruncatedRecordsTouched() {
        long beforeTs = state.getLatestTs();
        applyEntry(Entry.newBuilder()
                .addShardReports(ShardReport.newBuilder()
                        .setLastIndex(1)
                        .setNextSequence(2)
                        .setPartitions(ByteString.copyFrom(new byte[] {0b10}))));
        long cutTs = state.getLatestTs();
        runForMinutes(13);

        assertThat(findIdleThroughTs(0, beforeTs)).isEqualTo(cutTs);
        assertThat(findIdleThroughTs(1, beforeTs)).isEqualTo(beforeTs);

        // A snapshot of release 0.5.0.
        state = new ControllerState(state.buildSnapshot().toBuilder()
                .clearTruncatedWriteTimestamps()
                .build());
        assertThat(findIdleThroughTs(0, beforeTs)).isEqualTo(beforeTs);
    }

    private long findIdleThroughTs(int partition, long afterTs) {
        return state.findIdleThroughTs(Request.FindIdleThroughTs.newBuilder()
                .setPartition(partition)
                .setAfterTs(afterTs)
                .build());
    }

    private boolean isLogTruncated() {
        return state.buildFullView(0).getLogTruncatedTs() > 0;
    }

    private Garbage getGarbage() {
        return state.listGarbage(
                Request.GetGarbage.newBuilder().setIncludeReferences(true).build());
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
