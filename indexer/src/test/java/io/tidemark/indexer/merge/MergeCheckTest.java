package io.tidemark.indexer.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Retention;
import org.junit.jupiter.api.Test;

class MergeCheckTest {
    private static final Retention RETENTION = new Retention(0, _ -> false);

    private final PartitionTasks tasks = new PartitionTasks();

    @Test
    void checksAnUnchangedManifestOnceAnInterval() {
        assertThat(tasks.isMergeCheckDue(1, 0)).isTrue();
        assertThat(tasks.selectMerge(buildManifest(100), RETENTION, false, 0)).isEmpty();

        assertThat(tasks.isMergeCheckDue(1, PartitionTasks.MERGE_CHECK_INTERVAL_NANOS - 1))
                .isFalse();
        assertThat(tasks.isMergeCheckDue(1, PartitionTasks.MERGE_CHECK_INTERVAL_NANOS))
                .isTrue();
        assertThat(tasks.isMergeCheckDue(2, 1)).isTrue();
    }

    @Test
    void checksAgainWhileASelectedMergeHasNotStarted() {
        assertThat(tasks.selectMerge(buildManifest(10_000), RETENTION, false, 0))
                .isPresent();

        assertThat(tasks.isMergeCheckDue(1, 1)).isTrue();
    }

    private static PartitionManifest buildManifest(int newerRowCount) {
        return PartitionManifest.newBuilder()
                .setVersion(1)
                .addSegments(SegmentInfo.newBuilder()
                        .setName("older")
                        .setThroughTs(1)
                        .setRowCount(10_000))
                .addSegments(SegmentInfo.newBuilder()
                        .setName("newer")
                        .setAfterTs(1)
                        .setThroughTs(2)
                        .setRowCount(newerRowCount))
                .build();
    }
}
