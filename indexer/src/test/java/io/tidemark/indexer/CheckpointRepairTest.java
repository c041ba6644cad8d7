package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.gc.StoreInventory;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first segment has left the log, so only a copy of the store or a backup can repair what a merge made of it. */
class CheckpointRepairTest extends RepairFixture {
    private SegmentInfo firstSegment;
    private Map<Path, byte[]> firstCopy;

    @BeforeEach
    void flushFirstSegment() throws Exception {
        cluster.backupLocation = directory.resolve("backup").toString();
        firstSegment = flushSegment(1000, createUpsert(1).setVersion(7), createUpsert(2));
        firstCopy = copyStore();
        truncateLog();
    }

    @Test
    void completesAnOldCopyOfAPartitionThatWasIdleUntilTheTruncation() throws Exception {
        commitOperations(Stream.of(createUpsert(3).setPartition(1)));
        flushLog();
        truncateLog();
        mergeFirstSegment();
        Map<Path, byte[]> copy = copyStore();
        copy.keySet().removeIf(file -> !file.getFileName().toString().contains("-p1-"));
        copy.putAll(firstCopy);

        verifyRestore(copy);
    }

    @Test
    void skipsANewerCheckpointWhoseObjectsAreIncomplete() throws Exception {
        mergeFirstSegment();
        Map<Path, byte[]> copies = copyStore();
        copies.remove(getObject(listSegments().getFirst(), "text"));
        copies.putAll(firstCopy);
        mergeWithFillers(listSegments().getFirst());

        verifyRestore(copies);
    }

    @Test
    void takesNoCheckpointOfAnotherClusterAsABase() throws Exception {
        Checkpoint foreign = Checkpoints.readNewest(cluster.store, _ -> {}).toBuilder()
                .setClusterId("f".repeat(16))
                .build();
        mergeFirstSegment();
        wipeIndexer();
        restoreStore(firstCopy);
        cluster.store.deleteObjects(Checkpoints.listKeys(cluster.store));
        Checkpoints.writeCheckpoint(cluster.store, firstSegment.getThroughTs(), foreign, directory);
        startIndexer();

        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
        assertThat(listLostSegments()).hasSize(1);
    }

    /** Release 0.5.0 wrote the checkpoint in an idle history, which a restore of all disks and clocks has abandoned. */
    @Test
    void replaysTheWritesBelowTheIdleFlushOfACheckpointWithoutAClusterId() throws Exception {
        controller.epochHistory =
                EpochHistory.newBuilder().addEpochs(Epoch.newBuilder().setId(1)).build();
        Checkpoint.Builder abandoned = Checkpoints.readNewest(cluster.store, _ -> {}).toBuilder()
                .clearClusterId()
                .clearPosition();
        abandoned.getLastWriteBuilder().setTs(firstSegment.getThroughTs()).setEpochId(1);
        abandoned
                .getManifestsBuilder(0)
                .setFlushedTs(commitOperations(Stream.of(createUpsert(1).setVersion(9))));
        mergeFirstSegment();
        wipeIndexer();
        restoreStore(firstCopy);
        cluster.store.deleteObjects(Checkpoints.listKeys(cluster.store));
        Checkpoints.writeCheckpoint(cluster.store, firstSegment.getThroughTs(), abandoned.build(), directory);
        startIndexer();

        AWAIT.until(this::isStoreValid);
        assertThat(cluster.readDocuments(0, cluster.log.getLatestTs())
                        .getFirst()
                        .getVersion())
                .isEqualTo(9);
    }

    @Test
    void keepsACopyThatTheLogCannotComplete() throws Exception {
        mergeFirstSegment();
        truncateLog();
        controller.snapshotRetentionMicros = 0;
        controller.advanceTimestamp(TimeUnit.MINUTES.toMicros(2));

        repairRestoredCopy(firstCopy);
        stopIndexer();
        // The second checkpoint of a process expires those of the copy.
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        StoreInventory inventory =
                new StoreInventory(config, controller, cluster.store, new VerifiedStore(cluster.store, controller));
        GarbageCollector collector = new GarbageCollector(config, controller, cluster.store, inventory);
        for (int pass = 0; pass < 2; pass++) {
            controller.advanceTimestamp(TimeUnit.HOURS.toMicros(2));
            collector.updateCheckpoint();
            collector.collectGarbage();
        }

        assertThat(listLostSegments()).hasSize(1);
        firstCopy.forEach((file, content) -> assertThat(file).hasBinaryContent(content));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsAnEmptyStoreFromTheBackupAndLeavesThatUnchanged(boolean isMerged) throws Exception {
        Map<Path, byte[]> backup = writeBackup();
        if (isMerged) {
            mergeFirstSegment();
        }

        verifyRestore(Map.of());

        assertThat(listSegments().contains(firstSegment)).isEqualTo(!isMerged);
        assertThat(FakeCluster.listFiles(directory.resolve("backup"))).hasSameElementsAs(backup.keySet());
        backup.forEach((file, content) -> assertThat(file).hasBinaryContent(content));
    }

    @Test
    void takesNoCorruptObjectFromTheBackup() throws Exception {
        writeBackup();
        FakeCluster.corruptFile(directory.resolve("backup").resolve(firstSegment.getName() + ".text"));

        repairRestoredCopy(Map.of());

        assertThat(listLostSegments()).containsExactly(firstSegment);
        assertThat(getObject(firstSegment, "text")).doesNotExist();
    }

    @Test
    void createsNoMissingBackupDirectory() throws Exception {
        repairRestoredCopy(Map.of());

        assertThat(listLostSegments()).containsExactly(firstSegment);
        assertThat(directory.resolve("backup")).doesNotExist();
    }

    private void mergeFirstSegment() throws Exception {
        commitOperations(Stream.of(createUpsert(1).setVersion(3), createPatch(2)));
        mergeWithFillers(firstSegment);
    }

    @CanIgnoreReturnValue
    private Map<Path, byte[]> writeBackup() throws IOException {
        Path backupDirectory = Files.createDirectory(directory.resolve("backup"));
        Map<Path, byte[]> backup = new HashMap<>();
        for (Map.Entry<Path, byte[]> file : firstCopy.entrySet()) {
            backup.put(
                    Files.write(backupDirectory.resolve(file.getKey().getFileName()), file.getValue()),
                    file.getValue());
        }
        return backup;
    }

    private void verifyRestore(Map<Path, byte[]> copy) throws IOException {
        List<StoredDocument> expected = cluster.readDocuments(0, cluster.log.getLatestTs());
        repairRestoredCopy(copy);

        assertThat(listLostSegments()).isEmpty();
        assertThat(cluster.readDocuments(0, cluster.log.getLatestTs()))
                .hasSize(2)
                .isEqualTo(expected);
    }
}
