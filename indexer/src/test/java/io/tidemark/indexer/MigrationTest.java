package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.EditManifests;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.indexer.checkpoint.CheckpointWriter;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.ObjectKeys;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts a paused indexer on the ordinary, history and tombstone segments that migration/CreateFixture.java wrote. */
@Timeout(120)
class MigrationTest {
    private static final String HISTORY_SEGMENT = "a1-p0-0-history";
    private static final String OLDEST_SEGMENT = "a1-p0-1";

    @TempDir
    Path directory;

    private final Map<String, byte[]> legacyObjects = new HashMap<>();
    private final StateMachineController controller = new StateMachineController(1);
    private FakeCluster cluster;
    private @Nullable Indexer indexer;

    @BeforeEach
    void loadFixture() throws IOException {
        cluster = new FakeCluster(directory, controller);
        try (ZipInputStream archive =
                new ZipInputStream(MigrationTest.class.getResourceAsStream("/migration/release-0.3.0.zip"))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                legacyObjects.put(entry.getName(), archive.readAllBytes());
            }
        }
        InputStream operations = new ByteArrayInputStream(legacyObjects.remove("operations"));
        while (operations.available() > 0) {
            cluster.log.commitRecord(WriteRecord.newBuilder()
                    .setCollectionId(FakeCluster.COLLECTION_ID)
                    .addOperations(Operation.parseDelimitedFrom(operations))
                    .build());
        }
        PartitionManifest manifest = PartitionManifest.parseFrom(legacyObjects.remove("manifest"));
        restoreLegacyStore();
        long attemptId = submitCommand(Command.newBuilder()
                        .setBeginAttempt(BeginAttempt.newBuilder().setNodeName("indexer")))
                .getAttemptId();
        ManifestEdit.Builder edit = ManifestEdit.newBuilder()
                .setAttemptId(attemptId)
                .setFlushedTs(manifest.getFlushedTs())
                .addAllAddedSegments(manifest.getSegmentsList());
        submitCommand(
                Command.newBuilder().setEditManifests(EditManifests.newBuilder().addEdits(edit)));
        assertThat(controller.listSegments()).hasSize(4).allMatch(LegacySegments::isLegacy);
        controller.truncateLog(manifest.getFlushedTs());
        controller.isIndexingPaused = true;
    }

    @AfterEach
    void stopIndexer() {
        if (indexer != null) {
            indexer.close();
            indexer = null;
        }
    }

    @Test
    void keepsEverySnapshotAndLeavesOnlyNewObjectsAfterARestart() throws Exception {
        cluster.store.isUploadFailing = true;
        startIndexer();
        AWAIT.until(() -> cluster.store.failureCount.get() > 0);
        stopIndexer();
        cluster.store.isUploadFailing = false;
        startIndexer();
        waitUntilMigrated();
        assertThat(controller.listSegments()).hasSize(4);
        for (long snapshotTs = FakeCluster.START_TS; snapshotTs <= cluster.log.getLatestTs(); snapshotTs += 10_000) {
            assertThat(cluster.readDocuments(0, snapshotTs)).isEqualTo(cluster.listDocuments(snapshotTs));
        }

        controller.snapshotRetentionMicros = 0;
        submitCommand(Command.newBuilder().setSetIndexingPaused(true));
        AWAIT.untilAsserted(() -> assertThat(cluster.store.listKeys(ObjectKeys.PREFIX))
                .containsExactlyInAnyOrderElementsOf(ObjectKeys.listKeys(controller.listSegments())));
    }

    @Test
    void resolvesLaterPatchesAndVersionsWithoutTheLegacyIndexFiles() throws Exception {
        cluster.store.deleteObjects(List.of(HISTORY_SEGMENT + ".keyword", OLDEST_SEGMENT + ".vec"));
        cluster.isWorkloadConditional = true;
        cluster.writeRecords(200);
        controller.isIndexingPaused = false;
        startIndexer();
        waitUntilMigrated();
        cluster.waitUntilFlushed();
        cluster.verifySnapshots();
    }

    @Test
    void repairsAStoreThatIsRestoredFromBeforeTheMigration() throws Exception {
        new CheckpointWriter(controller, cluster.store, directory, Duration.ZERO, "").updateCheckpoint();
        // The timestamp does not advance, so the indexer overwrites that key.
        Checkpoints.writeCheckpoint(
                cluster.store,
                cluster.log.getLatestTs() - 1,
                Checkpoints.readNewest(cluster.store, _ -> {}),
                directory);
        startIndexer();
        waitUntilMigrated();
        stopIndexer();
        List<SegmentInfo> deleted = controller.listSegments();
        IOUtils.rm(directory.resolve("indexer"));
        restoreLegacyStore();
        startIndexer();
        AWAIT.until(() -> controller.listSegments().stream().noneMatch(deleted::contains));
        cluster.verifySnapshots();
    }

    @Test
    void migratesADamagedTextFileOnlyAfterItIsRestored() throws Exception {
        String key = OLDEST_SEGMENT + ".text";
        FakeCluster.corruptFile(directory.resolve("store").resolve(key));
        startIndexer();
        AWAIT.until(() -> DamagedSegment.listSegments(controller).stream().anyMatch(DamagedSegment::isLost));
        Files.write(directory.resolve("store").resolve(key), legacyObjects.get(key));
        waitUntilMigrated();
        cluster.verifySnapshots();
    }

    private void startIndexer() throws IOException {
        controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        indexer = new Indexer(
                        cluster.createConfig("indexer", Role.INDEXER), controller, cluster.log, cluster.store, 1 << 20)
                .startThreads();
    }

    private void restoreLegacyStore() throws IOException {
        cluster.store.deleteObjects(cluster.store.listKeys(ObjectKeys.PREFIX));
        for (Map.Entry<String, byte[]> object : legacyObjects.entrySet()) {
            Files.write(directory.resolve("store").resolve(object.getKey()), object.getValue());
        }
    }

    private CommandResult submitCommand(Command.Builder command) {
        return controller.submitCommand(command.build()).join();
    }

    private void waitUntilMigrated() {
        AWAIT.until(() -> !LegacySegments.hasLegacySegment(controller.getManifest(0)));
    }
}
