package io.tidemark.controller.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutLogTest {
    /** The consumers of a partition skip a range that does not list it. */
    @Test
    void rangeWithUnreportedEntriesListsTheAddedPartitions() {
        StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
        snapshot.getViewBuilder()
                .addLogShards(LogShard.getDefaultInstance())
                .getGenesisBuilder()
                .setPartitionCount(2);
        CutLog log = new CutLog(snapshot.build());
        log.raisePartitionCount(4);

        ShardReport report = ShardReport.newBuilder()
                .setAfterIndex(5)
                .setLastIndex(6)
                .setNextSequence(10)
                .build();
        ShardRange range = log.appendCut(0, 100, List.of(report)).getRanges(0);

        assertThat(BitSet.valueOf(range.getPartitions().toByteArray()).stream()).containsExactly(0, 1, 2, 3);
    }
}
