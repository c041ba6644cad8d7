package io.tidemark.indexer.gc;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Garbage;
import io.tidemark.indexer.Indexer;
import io.tidemark.indexer.checkpoint.CheckpointWriter;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import io.tidemark.testsupport.FakeController;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GarbageCollectorTest {
    private static final String LOCKED_ORPHAN = "a0-p0-1.rows";

    @TempDir
    Path directory;

    private FakeCluster cluster;

    @Test
    void reportsEachFailureAndDeletesEverythingElse() throws Exception {
        cluster = new FakeCluster(directory, 1);
        Files.createFile(directory.resolve("store").resolve(LOCKED_ORPHAN));
        Path orphan = Files.createFile(directory.resolve("store/a0-p0-2.rows"));
        Path upload = Files.createFile(directory.resolve("store/.upload-a0-p0-3.rows"));
        cluster.store.undeletableKeys = Set.of(LOCKED_ORPHAN);
        cluster.store.isAbortFailing = true;
        cluster.controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        cluster.writeRecords(10);
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        try (Indexer _ = new Indexer(config, cluster.controller, cluster.log, cluster.store, 1 << 24).startThreads()) {
            cluster.waitUntilFlushed();
            List<String> replacedKeys = FakeController.listKeys(cluster.controller.listSegments());
            String lockedKey = replacedKeys.getFirst();
            cluster.store.undeletableKeys = Set.of(LOCKED_ORPHAN, lockedKey);
            cluster.writeRecords(100);

            AWAIT.until(() ->
                    getFailures().keySet().equals(Set.of("released_objects", "orphan_objects", "unfinished_uploads")));
            assertThat(getFailures().get("released_objects")).contains(lockedKey);
            assertThat(orphan).doesNotExist();
            assertThat(listConfirmedKeys())
                    .containsAll(replacedKeys.subList(1, replacedKeys.size()))
                    .doesNotContain(lockedKey);

            cluster.store.undeletableKeys = Set.of();
            cluster.store.isAbortFailing = false;
            AWAIT.until(() -> getFailures().isEmpty());
            assertThat(cluster.store.listKeys("")).doesNotContain(LOCKED_ORPHAN, lockedKey);
            assertThat(upload).doesNotExist();
        }
    }

    @Test
    void checkpointsFollowTheFlushesWhileDeletionsHang() throws Exception {
        cluster = new FakeCluster(directory, 1);
        Files.createFile(directory.resolve("store").resolve(LOCKED_ORPHAN));
        CompletableFuture<Void> deletionPermit = new CompletableFuture<>();
        cluster.store.deletionPermit = deletionPermit;
        cluster.controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        try (Indexer _ = new Indexer(config, cluster.controller, cluster.log, cluster.store, 1 << 24).startThreads();
                AutoCloseable _ = () -> deletionPermit.complete(null)) {
            AWAIT.until(() -> deletionPermit.getNumberOfDependents() > 0);
            long commitTs = cluster.writeRecords(1);
            AWAIT.until(
                    () -> Checkpoints.readNewest(cluster.store, _ -> {}),
                    checkpoint ->
                            checkpoint != null && checkpoint.getManifests(0).getFlushedTs() >= commitTs);
        }
    }

    /** The controller references a replaced segment until its deletion is confirmed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abortsTheUploadsOfFinishedTasksOfAnActiveAttempt(boolean isDeletionPending) throws Exception {
        cluster = new FakeCluster(directory, new FakeController(1, FakeCluster.START_TS) {
            @Override
            public CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
                return super.getGarbage(includeReferences)
                        .thenApply(garbage -> isDeletionPending && garbage.getActiveAttemptIdsCount() > 0
                                ? garbage.toBuilder()
                                        .addReferencedSegments("a" + garbage.getActiveAttemptIds(0) + "-p0-98")
                                        .build()
                                : garbage);
            }
        });
        cluster.controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        cluster.writeRecords(1);
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        try (Indexer _ = new Indexer(config, cluster.controller, cluster.log, cluster.store, 1 << 24).startThreads()) {
            cluster.waitUntilFlushed();
        }
        long attemptId = cluster.controller.getGarbage(true).join().getActiveAttemptIds(0);
        String finishedKey = "a" + attemptId + "-p0-98.text";
        Path abandonedUpload = Files.createFile(directory.resolve("store/.upload-" + finishedKey));
        Path runningUpload = Files.createFile(directory.resolve("store/.upload-a" + attemptId + "-p0-99.text"));
        StoreInventory inventory = new StoreInventory(
                config, cluster.controller, cluster.store, new VerifiedStore(cluster.store, cluster.controller));
        GarbageCollector collector = new GarbageCollector(config, cluster.controller, cluster.store, inventory);
        collector.start();
        try {
            AWAIT.until(collector.requestOrphanScan(finishedKey::equals)::isDone);
        } finally {
            collector.close();
        }
        assertThat(abandonedUpload).doesNotExist();
        assertThat(runningUpload).exists();
    }

    @Test
    void anotherIndexerTakesOverWhileNoCheckpointArrives() throws Exception {
        cluster = new FakeCluster(directory, 1);
        cluster.controller.assignPartitions(Role.INDEXER, "disconnected", cluster.listPartitions());
        Path orphan = Files.createFile(directory.resolve("store/a0-p0-2.rows"));
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        ClusterView view = cluster.controller.getView();
        CheckpointWriter firstWriter = new CheckpointWriter(view, cluster.store, directory, Duration.ZERO, "");
        firstWriter.updateCheckpoint();
        assertThat(new CheckpointWriter(view, cluster.store, directory, Duration.ZERO, "").needsTakeover())
                .isFalse();

        cluster.controller.commitCut(60_000_000, true);
        String expectedKey = Checkpoints.formatKey(view.getLatestCut().getTs());
        StoreInventory inventory = new StoreInventory(
                config, cluster.controller, cluster.store, new VerifiedStore(cluster.store, cluster.controller));
        GarbageCollector collector = new GarbageCollector(config, cluster.controller, cluster.store, inventory);
        collector.start();
        try {
            AWAIT.until(() -> Files.notExists(orphan));
        } finally {
            collector.close();
        }
        assertThat(Checkpoints.listKeys(cluster.store)).endsWith(expectedKey);
    }

    @Test
    void anObjectOfAnUnknownAttemptStaysAndFailsTheOrphanScan() throws Exception {
        cluster = new FakeCluster(directory, 1);
        cluster.controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        Path unknown = Files.createFile(directory.resolve("store/a99-p0-1.text"));
        Path orphan = Files.createFile(directory.resolve("store/a0-p0-2.rows"));
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        StoreInventory inventory = new StoreInventory(
                config, cluster.controller, cluster.store, new VerifiedStore(cluster.store, cluster.controller));
        GarbageCollector collector = new GarbageCollector(config, cluster.controller, cluster.store, inventory);
        CompletableFuture<Void> scan = collector.requestOrphanScan(_ -> false);
        collector.start();
        try {
            AWAIT.until(() -> scan.isDone() || !getFailures().isEmpty());
            assertThat(scan).isNotDone();
            assertThat(getFailures().get("orphan_objects")).contains("a99-p0-1.text");
            assertThat(orphan).doesNotExist();

            Files.delete(unknown);
            AWAIT.until(scan::isDone);
        } finally {
            collector.close();
        }
    }

    private Map<String, String> getFailures() {
        return cluster.controller.buildReport().getGarbageCollectionFailuresMap();
    }

    private List<String> listConfirmedKeys() {
        return cluster.controller.commands.stream()
                .flatMap(command -> command.getConfirmDeletion().getObjectKeysList().stream())
                .toList();
    }
}
