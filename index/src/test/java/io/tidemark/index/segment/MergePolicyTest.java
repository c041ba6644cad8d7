package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergePolicyTest {
    private static final int FLUSHES_PER_DAY = 8640;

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
            assertThat(segments).hasSizeLessThanOrEqualTo(segments.getFirst().getRowCount() < 4_000_000 ? 9 : 18);
        }
        assertThat(mergedRowCount).isLessThan(16L * flushSize * flushCount);
    }

    /** A write of a row moves 1.48 kB through the store, so 8.1 writes are 12 kB. */
    @Test
    void fullPartitionWritesEachChangeAtMostEightTimes() {
        int documentCount = 15_000_000;
        int flushCount = 30_000;
        Random random = new Random(1);
        List<SegmentInfo> segments = new ArrayList<>(List.of(createSegment(0, documentCount, 0)));
        long changeCount = 0;
        long writtenRowCount = 0;
        long segmentCountSum = 0;
        for (int flush = 1; flush <= flushCount; flush++) {
            int flushSize = random.nextInt(2300, 2500);
            changeCount += flushSize;
            segments.add(createSegment(flush, flushSize, 0));
            List<SegmentInfo> inputs = MergePolicy.selectMerge(segments, Retention.KEEP_ALL)
                    .map(MergePolicy.Merge::inputs)
                    .orElse(List.of(segments.getLast()));
            int rowCount = Math.min(
                    documentCount,
                    inputs.stream().mapToInt(SegmentInfo::getRowCount).sum());
            // A flush includes a small merge.
            writtenRowCount += rowCount + (rowCount < 50_000 ? 0 : flushSize);
            segments.removeAll(inputs);
            segments.add(createSegment(flush, rowCount, 0));
            segmentCountSum += segments.size();
        }
        assertThat((double) writtenRowCount / changeCount).isLessThan(8.1);
        assertThat((double) segmentCountSum / flushCount).isLessThan(10);
    }

    @Test
    void keepsOneSmallSegmentAfterTheOldest() {
        List<SegmentInfo> segments =
                List.of(createSegment(1, 5000, 0), createSegment(2, 900, 0), createSegment(3, 70, 0));
        assertThat(MergePolicy.selectMerge(segments, Retention.KEEP_ALL))
                .contains(new MergePolicy.Merge(segments.subList(1, 3), false));
        assertThat(MergePolicy.selectMerge(segments.subList(1, 3), Retention.KEEP_ALL))
                .isEmpty();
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

    @Test
    void erasureMergesOnlySegmentsThatCanHoldDeletedData() {
        SegmentInfo oldest = createSegment(5, 1_000_000, 0).toBuilder()
                .setMinEndTs(11)
                .setGcHorizonTs(3)
                .build();
        SegmentInfo straddling =
                oldest.toBuilder().setAfterTs(5).setThroughTs(12).build();
        SegmentInfo later = oldest.toBuilder().setAfterTs(12).setThroughTs(15).build();
        SegmentInfo history =
                oldest.toBuilder().setMinEndTs(10).setExpiresTs(14).build();
        SegmentInfo ofEarlierRelease = createSegment(5, 1_000_000, 0);

        assertThat(selectErasureMerge(0, oldest, later)).isEmpty();
        assertThat(selectErasureMerge(3, oldest, later)).isEmpty();
        assertThat(selectErasureMerge(4, oldest, later)).contains(new MergePolicy.Merge(List.of(oldest), true));
        assertThat(selectErasureMerge(0, later, straddling, oldest))
                .contains(new MergePolicy.Merge(List.of(oldest, straddling), true));
        assertThat(selectErasureMerge(0, oldest, history)).contains(new MergePolicy.Merge(List.of(history), false));
        assertThat(selectErasureMerge(0, ofEarlierRelease)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 400, 2500})
    void twoErasuresADayAddAtMostTwoRewritesOfAPartition(int editsPerFlush) {
        int documentCount = 15_000_000;
        long withoutErasure = countDailyMergedRows(documentCount, editsPerFlush, Integer.MAX_VALUE);
        long withErasure = countDailyMergedRows(documentCount, editsPerFlush, FLUSHES_PER_DAY / 2);
        assertThat(withErasure).isBetween(2L * documentCount, withoutErasure + 2L * documentCount);
    }

    /** Simulates ten days in which every edit replaces another document of the oldest segment. */
    private static long countDailyMergedRows(int documentCount, int editsPerFlush, int flushesPerErasure) {
        int dayCount = 10;
        List<SegmentInfo> segments = new ArrayList<>(List.of(createLiveSegment(0, 1, documentCount)));
        long mergedRowCount = 0;
        for (int flush = 2; flush <= dayCount * FLUSHES_PER_DAY; flush++) {
            segments.add(createLiveSegment(flush - 1, flush, editsPerFlush));
            Optional<MergePolicy.Merge> merge = MergePolicy.selectErasureMerge(
                            PartitionManifest.newBuilder()
                                    .setFlushedTs(flush)
                                    .addAllSegments(segments)
                                    .build(),
                            ErasurePlan.Target.newBuilder()
                                    .setErasureTs(flush - flush % flushesPerErasure)
                                    .build())
                    .or(() -> MergePolicy.selectMerge(segments, Retention.KEEP_ALL));
            if (merge.isPresent()) {
                List<SegmentInfo> inputs = merge.get().inputs();
                int rowCount = Math.min(
                        documentCount,
                        inputs.stream().mapToInt(SegmentInfo::getRowCount).sum());
                mergedRowCount += rowCount;
                segments.removeAll(inputs);
                segments.add(createLiveSegment(inputs.getFirst().getAfterTs(), flush, rowCount));
            }
        }
        return mergedRowCount / dayCount;
    }

    @Test
    void laterLoadCausesNoErasureMergeButKeepsItsTombstones() {
        SegmentInfo loaded = createLiveSegment(2, 2, 1000).toBuilder()
                .setLoadTs(12)
                .setGcHorizonTs(12)
                .build();
        SegmentInfo straddling = createLiveSegment(2, 15, 10);
        assertThat(selectErasureMerge(0, loaded, straddling)).isEmpty();
        assertThat(selectErasureMerge(5, loaded, straddling))
                .contains(new MergePolicy.Merge(List.of(straddling), false));

        SegmentInfo[] segments = {loaded, createLiveSegment(2, 4, 10), createLiveSegment(4, 15, 10)};
        assertThat(selectErasureMerge(0, segments)).contains(new MergePolicy.Merge(List.of(segments), true));
    }

    @Test
    void partitionsOfALoadReachTheirFirstFullMergeAtDifferentSizes() {
        SegmentInfo.Builder loaded =
                createLiveSegment(0, 0, 9_000_000).toBuilder().setLoadTs(1);
        assertThat(IntStream.range(0, 200)
                        .mapToObj(partition -> List.of(
                                loaded.setName("a1-p" + partition + "-7").build(), createLiveSegment(0, 5, 2_000_000)))
                        .filter(segments -> MergePolicy.selectMerge(segments, Retention.KEEP_ALL)
                                .isPresent())
                        .count())
                .isBetween(70L, 130L);
    }

    private static SegmentInfo createLiveSegment(long afterTs, long throughTs, int rowCount) {
        return createSegment(throughTs, rowCount, 0).toBuilder()
                .setAfterTs(afterTs)
                .setMinEndTs(RowTable.NOT_ENDED)
                .build();
    }

    private static Optional<MergePolicy.Merge> selectErasureMerge(long droppedTs, SegmentInfo... segments) {
        return MergePolicy.selectErasureMerge(
                PartitionManifest.newBuilder()
                        .setFlushedTs(15)
                        .addAllSegments(List.of(segments))
                        .build(),
                ErasurePlan.Target.newBuilder()
                        .setErasureTs(10)
                        .setDroppedTs(droppedTs)
                        .build());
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
