package io.tidemark.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Checkpoint;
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
    void noPartitionIsReadWhereMergesMayHaveDroppedVersions() {
        RecoveryPoint point = RecoveryPoint.findSnapshot(createBackup(35), COLLECTION);

        assertThat(point.tsByPartition()).isEqualTo(Map.of(1, 20L, 2, 30L, 3, 35L));
        assertThat(point.getCompleteThroughTs()).isEqualTo(20);
        assertThat(point.getLostAfterTs()).isEqualTo(35);
    }

    @Test
    void noPartitionIsReadAtASnapshotThatAnAcceptedLossHasEnded() {
        Checkpoint.Builder backup = createBackup(5).toBuilder();
        backup.getManifestsBuilder(3).setGcHorizonTs(45);

        assertThat(RecoveryPoint.findSnapshot(backup.build(), COLLECTION).tsByPartition())
                .isEqualTo(Map.of(1, 20L, 2, 20L, 3, 40L));
    }

    @Test
    void readsSegmentsThatHaveNotChangedSinceTheHorizonPassedThem() {
        Checkpoint backup = createBackup(35).toBuilder()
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

    private static Checkpoint createBackup(long gcHorizonTs) {
        Checkpoint.Builder backup = Checkpoint.newBuilder().setGcHorizonTs(gcHorizonTs);
        for (int partition = 0; partition < 4; partition++) {
            backup.addManifestsBuilder().setPartition(partition).setFlushedTs(10L * (partition + 1));
        }
        return backup.build();
    }
}
