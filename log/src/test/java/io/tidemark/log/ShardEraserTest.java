package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.LogShard;
import io.tidemark.log.proto.Batch;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.ReplicatedStateMachine;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardEraserTest implements ReplicatedStateMachine {
    private static final Batch RECORDS =
            Batch.newBuilder().setRecords(ByteString.copyFromUtf8("text")).build();

    private final FakeRaft raft = new FakeRaft();
    private final ShardEraser eraser = new ShardEraser();
    private RaftMember member;
    private long appliedIndex;
    private int paddingCount;

    @BeforeEach
    void startLeader() throws IOException {
        raft.setLeader("a", null);
        member = raft.getHost("a").startMember(GroupMembership.getDefaultInstance(), this);
        member.proposeEntry(RECORDS.toByteString()).join();
    }

    @Test
    void padsOnlyAfterRecords() throws IOException {
        runErasure();
        runErasure();
        assertThat(paddingCount).isOne();

        member.proposeEntry(RECORDS.toByteString()).join();
        runErasure();
        assertThat(paddingCount).isEqualTo(2);
    }

    @Test
    void closesTheFileThatAFormerLeaderPadded() throws IOException {
        member.proposeEntry(Batch.newBuilder()
                        .setPadding(ByteString.copyFrom(new byte[1]))
                        .build()
                        .toByteString())
                .join();
        runErasure();
        assertThat(paddingCount).isOne();
        assertThat(raft.countEntries()).isEqualTo(3);
    }

    @Test
    void padsAgainAfterRestoringASnapshot() throws IOException {
        runErasure();
        restoreState(1, appliedIndex, ByteString.EMPTY);
        runErasure();
        assertThat(paddingCount).isEqualTo(2);
    }

    private void runErasure() throws IOException {
        long targetIndex = appliedIndex;
        for (int step = 0; step < 3; step++) {
            eraser.eraseRecords(
                    member, LogShard.newBuilder().setTruncatedIndex(-1).build(), targetIndex);
        }
    }

    @Override
    public ByteString applyEntry(long term, long index, ByteString command) {
        Batch batch = LogFormat.parseAliased(Batch.parser(), command);
        eraser.recordEntry(index, batch);
        appliedIndex = index;
        paddingCount += batch.getPadding().isEmpty() ? 0 : 1;
        return ByteString.EMPTY;
    }

    @Override
    public void restoreState(long term, long index, ByteString state) {
        eraser.recordSnapshot(index);
    }
}
