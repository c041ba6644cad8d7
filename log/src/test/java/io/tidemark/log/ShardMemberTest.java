package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardMemberTest {
    private final FakeController controller = FakeController.createWithShards(1, List.of("a", "b", "c"));
    private final FakeRaft raft = new FakeRaft();
    private ShardMember member;
    private int batchCount;

    @BeforeEach
    void startLeader() throws IOException {
        raft.setLeader("a", null);
        member = ShardMember.start(controller.getLogShards().getFirst(), raft.getHost("a"), controller);
    }

    @AfterEach
    void stopLeader() throws IOException {
        member.close();
    }

    /** Returns the entry's index. */
    private long appendBatch() {
        sendBatch(++batchCount, controller.getLatestCut().getTs() + 1);
        return member.getAppliedIndex();
    }

    private AppendReply sendBatch(long number, long deadlineTs) {
        BatchId id = BatchId.newBuilder().setNumber(number).build();
        return member.appendBatch(AppendRequest.newBuilder()
                        .setBatch(LogFormat.buildBatch(id, deadlineTs, List.of(TestRecords.buildRecord(1, "id", 0, 0))))
                        .build())
                .join();
    }

    private String getPreferredMember() throws IOException {
        return member.readPage(-1, new RecordFilter.ByCollection(1)).getPreferredMember();
    }

    @Test
    void aBatchPastItsDeadlineIsAnsweredLikeAProbe() {
        long deadlineTs = controller.getLatestCut().getTs() + 1;
        assertThat(sendBatch(1, deadlineTs).getOutcome()).isEqualTo(AppendReply.Outcome.APPLIED);
        long appliedIndex = member.getAppliedIndex();
        controller.commitCut(1, true);

        AppendReply reply = sendBatch(2, deadlineTs);

        assertThat(member.getAppliedIndex()).isEqualTo(appliedIndex);
        assertThat(reply.getOutcome()).isEqualTo(AppendReply.Outcome.UNKNOWN);
        assertThat(reply.getIsLeader()).isTrue();
        assertThat(reply.getAppliedIndex()).isEqualTo(appliedIndex);
        assertThat(sendBatch(1, deadlineTs).getOutcome()).isEqualTo(AppendReply.Outcome.APPLIED);
    }

    /** A batch that precedes the floor is stored, and {@code ErasuresTest} shows that the purge then extends to it. */
    @Test
    void aBatchFromBeforeADuePurgeIsNotStoredWithinItsCommitWindow() {
        long purgeTs = planBatchFloor();
        long expectedIndex = member.getAppliedIndex();

        AppendReply reply = sendBatchBuiltAt(member, purgeTs - 1);

        assertThat(member.getAppliedIndex()).as("the last index of the log").isEqualTo(expectedIndex);
        assertThat(reply.getOutcome()).isEqualTo(AppendReply.Outcome.UNKNOWN);
        assertThat(sendBatchBuiltAt(member, purgeTs).getOutcome()).isEqualTo(AppendReply.Outcome.APPLIED);
    }

    @Test
    void aLeaderThatReceivesNoCutsTakesTheFloorFromTheLog() throws IOException {
        FakeController staleController = FakeController.createWithShards(1, List.of("a", "b", "c"));
        try (ShardMember successor =
                ShardMember.start(controller.getLogShards().getFirst(), raft.getHost("b"), staleController)) {
            long purgeTs = planBatchFloor();
            storeBatchFloor();
            raft.setLeader("b", null);
            long expectedIndex = successor.getAppliedIndex();

            sendBatchBuiltAt(successor, purgeTs - 1);

            assertThat(successor.getAppliedIndex()).isEqualTo(expectedIndex);
            assertThat(sendBatchBuiltAt(successor, purgeTs).getOutcome()).isEqualTo(AppendReply.Outcome.APPLIED);
        }
    }

    @Test
    void theFloorIsConfirmedOnlyOnceItsEntryIsSequenced() throws IOException {
        long purgeTs = planBatchFloor();
        storeBatchFloor();
        storeBatchFloor();
        assertThat(raft.countEntries()).isOne();
        assertThat(member.getSequencedBatchFloorTs()).isZero();

        controller.commitCut(1, true);

        assertThat(member.getSequencedBatchFloorTs()).isEqualTo(purgeTs);
    }

    @Test
    void reportsAndSnapshotsHaveTheTimestampsThatAPurgeNeeds() {
        Batch.Builder empty = Batch.newBuilder().setFormatVersion(LogFormat.VERSION);
        ShardState state = new ShardState();
        state.applyBatch(1, 0, buildBatchAt(70));
        state.applyBatch(1, 1, buildBatchAt(50));
        state.applyBatch(1, 2, empty.clone().setBatchFloorTs(60).build());
        state.applyBatch(1, 3, empty.build());
        assertThat(state.buildReport(0, -1).getMinBuiltTs()).isEqualTo(50);
        assertThat(state.buildReport(0, 1).getMinBuiltTs()).isEqualTo(Long.MAX_VALUE);

        ShardState restored = new ShardState();
        restored.restoreSnapshot(1, 3, state.buildCheckpoint(3).snapshot().toByteString());
        assertThat(restored.findBatchFloorTs(3)).isEqualTo(60);
        assertThat(state.buildCheckpoint(1).snapshot().getBatchFloorTs()).isZero();
    }

    private long planBatchFloor() {
        controller.commitCut(1, true);
        long purgeTs = controller.getLatestCut().getTs();
        controller.erasurePlan =
                ErasurePlan.newBuilder().setBatchFloorTs(purgeTs).build();
        return purgeTs;
    }

    /** The refused batch follows the floor's entry on the proposer thread, so its reply shows that this entry is applied. */
    private void storeBatchFloor() throws IOException {
        member.eraseRecords(controller.getLogShards().getFirst());
        sendBatchBuiltAt(member, 0);
    }

    private AppendReply sendBatchBuiltAt(ShardMember leader, long builtTs) {
        return leader.appendBatch(AppendRequest.newBuilder()
                        .setBatch(buildBatchAt(builtTs))
                        .build())
                .join();
    }

    private Batch buildBatchAt(long builtTs) {
        return LogFormat.buildBatch(
                        BatchId.newBuilder().setNumber(++batchCount).build(),
                        controller.getLatestCut().getTs() + PendingBatch.COMMIT_WINDOW_MICROS,
                        List.of(TestRecords.buildRecord(1, "id", 0, 0)))
                .toBuilder()
                .setBuiltTs(builtTs)
                .build();
    }

    @Test
    void fewSubscribersGetOnePageAheadOfTheCut() {
        long sequencedIndex = appendBatch();
        controller.commitCut(1, true);

        long nextIndex = appendBatch();
        appendBatch();

        assertThat(member.getDueIndex()).isGreaterThan(sequencedIndex).isLessThanOrEqualTo(nextIndex);
    }

    @Test
    void manySubscribersWaitForTheCutUnlessItIsOverdue() {
        controller.setSubscriberCount(400);
        long sequencedIndex = appendBatch();
        controller.commitCut(1, true);
        long unsequencedIndex = appendBatch();

        member.checkProgress();
        assertThat(member.getDueIndex()).isEqualTo(sequencedIndex);
        member.checkProgress();
        assertThat(member.getDueIndex()).isEqualTo(unsequencedIndex);
    }

    @Test
    void manySubscribersAreSentToTheLeaderOnlyAfterLastingLag() throws IOException {
        assertThat(getPreferredMember()).isEqualTo("a");
        controller.setSubscriberCount(400);
        controller.reportShard(ShardReport.newBuilder().setLastIndex(5).build());
        controller.commitCut(1, true);

        IntStream.range(0, 3).forEach(_ -> member.checkProgress());
        assertThat(getPreferredMember()).isEmpty();
        IntStream.range(0, 10).forEach(_ -> member.checkProgress());
        assertThat(getPreferredMember()).isEqualTo("a");
    }
}
