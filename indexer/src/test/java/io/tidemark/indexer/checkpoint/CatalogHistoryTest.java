package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.testsupport.FakeController;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatalogHistoryTest {
    private boolean hasDamage;
    private long detectedDamageCount;

    private final FakeController controller = new FakeController(1, TimeUnit.HOURS.toMicros(1)) {
        @Override
        public boolean mayHaveDamage() {
            return hasDamage;
        }
    };

    private final CatalogHistory history = new CatalogHistory(controller);
    private final Collection original = controller.createCollection("tickets", 1);

    @Test
    void eachFlushHasACompleteCatalogWhileACollectionIsReplacedDuringEveryFlush() {
        Checkpoint previous = replaceDuringFlush();
        for (int round = 0; round < 3; round++) {
            Checkpoint current = replaceDuringFlush();

            assertThat(current.getEarlierCatalog().getCollectionsList()).isEqualTo(previous.getCollectionsList());
            assertThat(current.getEarlierCatalog().getSnapshotTs())
                    .isBetween(previous.getCollections(0).getPublishedTs(), Checkpoints.getMinFlushedTs(current));
            previous = current;
        }
    }

    @Test
    void offersNoCatalogWhoseRowsAMergeOrARepairMayHaveDiscarded() {
        var _ = replaceDuringFlush();
        detectedDamageCount++;
        assertThat(replaceDuringFlush().hasEarlierCatalog()).isFalse();
        assertThat(replaceDuringFlush().hasEarlierCatalog()).isTrue();
        controller.gcHorizonTs = Long.MAX_VALUE;
        assertThat(replaceDuringFlush().hasEarlierCatalog()).isFalse();
    }

    @Test
    void aDropKeepsItsRowsForFiveMinutesUnlessThereIsDamage() {
        controller.dropCollection(original.getId());
        assertThat(DroppedRows.canDiscardRows(controller, original.getId())).isFalse();
        hasDamage = true;
        assertThat(DroppedRows.canDiscardRows(controller, original.getId())).isTrue();
        hasDamage = false;
        controller.commitCut(TimeUnit.MINUTES.toMicros(5), true);
        assertThat(DroppedRows.canDiscardRows(controller, original.getId())).isTrue();
    }

    @Test
    void flushesAndMergesKeepTheRowsOfADropUntilTheGcHorizonPassesIt() {
        SegmentPublisher publisher = new SegmentPublisher(null, controller, null, _ -> {});
        controller.dropCollection(original.getId());
        assertThat(publisher.getRetention().isCollectionDropped()).rejects(original.getId());

        controller.gcHorizonTs = controller.getDroppedTs(original.getId());

        assertThat(publisher.getRetention().isCollectionDropped()).accepts(original.getId());
    }

    private Checkpoint replaceDuringFlush() {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder();
        checkpoint
                .addManifestsBuilder()
                .setFlushedTs(controller.getLatestCut().getTs())
                .setDetectedDamageCount(detectedDamageCount);
        var _ = controller.createCollection("next", 1);
        var _ = controller.publishCollection("next", "tickets");
        checkpoint.addAllCollections(controller.listCollections(""));
        return history.addEarlierCatalog(
                checkpoint.build(), controller.getLatestCut().getTs());
    }
}
