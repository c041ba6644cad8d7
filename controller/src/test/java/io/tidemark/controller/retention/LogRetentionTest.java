package io.tidemark.controller.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.controller.state.ControllerState;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log has one record, and log_retention is 10 minutes. Every entry is applied to a restored snapshot. */
class LogRetentionTest {
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);

    private ControllerState state;
    private int formatVersion = StoredFormat.VERSION;
    private long nextRequestId;
    private long recordCount;
    private boolean areFlushesOutOfSpace;

    @BeforeEach
    void createCluster() {
        state = ControllerState.createCluster(
                Genesis.newBuilder().setPartitionCount(1).build());
        applyEntry(Entry.newBuilder()
                .setClockTs(1_800_000_000_000_000L)
                .addNewLogShards(LogShard.newBuilder().setSequencedIndex(-1)));
        executeCommand(ControllerFixtures.beginAttempt("indexer"));
        appendRecord();
    }

    @Test
    void retentionCountsFromTheFlushOfABacklog() {
        advanceClock(60);
        reportInventory();
        flushSegment("a1-0");
        assertTruncationAfter(10);
    }

    @Test
    void neitherAnOutageNorAFlushAgesTheLogWithoutAnInventory() {
        flushSegment("a1-0");
        runIndexer(9);
        advanceClock(600);
        applyFlush(ManifestEdit.newBuilder());
        advanceClock(1);
        assertThat(getTruncatedTs()).isZero();
        reportInventory();
        assertThat(getTruncatedTs()).isPositive();
    }

    @Test
    void aDelayedInventoryCountsFromItsStart() {
        flushSegment("a1-0");
        runIndexer(9);
        long startTs = state.getLatestTs();
        advanceClock(600);
        applyFlush(ManifestEdit.newBuilder());
        executeCommand(ControllerFixtures.reportInventory(startTs));
        assertThat(getTruncatedTs()).isZero();
    }

    @Test
    void theLogDoesNotAgeWhileNothingIsFlushed() {
        flushSegment("a1-0");
        for (int minute = 0; minute < 120; minute++) {
            advanceClock(1);
            reportInventory();
        }
        assertThat(getTruncatedTs()).isZero();
        runIndexer(1);
        assertThat(getTruncatedTs()).isPositive();
    }

    @Test
    void theFlushedPartOfABacklogLeavesTheLogWhileFlushesAreOutOfSpace() {
        long flushedTs = state.getLatestTs();
        appendRecord();
        advanceClock(60);
        applyEdit(ManifestEdit.newBuilder().setFlushedTs(flushedTs));
        areFlushesOutOfSpace = true;

        advanceClock(9);
        reportInventory();
        assertThat(getTruncatedTs()).isZero();

        advanceClock(2);
        assertThat(getTruncatedTs()).isZero();
        reportInventory();
        assertThat(getTruncatedTs()).isEqualTo(flushedTs);
    }

    @Test
    void aLostSegmentHoldsItsRecordsUntilTheRetentionHasPassedAfterItsRepair() {
        flushSegment("a1-0");
        loseSegment("a1-0");
        runIndexer(600);
        submitReport(ReportDamage.newBuilder().addValidKeys("a1-0.rows"));
        assertTruncationAfter(10);
    }

    @Test
    void aLostHistorySegmentHoldsTheRecordsBeforeItsRange() {
        flushSegment("a1-0");
        applyEdit(ManifestEdit.newBuilder()
                .addAddedSegments(ControllerFixtures.createSegment(
                                "a1-1", state.getManifest(0).getFlushedTs(), state.getLatestTs())
                        .setExpiresTs(Long.MAX_VALUE)));
        loseSegment("a1-1");
        runIndexer(600);
        assertThat(getTruncatedTs()).isZero();
    }

    @Test
    void aLostSegmentHoldsOtherRecordsForAnHourOfRunningTime() {
        flushSegment("a1-0");
        runIndexer(11);
        appendRecord();
        flushSegment("a1-1");
        loseSegment("a1-0");
        applyEntry(Entry.newBuilder().setResumeTs(state.getLatestTs() + 600 * MINUTE_MICROS));
        assertTruncationAfter(60);
    }

    @Test
    void aLegacyEntryTruncatesAsItsReleaseDid() {
        formatVersion = 1;
        flushSegment("a1-0");
        loseSegment("a1-0");
        advanceClock(59);
        assertThat(getTruncatedTs()).isZero();
        advanceClock(1);
        assertThat(getTruncatedTs()).isPositive();
    }

    @Test
    void retentionCountsFromAnUpgrade() {
        formatVersion = 1;
        createCluster();
        flushSegment("a1-0");
        advanceClock(5);
        formatVersion = StoredFormat.VERSION;
        advanceClock(0);
        assertTruncationAfter(10);
    }

    @Test
    void retentionCountsFromAFlushThatPrecedesTheFirstInventory() {
        flushSegment("a1-0");
        advanceClock(5);
        assertTruncationAfter(5);
    }

    private void assertTruncationAfter(int minuteCount) {
        runIndexer(minuteCount - 1);
        assertThat(state.buildSnapshot().getCutsList())
                .as("cuts a minute earlier")
                .hasSize(1);
        runIndexer(2);
        assertThat(state.buildSnapshot().getCutsList())
                .as("cuts a minute later")
                .isEmpty();
    }

    private long getTruncatedTs() {
        return state.buildFullView(0).getLogTruncatedTs();
    }

    private void runIndexer(int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            advanceClock(1);
            applyFlush(ManifestEdit.newBuilder());
            reportInventory();
        }
    }

    private void appendRecord() {
        applyEntry(Entry.newBuilder()
                .addShardReports(
                        ShardReport.newBuilder().setLastIndex(recordCount).setNextSequence(recordCount + 1)));
        recordCount++;
    }

    private void flushSegment(String name) {
        applyFlush(ManifestEdit.newBuilder()
                .addAddedSegments(ControllerFixtures.createSegment(
                        name, state.getManifest(0).getFlushedTs(), state.getLatestTs())));
    }

    private void applyFlush(ManifestEdit.Builder edit) {
        applyEdit(edit.setExpectedFlushedTs(state.getManifest(0).getFlushedTs()).setFlushedTs(state.getLatestTs()));
    }

    private void applyEdit(ManifestEdit.Builder edit) {
        executeCommand(ControllerFixtures.editManifest(edit.setAttemptId(1)));
    }

    private void loseSegment(String name) {
        submitReport(ReportDamage.newBuilder()
                .addDamagedObjects(DamagedObject.newBuilder().setKey(name + ".rows")));
        submitReport(ReportDamage.newBuilder().addLostSegments(name));
    }

    private void submitReport(ReportDamage.Builder report) {
        executeCommand(Command.newBuilder().setReportDamage(report).build());
    }

    private void reportInventory() {
        executeCommand(ControllerFixtures.reportInventory(state.getLatestTs()));
    }

    private void advanceClock(int minuteCount) {
        applyEntry(Entry.newBuilder().setClockTs(state.getLatestTs() + minuteCount * MINUTE_MICROS));
    }

    private void executeCommand(Command command) {
        applyEntry(Entry.newBuilder()
                .addCommands(IdentifiedCommand.newBuilder()
                        .setId(CommandId.newBuilder().setRequestId(nextRequestId++))
                        .setIssuedTs(state.getLatestTs())
                        .setCommand(command)));
    }

    private void applyEntry(Entry.Builder entry) {
        state = new ControllerState(state.buildSnapshot());
        entry.setFormatVersion(formatVersion)
                .setAreFlushesOutOfSpace(areFlushesOutOfSpace)
                .setLogRetentionMicros(10 * MINUTE_MICROS);
        for (Reply reply : state.applyEntry(1, entry.build()).replies()) {
            assertThat(reply.hasFailure()).isFalse();
            assertThat(reply.getCommandResult().getEditAppliedList()).doesNotContain(false);
        }
    }
}
