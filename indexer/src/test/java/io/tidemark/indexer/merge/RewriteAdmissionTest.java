package io.tidemark.indexer.merge;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.Indexer;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.task.TaskDiskBudget;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.Settings;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.FakeController;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewriteAdmissionTest {
    private static final int PARTITION_COUNT = 16;
    private static final long PARTITION_BYTES = 1 << 20;
    private static final long MIN_FREE_BYTES = 64 << 20;
    private static final int HOLD_SECONDS = 540;

    @TempDir
    Path directory;

    private volatile long freeBytes = 1L << 30;
    private volatile ErasurePlan plan = ErasurePlan.getDefaultInstance();
    private final FakeController controller = new FakeController(PARTITION_COUNT, FakeCluster.START_TS) {
        @Override
        public ErasurePlan getErasurePlan() {
            return plan;
        }
    };

    private record Outcome(int rewriteSeconds, int lowDiskSeconds) {}

    @BeforeEach
    void registerDisk() {
        DiskLimits.registerDirectory(directory, new DiskSpace(() -> freeBytes, 1L << 40, MIN_FREE_BYTES), null);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void rewritesDuringTheCopyHoldKeepTheMinimumFreeSpace(int indexerCount) {
        Outcome outcome = simulateErasure(4 * PARTITION_BYTES, indexerCount, "24h");
        assertThat(outcome.lowDiskSeconds()).isZero();
        assertThat(outcome.rewriteSeconds()).isLessThan(6 * HOLD_SECONDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void spaceForOnePartitionIsEnough(int indexerCount) {
        assertThat(simulateErasure(PARTITION_BYTES, indexerCount, "24h").lowDiskSeconds())
                .isZero();
    }

    @Test
    void rewritesThatNeverFitShareOneHold() {
        Outcome outcome = simulateErasure(PARTITION_BYTES / 2, 1, "24h");
        assertThat(outcome.rewriteSeconds()).isLessThan(HOLD_SECONDS + 60);
        assertThat(outcome.lowDiskSeconds()).isEqualTo(HOLD_SECONDS);
    }

    @Test
    @ExpectedFailure(bug = "operator/purge_fills_disk_and_stops_writes", message = "the seconds with a low disk")
    void aPartitionLargerThanTheSpareSpaceKeepsTheMinimumFreeSpace() {
        assertThat(simulateErasure(PARTITION_BYTES / 2, 1, "24h").lowDiskSeconds())
                .as("the seconds with a low disk")
                .isZero();
    }

    @Test
    void aLowDiskPostponesNothing() {
        assertThat(simulateErasure(-1, 1, "24h").rewriteSeconds()).isZero();
    }

    @Test
    void maxErasureDelayEndsThePostponement() {
        // The rewrites have half of the 16 minutes that snapshot_retention and the hold leave.
        assertThat(simulateErasure(PARTITION_BYTES, 1, "30m").rewriteSeconds()).isLessThanOrEqualTo(120);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIndexerPostponesAnErasureUntilSpaceIsFreeOrTheHoldEnds(boolean isSpaceFreed) throws Exception {
        FakeCluster cluster = new FakeCluster(directory, controller);
        controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        long erasureTs = cluster.writeRecords(2);
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        try (Indexer _ = new Indexer(config, controller, cluster.log, cluster.store, 1 << 24).startThreads()) {
            cluster.waitUntilFlushed();
            List<SegmentInfo> segments = controller.listSegments();
            freeBytes = MIN_FREE_BYTES;
            controller.gcHorizonTs = erasureTs;
            ErasurePlan.Target target = startErasure(erasureTs);
            Thread.sleep(1000);
            assertThat(controller.listSegments()).isEqualTo(segments);

            if (isSpaceFreed) {
                freeBytes = 2 * MIN_FREE_BYTES;
            } else {
                controller.advanceTimestamp(TimeUnit.MINUTES.toMicros(2));
            }
            AWAIT.until(() -> cluster.listPartitions().stream()
                    .map(controller::getManifest)
                    .allMatch(manifest ->
                            MergePolicy.selectErasureMerge(manifest, target).isEmpty()));
            assertThat(controller.listSegments()).doesNotContainAnyElementsOf(segments);
        }
    }

    private ErasurePlan.Target startErasure(long ts) {
        ErasurePlan.Target target = ErasurePlan.Target.newBuilder()
                .setErasureTs(ts)
                .setDroppedTs(ts)
                .build();
        ErasurePlan.Builder builder = ErasurePlan.newBuilder();
        IntStream.range(0, PARTITION_COUNT).forEach(partition -> builder.putTargets(partition, target));
        plan = builder.build();
        return target;
    }

    /** In each second, all indexers decide on the same state, and their rewrites then commit. */
    private Outcome simulateErasure(long spareBytes, int indexerCount, String maxErasureDelay) {
        Settings settings = Settings.parseOverrides(Map.of("max_erasure_delay", maxErasureDelay));
        TaskDiskBudget budget = new TaskDiskBudget(directory.resolve("cache"), directory.toString());
        List<RewriteAdmission> admissions = Stream.generate(() -> new RewriteAdmission(controller, settings, budget))
                .limit(indexerCount)
                .toList();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            controller.setManifest(PartitionManifest.newBuilder()
                    .setPartition(partition)
                    .setFlushedTs(FakeCluster.START_TS)
                    .addSegments(SegmentInfo.newBuilder()
                            .setName("s" + partition)
                            .addFiles(SegmentFile.newBuilder().setSizeBytes(PARTITION_BYTES))));
        }
        var _ = startErasure(FakeCluster.START_TS);
        List<Integer> commitSeconds = new ArrayList<>();
        int lowDiskSeconds = 0;
        for (int second = 0; second < 20 * HOLD_SECONDS; second++) {
            int releasedSecond = second - HOLD_SECONDS;
            long heldCount = commitSeconds.stream()
                    .filter(commit -> commit > releasedSecond)
                    .count();
            freeBytes = MIN_FREE_BYTES + spareBytes - heldCount * PARTITION_BYTES;
            BitSet admitted = new BitSet();
            for (int index = 0; index < indexerCount; index++) {
                BitSet assigned = new BitSet();
                assigned.set(index * PARTITION_COUNT / indexerCount, (index + 1) * PARTITION_COUNT / indexerCount);
                admissions.get(index).updateRewrites(assigned, Retention.KEEP_ALL);
                assigned.stream().filter(admissions.get(index)::isAdmitted).forEach(admitted::set);
            }
            for (int partition : admitted.stream().toArray()) {
                controller.setManifest(PartitionManifest.newBuilder().setPartition(partition));
                commitSeconds.add(second);
            }
            lowDiskSeconds += budget.isStoreLowAfter(admitted.cardinality() * PARTITION_BYTES) ? 1 : 0;
            controller.advanceTimestamp(1_000_000);
        }
        assertThat(commitSeconds).hasSize(PARTITION_COUNT);
        return new Outcome(commitSeconds.getLast(), lowDiskSeconds);
    }
}
