package io.tidemark.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.proto.Checkpoint;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IncompleteCollectionsTest {
    private final Checkpoint.Builder backup = Checkpoint.newBuilder().setSnapshotTs(10);

    IncompleteCollectionsTest() {
        backup.addManifestsBuilder()
                .setFlushedTs(10)
                .addSegmentsBuilder()
                .setName("a1-p0-1")
                .setThroughTs(10)
                .addCollectionIds(2);
    }

    @Test
    void aLoadThatIsAttachedAfterTheSnapshotLeavesTheBackupComplete() {
        backup.addCollectionsBuilder()
                .setId(3)
                .setName(CollectionNames.createHiddenName("loaded", 0))
                .setPartitionCount(1)
                .setPublishedTs(11);

        assertThat(new IncompleteCollections(backup.build(), Set.of()).isEmpty())
                .isTrue();
    }

    @Test
    void damageCountsForACollectionThatAnEarlierCatalogOmits() {
        backup.setHasEarlierCollections(true).addOmittedKeys("a1-p0-1.rows");
        assertThat(new IncompleteCollections(backup.build(), Set.of()).isEmpty())
                .as("a dropped collection")
                .isTrue();

        backup.addLaterCollectionIds(2);

        assertThat(new IncompleteCollections(backup.build(), Set.of()).isEmpty())
                .isFalse();
    }
}
