package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
    @Test
    void boundsSegmentCountAndWriteAmplification() {
        int flushSize = 2500;
        int flushCount = 6000;
        List<SegmentInfo> segments = new ArrayList<>();
        long mergedRowCount = 0;
        for (int flush = 1; flush <= flushCount; flush++) {
            segments.add(createSegment(flush, flushSize, 0));
            Optional<MergePolicy.Merge> merge = MergePolicy.selectMerge(segments, Retention.KEEP_ALL);
            if (merge.isPresent()) {
                List<SegmentInfo> inputs = merge.get().inputs();
                assertThat(segments).endsWith(inputs.toArray(SegmentInfo[]::new));
                assertThat(merge.get().includesOldest()).isEqualTo(inputs.size() == segments.size());
                int rowCount =
                        inputs.stream().mapToInt(SegmentInfo::getRowCount).sum();
                mergedRowCount += rowCount;
                segments.removeAll(inputs);
                segments.add(createSegment(flush, rowCount, 0));
            }
            assertThat(segments).hasSizeLessThanOrEqualTo(9);
        }
        assertThat(mergedRowCount).isLessThan(16L * flushSize * flushCount);
    }

    @Test
    void mergesEverythingAfterATombstoneFlood() {
        SegmentInfo tombstones =
                createSegment(2, 0, 0).toBuilder().setKeyCount(40_000).build();
        List<SegmentInfo> segments = List.of(createSegment(1, 100_000, 0), tombstones);
        assertThat(MergePolicy.selectMerge(segments, Retention.KEEP_ALL))
                .contains(new MergePolicy.Merge(segments, true));
    }

    @Test
    void doesNotRewriteTheTimestampsOfAHotKeyAtEverySeal() {
        SegmentInfo hotRun = createSegment(1, 1, 0).toBuilder()
                .addFiles(SegmentFile.newBuilder().setExtension("rows").setSizeBytes(4_000_000))
                .build();
        assertThat(MergePolicy.selectRunMerge(List.of(hotRun, createSegment(2, 1024, 0)), 0, /* isLazy= */ false))
                .isEmpty();
    }

    @Test
    void bulkLoadMergesRunsOnlyWhenThereAreMany() {
        List<SegmentInfo> runs = IntStream.rangeClosed(1, 25)
                .mapToObj(timestamp -> createSegment(timestamp, 8192, 0))
                .toList();
        List<SegmentInfo> fewerRuns = runs.subList(0, 24);
        assertThat(MergePolicy.selectRunMerge(fewerRuns, 0, /* isLazy= */ true)).isEmpty();
        assertThat(MergePolicy.selectRunMerge(fewerRuns, 0, /* isLazy= */ false))
                .isEqualTo(fewerRuns);
        assertThat(MergePolicy.selectRunMerge(runs, 0, /* isLazy= */ true)).isEqualTo(runs);
    }

    @Test
    void mergesOnlyUnexpiredHistory() {
        List<SegmentInfo> history = IntStream.rangeClosed(1, 36)
                .mapToObj(timestamp -> createSegment(timestamp, 2000, timestamp))
                .toList();
        assertThat(history)
                .filteredOn(segment -> MergePolicy.isExpired(segment, 3))
                .isEqualTo(history.subList(0, 3));
        assertThat(MergePolicy.selectMerge(history, new Retention(3, _ -> false)))
                .contains(new MergePolicy.Merge(history.subList(3, 7), false));
        assertThat(MergePolicy.selectMerge(history, new Retention(4, _ -> false)))
                .isEmpty();
    }

    private static SegmentInfo createSegment(long throughTs, int rowCount, long expiresTs) {
        return SegmentInfo.newBuilder()
                .setThroughTs(throughTs)
                .setRowCount(rowCount)
                .setKeyCount(rowCount)
                .setExpiresTs(expiresTs)
                .build();
    }
}
