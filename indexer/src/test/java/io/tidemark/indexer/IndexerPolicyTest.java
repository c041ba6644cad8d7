package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.flush.FlushSchedule;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.merge.PartitionTasks;
import io.tidemark.indexer.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexerPolicyTest {
    @Test
    void onlyUnreferencedObjectsOfAbortedAttemptsAreOrphans() {
        Garbage garbage = Garbage.newBuilder()
                .setNextAttemptId(3)
                .addActiveAttemptIds(2)
                .addReferencedSegments("a1-p0-1")
                .build();
        List<String> keys = List.of(
                "a1-p0-1.rows",
                "a1-p0-1-history.rows",
                "a1-p0-10.rows",
                "a2-p0-2.rows",
                "a3-p0-0.rows",
                "a1-notes.txt");
        assertThat(GarbageCollector.selectOrphans(keys, garbage, _ -> false))
                .containsExactly("a1-p0-1-history.rows", "a1-p0-10.rows");
    }

    @Test
    void mergeBesideARunningMergeKeepsTombstones() {
        List<SegmentInfo> segments = IntStream.range(0, 4)
                .mapToObj(index -> SegmentInfo.newBuilder()
                        .setName("s" + index)
                        .setAfterTs(index)
                        .setThroughTs(index + 1)
                        .build())
                .toList();
        PartitionTasks state = new PartitionTasks();
        assertThat(state.selectMerge(segments, Retention.KEEP_ALL, /* isLazy= */ false))
                .contains(new MergePolicy.Merge(segments, true));

        ManifestEdit.Builder edit =
                ManifestEdit.newBuilder().addRemovedSegments("s0").addRemovedSegments("s1");
        state.addTask(new Task(Task.Kind.LARGE_MERGE, "output", edit, List.of(), () -> {}));
        assertThat(state.selectMerge(segments, Retention.KEEP_ALL, /* isLazy= */ false))
                .contains(new MergePolicy.Merge(segments.subList(2, 4), false));
    }

    @Test
    void everyPartitionIsDueOncePerIntervalInPhases() {
        FlushSchedule schedule = new FlushSchedule(Duration.ofSeconds(16), 20, 0);
        schedule.advanceTime(Duration.ofSeconds(2).toNanos());
        assertThat(IntStream.range(0, 20).filter(schedule::isDue)).containsExactly(0, 8, 16);
        schedule.setDue(0, false);
        schedule.advanceTime(Duration.ofSeconds(16).toNanos());
        assertThat(IntStream.range(0, 20).filter(partition -> !schedule.isDue(partition)))
                .containsExactly(0);
    }

    @Test
    void onlyLargeRequestsThatGrowAPartitionQuicklyAreABulkLoad() {
        List<SegmentInfo> smallPartition =
                List.of(SegmentInfo.newBuilder().setRowCount(50_000).build());
        List<SegmentInfo> largePartition =
                List.of(SegmentInfo.newBuilder().setRowCount(500_000).build());

        assertThat(createSlice(20_000, 100).isBulkLoad(smallPartition)).isTrue();
        assertThat(createSlice(20_000, 100).isBulkLoad(largePartition)).isFalse();
        assertThat(createSlice(20_000, 1).isBulkLoad(smallPartition)).isFalse();
        assertThat(createSlice(0, 100).isBulkLoad(List.of())).isFalse();
    }

    private static LogBuffer.Slice createSlice(int mutationCount, int mutationsPerRequest) {
        List<Mutation> mutations = IntStream.range(0, mutationCount)
                .mapToObj(index -> new Mutation(1 + index / mutationsPerRequest, 1, Operation.getDefaultInstance()))
                .toList();
        return new LogBuffer.Slice(0, mutations, 0, mutationCount, 0);
    }
}
