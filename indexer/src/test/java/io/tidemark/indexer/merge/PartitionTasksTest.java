package io.tidemark.indexer.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionTasksTest {
    @Test
    void mergeKeepsTheTombstonesOfALoadThatPrecedesTheFirstFlush() {
        SegmentInfo loaded = SegmentInfo.newBuilder()
                .setName("loaded")
                .setLoadTs(1)
                .setKeyCount(1_000_000)
                .build();
        SegmentInfo first =
                SegmentInfo.newBuilder().setThroughTs(10).setKeyCount(1).build();
        SegmentInfo second = first.toBuilder().setAfterTs(10).setThroughTs(20).build();
        PartitionTasks tasks = new PartitionTasks();

        for (String damagedName : List.of("other", "loaded")) {
            tasks.setDamage(List.of(
                    SegmentDamage.newBuilder().setSegmentName(damagedName).build()));
            assertThat(tasks.selectMerge(List.of(loaded, first, second), Retention.KEEP_ALL, false))
                    .contains(new MergePolicy.Merge(List.of(first, second), false));
        }
    }
}
