package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergeStaggerTest {
    private static final int PARTITION_COUNT = 200;
    /** 250 changes a second during a merge of 9 minutes. */
    private static final int CHANGES_PER_MERGE = 135_000;

    @Test
    void atMostAQuarterOfEqualPartitionsBecomeDueDuringOneFullMerge() {
        assertThat(countDuePartitions(4_500_000)).isZero();
        assertThat(countDuePartitions(5_600_000)).isEqualTo(PARTITION_COUNT);
        for (int changeCount = 4_500_000; changeCount < 5_600_000; changeCount += 10_000) {
            assertThat(countDuePartitions(changeCount + CHANGES_PER_MERGE) - countDuePartitions(changeCount))
                    .isLessThanOrEqualTo(PARTITION_COUNT / 4);
        }
    }

    private static long countDuePartitions(int changeCount) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> List.of(
                        SegmentInfo.newBuilder()
                                .setName("a1-p" + partition + "-0")
                                .setThroughTs(1)
                                .setRowCount(15_000_000)
                                .addSampledCollectionIds(1)
                                .build(),
                        SegmentInfo.newBuilder()
                                .setAfterTs(1)
                                .setThroughTs(2)
                                .setRowCount(changeCount)
                                .build()))
                .filter(segments -> MergePolicy.selectMerge(segments, new Retention(0, _ -> false))
                        .isPresent())
                .count();
    }
}
