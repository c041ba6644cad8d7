package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.task.TaskDiskBudget;
import io.tidemark.node.NodeConfig;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexerDiskSpaceTest {
    private static final long RESERVED_BYTES = 16 << 20;

    @TempDir
    Path directory;

    private volatile long unreservedBytes = 1000;
    private TaskDiskBudget budget;

    @BeforeEach
    void registerDisk() {
        DiskLimits.registerDirectory(
                directory, new DiskSpace(() -> RESERVED_BYTES + unreservedBytes, 1L << 40, 4 * RESERVED_BYTES), null);
        budget = new TaskDiskBudget(directory.resolve("cache"), directory.toString());
    }

    @Test
    void aBacklogOnAFullDiskStillFreesDroppedRows() {
        Retention retention = new Retention(0, id -> id == 1);
        SegmentInfo dropped = createSegment(1, 5000);
        SegmentInfo live =
                createSegment(2, 5000).toBuilder().setSampledCollectionIds(0, 2).build();
        MergePolicy.Merge rewrite = new MergePolicy.Merge(List.of(dropped), true);
        assertThat(MergePolicy.selectLazyMerge(List.of(dropped), retention)).contains(rewrite);
        assertThat(budget.selectFittingMerge(0, new MergePolicy.Merge(List.of(dropped, live), true), retention))
                .contains(rewrite);
    }

    @Test
    void mergesNewerSegmentsIfTheOldestDoesNotFit() {
        List<SegmentInfo> inputs = List.of(createSegment(1, 600), createSegment(2, 300), createSegment(3, 300));
        assertThat(budget.selectFittingMerge(0, new MergePolicy.Merge(inputs, true), Retention.KEEP_ALL))
                .contains(new MergePolicy.Merge(inputs.subList(1, 3), false));
    }

    @Test
    void runningMergesShareTheSpace() {
        assertThat(reserveSpace(Retention.KEEP_ALL, createSegment(1, 600))).isTrue();
        assertThat(reserveSpace(Retention.KEEP_ALL, createSegment(2, 600))).isFalse();
        budget.releaseSpace(List.of("s1"));
        assertThat(reserveSpace(Retention.KEEP_ALL, createSegment(2, 600))).isTrue();
    }

    @Test
    void droppedAndDeletedRowsNeedNoSpace() {
        SegmentInfo deletes = createSegment(2, 0).toBuilder().setKeyCount(4500).build();
        assertThat(reserveSpace(new Retention(1, _ -> false), createSegment(1, 5000), deletes))
                .isFalse();
        assertThat(reserveSpace(new Retention(2, _ -> false), createSegment(1, 5000), deletes))
                .isTrue();
        assertThat(reserveSpace(new Retention(0, _ -> true), createSegment(3, 5000)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cacheIsEmptiedByALowDiskOrAnExpiry(boolean isDiskLow) throws Exception {
        unreservedBytes = 1 << 30;
        FakeCluster cluster = new FakeCluster(directory, 1);
        cluster.controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        cluster.writeRecords(1);
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        Path cache = config.dataDirectory().resolve("indexer");
        try (Indexer _ = new Indexer(config, cluster.controller, cluster.log, cluster.store, 1 << 24).startThreads()) {
            cluster.waitUntilFlushed();
            assertThat(FakeCluster.listFiles(cache)).isNotEmpty();
            if (isDiskLow) {
                unreservedBytes = 0;
            } else {
                Command.Builder removal =
                        cluster.controller.commands.stream()
                                .filter(Command::hasEditManifests)
                                .toList()
                                .getLast()
                                .toBuilder();
                removal.getEditManifestsBuilder()
                        .getEditsBuilder(0)
                        .clearFlushedTs()
                        .clearAddedSegments()
                        .addRemovedSegments(
                                cluster.controller.listSegments().getFirst().getName());
                cluster.controller.submitCommand(removal.build()).join();
            }
            AWAIT.until(() -> FakeCluster.listFiles(cache).isEmpty());
        }
    }

    private boolean reserveSpace(Retention retention, SegmentInfo... inputs) {
        return budget.tryReserveSpace(0, new MergePolicy.Merge(List.of(inputs), true), retention);
    }

    /** Each row takes one byte. */
    private static SegmentInfo createSegment(long throughTs, int rowCount) {
        return SegmentInfo.newBuilder()
                .setName("s" + throughTs)
                .setThroughTs(throughTs)
                .setRowCount(rowCount)
                .setKeyCount(rowCount)
                .addSampledCollectionIds(1)
                .addFiles(SegmentFile.newBuilder().setExtension("text").setSizeBytes(rowCount))
                .build();
    }
}
