package io.tidemark.indexer.flush;

import static io.tidemark.api.proto.IndexerState.INDEXER_DEGRADED;
import static io.tidemark.api.proto.IndexerState.INDEXER_READY;
import static io.tidemark.api.proto.IndexerState.INDEXER_STALLED;
import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IndexerState;
import io.tidemark.indexer.Indexer;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.task.Task;
import io.tidemark.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seconds are those of the fake controller's clock, and {@code replica_timeout} is 10 s. */
class FlushMonitorTest {
    private FakeCluster cluster;
    private NodeConfig config;
    private FlushMonitor monitor;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory, 1);
        config = cluster.createConfig("indexer", Role.INDEXER);
        monitor = new FlushMonitor(config, cluster.controller);
        assignPartition("indexer");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexerWithoutStoreOrLogStallsAndRecovers(boolean isLogCut) throws Exception {
        try (var _ = new Indexer(config, cluster.controller, cluster.log, cluster.store, 1 << 20).startThreads()) {
            cluster.writeRecords(10);
            cluster.waitUntilFlushed();
            assertThat(cluster.controller.buildReport().getIndexerState()).isEqualTo(INDEXER_READY);
            cluster.log.isDeliveryPaused = isLogCut;
            cluster.store.isUploadFailing = !isLogCut;
            cluster.writeRecords(10);
            waitForState(INDEXER_STALLED);

            assignPartition("other");
            waitForState(INDEXER_DEGRADED);
            cluster.log.isDeliveryPaused = false;
            cluster.store.isUploadFailing = false;
            waitForState(INDEXER_READY);
            assertThat(cluster.store.listKeys("indexer-probe")).isEmpty();
        }
    }

    @Test
    void blockedFlushStalls() {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<Boolean> diskWrite = new CompletableFuture<>();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            var _ = executor.submit(
                    () -> monitor.runTask(Task.Kind.FLUSH, () -> start.complete(true) && diskWrite.join()));
            try {
                start.join();
                AWAIT.until(() -> runSeconds(1).contains(INDEXER_STALLED));
            } finally {
                diskWrite.complete(true);
            }
        }
    }

    @Test
    void flushThatComputesForMinutesIsNoStallButAMergeHidesNone() throws IOException {
        assertThat(monitor.runTask(Task.Kind.FLUSH, () -> runSeconds(600))).containsOnly(INDEXER_READY);
        assertThat(monitor.runTask(Task.Kind.LARGE_MERGE, () -> runSeconds(12))).endsWith(INDEXER_STALLED);
    }

    @Test
    void pausedIndexingDamageAndAPauseOfTheProcessAreNoStall() {
        cluster.controller.isIndexingPaused = true;
        assertThat(runSeconds(60)).containsOnly(INDEXER_READY);
        cluster.controller.isIndexingPaused = false;
        assertThat(runSeconds(1)).containsOnly(INDEXER_READY);
        cluster.controller.advanceTimestamp(60_000_000);
        assertThat(runSeconds(1)).containsOnly(INDEXER_READY);
        monitor.setBlockedPartitions(BitSet.valueOf(new long[] {1}));
        assertThat(runSeconds(60)).containsOnly(INDEXER_READY);
    }

    @Test
    void indexerIsDegradedWhileItsProbeFails() {
        stallAndLosePartition();
        cluster.store.isUploadFailing = true;
        FlushProbe probe =
                new FlushProbe(config.dataDirectory().getParent(), cluster.controller, cluster.log, cluster.store);
        monitor.probeIfNeeded(probe::checkDependencies);
        assertThat(runSeconds(3600)).containsOnly(INDEXER_DEGRADED);

        cluster.store.isUploadFailing = false;
        monitor.probeIfNeeded(probe::checkDependencies);
        assertThat(runSeconds(10)).startsWith(INDEXER_DEGRADED).endsWith(INDEXER_READY);
    }

    @Test
    void backoffDoublesWhileStallsRecur() {
        for (int expectedSeconds : List.of(10, 20, 40, 80)) {
            stallAndLosePartition();
            monitor.probeIfNeeded(() -> {});
            assertThat(Collections.frequency(runSeconds(100), INDEXER_DEGRADED)).isEqualTo(expectedSeconds - 1);
        }
    }

    private void stallAndLosePartition() {
        assignPartition("indexer");
        assertThat(runSeconds(12))
                .containsSubsequence(INDEXER_READY, INDEXER_DEGRADED)
                .endsWith(INDEXER_DEGRADED, INDEXER_STALLED);
        assignPartition("other");
        assertThat(monitor.updateState()).isEqualTo(INDEXER_DEGRADED);
    }

    private void assignPartition(String nodeName) {
        cluster.controller.assignPartitions(Role.INDEXER, nodeName, List.of(0));
    }

    private List<IndexerState> runSeconds(int secondCount) {
        return Stream.generate(() -> {
                    cluster.controller.advanceTimestamp(1_000_000);
                    return monitor.updateState();
                })
                .limit(secondCount)
                .toList();
    }

    private void waitForState(IndexerState expected) {
        AWAIT.untilAsserted(() -> {
            cluster.controller.advanceTimestamp(200_000);
            assertThat(cluster.controller.buildReport().getIndexerState()).isEqualTo(expected);
        });
    }
}
