package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.EditManifests;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.indexer.fake.FakeCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogBackupWriterTest {
    @TempDir
    Path directory;

    private FakeCluster cluster;
    private CatalogBackupWriter writer;

    @BeforeEach
    void writeFirstBackup() throws IOException {
        cluster = new FakeCluster(directory, 2);
        writer = new CatalogBackupWriter(cluster.controller, cluster.store, directory.resolve("scratch"));
        flushPartition(0, "first");
        writer.updateBackup();
    }

    @Test
    void theBackupOfAnIdleClusterFollowsEachFlush() throws IOException {
        for (int round = 0; round < 3; round++) {
            flushPartition(1);
            writer.updateBackup();
            assertThat(readBackup().getManifests(1)).isEqualTo(cluster.controller.getManifest(1));
        }
    }

    @Test
    void writesNoBackupWhileNoManifestChanges() throws IOException {
        cluster.controller.gcHorizonTs = cluster.writeRecords(1);
        writer.updateBackup();

        assertThat(CatalogBackups.listKeys(cluster.store)).hasSize(1);
    }

    @Test
    void aPartitionKeepsItsOldestSnapshotUntilItsSegmentsChange() throws IOException {
        flushPartition(0);
        flushPartition(1, "second");
        cluster.controller.gcHorizonTs = cluster.writeRecords(1);
        new CatalogBackupWriter(cluster.controller, cluster.store, directory.resolve("scratch")).updateBackup();

        assertThat(readBackup().getOldestSnapshotTimestampsList())
                .containsExactly(0L, cluster.controller.getManifest(1).getFlushedTs());
    }

    @Test
    void theStoredBackupKeepsItsObjectsWhileItCannotBeReplaced() throws IOException {
        flushPartition(0, "second");
        Files.delete(directory.resolve("scratch"));
        Files.createFile(directory.resolve("scratch"));

        assertThatThrownBy(writer::updateBackup).isInstanceOf(IOException.class);
        assertThat(writer.selectDeletableKeys(List.of("first.rows", "other.rows")))
                .containsExactly("other.rows");
    }

    @Test
    void anOlderBackupStandsInForADamagedOne() throws IOException {
        flushPartition(0, "second");
        writer.updateBackup();
        List<String> damagedKeys = new ArrayList<>();
        assertThat(CatalogBackups.readNewest(cluster.store, damagedKeys::add)
                        .getManifests(0)
                        .getSegmentsCount())
                .isEqualTo(2);

        String newestKey = CatalogBackups.listKeys(cluster.store).getLast();
        FakeCluster.corruptFile(directory.resolve("store").resolve(newestKey));

        assertThat(CatalogBackups.readNewest(cluster.store, damagedKeys::add)
                        .getManifests(0)
                        .getSegmentsCount())
                .isEqualTo(1);
        assertThat(damagedKeys).containsExactly(newestKey);
    }

    private CatalogBackup readBackup() throws IOException {
        return CatalogBackups.readNewest(cluster.store, _ -> {});
    }

    private void flushPartition(int partition, String... segmentNames) {
        long flushedTs = cluster.writeRecords(1);
        Command begin = Command.newBuilder()
                .setBeginAttempt(BeginAttempt.newBuilder().setNodeName("indexer"))
                .build();
        ManifestEdit.Builder edit = ManifestEdit.newBuilder()
                .setPartition(partition)
                .setAttemptId(cluster.controller.submitCommand(begin).join().getAttemptId())
                .setExpectedFlushedTs(cluster.controller.getManifest(partition).getFlushedTs())
                .setFlushedTs(flushedTs);
        for (String name : segmentNames) {
            edit.addAddedSegmentsBuilder()
                    .setName(name)
                    .setThroughTs(flushedTs)
                    .addFilesBuilder()
                    .setExtension("rows");
        }
        cluster.controller
                .submitCommand(Command.newBuilder()
                        .setEditManifests(EditManifests.newBuilder().addEdits(edit))
                        .build())
                .join();
    }
}
