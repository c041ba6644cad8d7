package io.tidemark.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryPointTest {
    private static final Collection COLLECTION =
            Collection.newBuilder().setFirstPartition(1).setPartitionCount(3).build();

    @Test
    void theSnapshotIsTheOldestFlushOfTheCollectionsOwnPartitions() {
        assertThat(RecoveryPoint.findSnapshot(createBackup(5), COLLECTION).tsByPartition())
                .isEqualTo(Map.of(1, 20L, 2, 20L, 3, 20L));
    }

    @Test
    void refusesASnapshotWhoseVersionsMergesMayHaveDropped() {
        assertThatThrownBy(() -> RecoveryPoint.findSnapshot(createBackup(35), COLLECTION))
                .hasMessageContainingAll("commit_ts 20", "[2, 3]", "--latest");
    }

    @Test
    void refusesASnapshotThatAnAcceptedLossHasEnded() {
        CatalogBackup.Builder backup = createBackup(5).toBuilder();
        backup.getManifestsBuilder(3).setGcHorizonTs(45);

        assertThatThrownBy(() -> RecoveryPoint.findSnapshot(backup.build(), COLLECTION))
                .hasMessageContaining("[3]");
    }

    @Test
    void readsSegmentsThatHaveNotChangedSinceTheHorizonPassedThem() {
        CatalogBackup backup = createBackup(35).toBuilder()
                .addAllOldestSnapshotTimestamps(List.of(0L, 20L, 20L, 5L))
                .build();

        assertThat(RecoveryPoint.findSnapshot(backup, COLLECTION).tsByPartition())
                .isEqualTo(Map.of(1, 20L, 2, 20L, 3, 20L));
    }

    @Test
    void theLatestPointHasEveryFlush() {
        assertThat(RecoveryPoint.findLatest(createBackup(5), COLLECTION).tsByPartition())
                .isEqualTo(Map.of(1, 20L, 2, 30L, 3, 40L));
    }

    private static CatalogBackup createBackup(long gcHorizonTs) {
        CatalogBackup.Builder backup = CatalogBackup.newBuilder().setGcHorizonTs(gcHorizonTs);
        for (int partition = 0; partition < 4; partition++) {
            backup.addManifestsBuilder().setPartition(partition).setFlushedTs(10L * (partition + 1));
        }
        return backup.build();
    }
}
