package io.tidemark.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.BatchRevocation;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchRevocationTest {
    private static final long DEADLINE_TS = 4_000;

    private ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(1).build());
    private long entryCount;

    @Test
    void laterRangesOfTheShardListTheDeadlineUntilItHasPassed() {
        IdentifiedCommand revocation = IdentifiedCommand.newBuilder()
                .setCommand(Command.newBuilder()
                        .setRevokeBatches(
                                BatchRevocation.newBuilder().setShardId(1).setCommitDeadlineTs(DEADLINE_TS)))
                .build();

        assertThat(sequenceBothShards(1_000, revocation)).containsExactly(List.of(), List.of());
        assertThat(sequenceBothShards(2_000)).containsExactly(List.of(), List.of(DEADLINE_TS));
        state = new ControllerState(state.buildSnapshot());
        // The record of shard 1 gets exactly DEADLINE_TS.
        assertThat(sequenceBothShards(DEADLINE_TS + 1)).containsExactly(List.of(), List.of(DEADLINE_TS));
        assertThat(sequenceBothShards(5_000)).containsExactly(List.of(), List.of());
    }

    /** Returns the revoked deadlines of each shard's range. */
    private List<List<Long>> sequenceBothShards(long clockTs, IdentifiedCommand... commands) {
        entryCount++;
        Entry.Builder entry = Entry.newBuilder().setClockTs(clockTs).addAllCommands(List.of(commands));
        for (int shardId = 0; shardId < 2; shardId++) {
            entry.addNewLogShards(LogShard.newBuilder().setId(shardId))
                    .addShardReports(ShardReport.newBuilder()
                            .setShardId(shardId)
                            .setLastIndex(entryCount)
                            .setNextSequence(entryCount));
        }
        return state.applyEntry(1, entry.build()).changes().getCut().getRangesList().stream()
                .map(ShardRange::getRevokedDeadlinesList)
                .toList();
    }
}
