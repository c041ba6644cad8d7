package io.tidemark.indexer.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.DiskShortage;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.platform.CpuSample;
import io.tidemark.testsupport.FakeController;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The indexer has threads for all 16 CPUs, and uses its whole share. */
class DeferrableWorkShareTest {
    private static final int CPU_COUNT = 16;

    private long partitionFlushedTs;
    private long regularNanosPerUpdate;
    private boolean hasQuota;
    private float searchRate = 100;
    private ErasurePlan erasurePlan = ErasurePlan.getDefaultInstance();
    private List<DiskShortage> diskShortages = List.of();
    private CpuSample sample = new CpuSample(CPU_COUNT, 0, 0, 0);

    private final FakeController controller = new FakeController(1, 1_000_000) {
        @Override
        public CompletableFuture<ClusterStatus> getStatus() {
            return CompletableFuture.completedFuture(ClusterStatus.newBuilder()
                    .addNodes(ClusterStatus.Node.newBuilder()
                            .setIsAlive(true)
                            .setReport(NodeReport.newBuilder().setClientSearchRate(searchRate)))
                    .build());
        }

        @Override
        public PartitionManifest getManifest(int partition) {
            return PartitionManifest.newBuilder()
                    .setFlushedTs(partitionFlushedTs)
                    .build();
        }

        @Override
        public ErasurePlan getErasurePlan() {
            return DeferrableWorkShareTest.this.erasurePlan;
        }

        @Override
        public List<DiskShortage> getDiskShortages() {
            return DeferrableWorkShareTest.this.diskShortages;
        }
    };
    private DeferrableWorkShare share =
            new DeferrableWorkShare("indexer", controller, CPU_COUNT, Duration.ofSeconds(10));

    @BeforeEach
    void assignPartition() {
        controller.assignPartitions(Role.INDEXER, "indexer", List.of(0));
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0.05, 0.9", "0.5, 0.3", "0.7, 0.1", "0.8, 0.02", "2, 0.02"})
    void workGetsWhatOtherProcessesAndTheReserveLeave(double otherDemand, double expectedShare) {
        assertThat(runUpdates(otherDemand)).isCloseTo(expectedShare, within(0.01));
        assertThat(runUpdates(0)).isCloseTo(1, within(0.01));
    }

    @Test
    void mergesOfSteadyWritesGetTwiceTheTimeOfTheirFlushes() {
        regularNanosPerUpdate = Math.round(0.05 * CPU_COUNT * DeferrableWorkShare.UPDATE_INTERVAL_MICROS * 1000);
        for (int round = 0; round < 30; round++) {
            assertThat(runUpdates(1)).isLessThan(0.11);
        }
        assertThat(runUpdates(1)).isCloseTo(0.1, within(0.01));
        regularNanosPerUpdate = 0;
        for (int round = 0; round < 30; round++) {
            assertThat(runUpdates(1)).isLessThan(0.1);
        }
        assertThat(runUpdates(1)).isCloseTo(0.02, within(0.001));
    }

    @Test
    void workYieldsWithinAQuotaOnAnIdleHost() {
        hasQuota = true;
        assertThat(runUpdates(0.5)).isCloseTo(0.3, within(0.01));
        assertThat(runUpdates(2)).isCloseTo(0.02, within(0.01));
    }

    @Test
    void workDoesNotYieldWithoutSearches() {
        assertThat(runUpdates(1)).isLessThan(0.1);
        searchRate = 1;
        assertThat(runUpdates(1)).isEqualTo(1);
    }

    @Test
    void erasureAndLowDiskEndTheDelay() {
        erasurePlan = ErasurePlan.newBuilder()
                .setFlushTs(controller.getLatestCut().getTs() + 1)
                .build();
        assertThat(runUpdates(1)).isEqualTo(1);
        erasurePlan = ErasurePlan.newBuilder()
                .putTargets(0, ErasurePlan.Target.getDefaultInstance())
                .build();
        assertThat(runUpdates(1)).isEqualTo(1);
        erasurePlan = ErasurePlan.getDefaultInstance();
        assertThat(runUpdates(1)).isLessThan(0.1);
        diskShortages = List.of(DiskShortage.getDefaultInstance());
        assertThat(runUpdates(1)).isEqualTo(1);
    }

    @Test
    void growthOfTheBacklogEndsTheDelayButAPauseDoesNot() {
        controller.isIndexingPaused = true;
        controller.advanceTimestamp(10 * DeferrableWorkShare.MAX_LAG_GROWTH_MICROS);
        assertThat(runUpdates(1)).isLessThan(0.1);
        controller.isIndexingPaused = false;
        assertThat(runUpdates(1)).isLessThan(0.1);
        controller.advanceTimestamp(DeferrableWorkShare.MAX_LAG_GROWTH_MICROS + 1);
        assertThat(runUpdates(1)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"2, 10", "10, 10", "60, 60"})
    void smallLagGrowthEndsTheDelayOnceTheBacklogIsFlushed(int flushIntervalSeconds, long maxGrowthSeconds) {
        share = new DeferrableWorkShare("indexer", controller, CPU_COUNT, Duration.ofSeconds(flushIntervalSeconds));
        assertThat(runUpdates(1)).isLessThan(0.1);
        partitionFlushedTs = controller.getLatestCut().getTs();
        controller.advanceTimestamp(1_000_000);
        assertThat(runUpdates(1)).isLessThan(0.1);
        controller.advanceTimestamp((maxGrowthSeconds - 2) * 1_000_000);
        assertThat(runUpdates(1)).isLessThan(0.1);
        controller.advanceTimestamp(3_000_000);
        assertThat(runUpdates(1)).as("the share after the lag growth").isEqualTo(1);
    }

    /** Returns the share after ten intervals in which other processes need {@code otherDemand} of the CPUs' time. */
    private double runUpdates(double otherDemand) {
        long elapsedTicks = 1_000;
        for (int interval = 0; interval < 10; interval++) {
            long processTicks = Math.round(share.getShare() * elapsedTicks);
            long idleTicks = Math.max(0, elapsedTicks - processTicks - Math.round(otherDemand * elapsedTicks));
            sample = new CpuSample(
                    CPU_COUNT,
                    sample.totalTicks() + elapsedTicks,
                    sample.idleTicks() + idleTicks,
                    sample.processTicks() + Math.min(processTicks, Math.round(elapsedTicks / (1 + otherDemand))));
            CpuSample hostSample = new CpuSample(
                    8 * CPU_COUNT,
                    8 * sample.totalTicks(),
                    7 * sample.totalTicks() + sample.idleTicks(),
                    sample.processTicks());
            share.recordRegularTime(regularNanosPerUpdate);
            share.updateShare(hasQuota ? List.of(hostSample, sample) : List.of(sample));
        }
        return share.getShare();
    }
}
