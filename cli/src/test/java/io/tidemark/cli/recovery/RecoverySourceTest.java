package io.tidemark.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.Checkpoint;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoverySourceTest {
    @Test
    void refusesATimestampThatTheHistorySkips(@TempDir Path directory) throws IOException {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder().setFormatVersion(Checkpoints.FORMAT_VERSION);
        checkpoint.addManifestsBuilder().setFlushedTs(40);
        checkpoint.addCollectionsBuilder().setName("tickets").setPartitionCount(1);
        checkpoint
                .getEpochHistoryBuilder()
                .addEpochsBuilder()
                .setId(1)
                .setAfterTs(10)
                .setResumedTs(30);
        RecoveryOptions options = new RecoveryOptions();
        try (ObjectStore store = ObjectStore.open(directory.toString())) {
            Checkpoints.writeCheckpoint(store, 50, checkpoint.build(), directory);

            options.snapshotTs = 10L;
            assertThat(new RecoverySource(store, options, _ -> {}).getCheckpointKey())
                    .endsWith("50");
            options.snapshotTs = 20L;
            assertThatThrownBy(() -> new RecoverySource(store, options, _ -> {}))
                    .hasMessageContaining("skips from 10 to 30");
        }
    }
}
