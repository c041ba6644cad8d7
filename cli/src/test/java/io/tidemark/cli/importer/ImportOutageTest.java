package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.client.Document;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportOutageTest {
    private final FakeCollection collection = new FakeCollection();

    private static Operation createRow(int index) {
        return new Operation(new Document("t-" + index, "refund").withVersion(1L), false, "file", index);
    }

    /** Leaves the checkpoint, as an import that stops at a bad row does. */
    private void importRows(Path checkpointFile, int rowCount) {
        BatchWriter writer = collection.createWriter(1);
        try (CheckpointedWriter checkpointed =
                new CheckpointedWriter(checkpointFile, "c", 1, writer, collection::getLatestTs, _ -> {})) {
            for (int index = 0; index < rowCount; index++) {
                checkpointed.addOperation(createRow(index));
            }
            writer.flushBatches();
        }
    }

    @Test
    void resumesAfterARestartButNotAfterARestore(@TempDir Path directory) {
        Path file = directory.resolve("checkpoint");
        importRows(file, 1);
        collection.restartCluster();
        importRows(file, 2);
        assertThat(collection.listDocuments()).hasSize(2);

        collection.restoreEmptyBackup();

        assertThatThrownBy(() -> importRows(file, 3)).hasMessageContainingAll("cannot resume", "backup");
        assertThat(collection.listDocuments()).isEmpty();
    }

    @Test
    void runningImportFailsAfterARestore() {
        BatchWriter writer = collection.createWriter(1);
        writer.addOperation(createRow(0));
        writer.flushBatches();
        long lostTs = writer.getLastCommitTs();
        collection.restoreEmptyBackup();

        writer.addOperation(createRow(1));

        assertThatThrownBy(writer::flushBatches).hasMessageContaining("backup");
        assertThat(writer.getLastCommitTs()).as("the checkpoint's timestamp").isEqualTo(lostTs);
    }

    @Test
    void recognizesTheMessageForASkippedTimestamp() {
        EpochHistory history = EpochHistory.newBuilder()
                .addEpochs(Epoch.newBuilder().setAfterTs(1).setResumedTs(9))
                .build();

        assertThatThrownBy(() -> Epochs.checkNotSkipped(history, "after_ts", 5))
                .message()
                .matches(StoredCollection::describesLostHistory);
    }

    @Test
    void repeatsABatchWhoseSnapshotHasExpired() throws IOException {
        try (ImportCounts counts = new ImportCounts()) {
            BatchWriter writer = new BatchWriter(collection::commitWrite, collection, _ -> {}, counts, 1, 1);
            collection.expireNextRead();

            writer.addOperation(createRow(0));
            writer.flushBatches();

            assertThat(counts.summarizeRows().documentCount()).isEqualTo(1);
        }
    }
}
