package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.testsupport.ExpectedFailure;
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

    @Test
    @ExpectedFailure(bug = "late_void_batch_enters_log_after_purge", message = "the last index of the log")
    void aBatchOfADroppedCollectionIsNotStoredWithinItsCommitWindow() {
        long collectionId = controller.createCollection("tickets", 1).getId();
        Batch batch = LogFormat.buildBatch(
                BatchId.newBuilder().setNumber(1).build(),
                controller.getLatestCut().getTs() + PendingBatch.COMMIT_WINDOW_MICROS,
                List.of(TestRecords.buildRecord(collectionId, "id", 0, 0)));
        controller.dropCollection(collectionId);
        controller.commitCut(1, true);
        long expectedIndex = member.getAppliedIndex();

        member.appendBatch(AppendRequest.newBuilder().setBatch(batch).build()).join();

        assertThat(member.getAppliedIndex()).as("the last index of the log").isEqualTo(expectedIndex);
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
