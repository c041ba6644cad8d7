package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.FakeController;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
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
        assertThat(selectDiscardedIds()).rejects(original.getId());
        hasDamage = true;
        assertThat(selectDiscardedIds()).accepts(original.getId());
        hasDamage = false;
        controller.commitCut(TimeUnit.MINUTES.toMicros(5), true);
        assertThat(selectDiscardedIds()).accepts(original.getId());
    }

    @Test
    void flushesAndMergesKeepTheRowsOfADropUntilTheGcHorizonPassesIt() {
        controller.dropCollection(original.getId());
        assertThat(selectDiscardedIds()).rejects(original.getId());

        controller.gcHorizonTs = controller.getDroppedTs(original.getId());

        assertThat(selectDiscardedIds()).accepts(original.getId());
    }

    @Test
    void flushesAndMergesDiscardADropThatAnErasureAwaits() {
        Collection other = controller.createCollection("other", 1);
        controller.dropCollection(original.getId());
        controller.dropCollection(other.getId());
        setErasureTarget(1, List.of(original.getId()));

        assertThat(selectDiscardedIds()).accepts(original.getId()).rejects(other.getId());
    }

    @Test
    void aTaskKeepsDiscardingADropAfterTheDamageHasEnded() {
        controller.dropCollection(original.getId());
        hasDamage = true;
        LongPredicate isDiscarded = selectDiscardedIds();
        hasDamage = false;

        assertThat(isDiscarded).accepts(original.getId());
    }

    /** The next erasure removes the id from the plan once the rows are gone. */
    @Test
    void offersNoCatalogWhoseRowsAnErasureMayHaveDiscarded() {
        Checkpoint first = replaceDuringFlush();
        setErasureTarget(1, List.of(first.getCollections(0).getId()));
        setErasureTarget(2, List.of());

        assertThat(replaceDuringFlush().hasEarlierCatalog()).isFalse();
        var _ = replaceDuringFlush();
        assertThat(replaceDuringFlush().hasEarlierCatalog()).isTrue();
    }

    @Test
    @ExpectedFailure(bug = "backup_and_purge_wait_for_each_other", message = "a complete snapshot for a backup")
    void offersACatalogWhileAPurgeWaitsForItsRetention() {
        Checkpoint first = replaceDuringFlush();
        // An erasure sets its erasure_ts only when it is due.
        setErasureTarget(0, List.of(first.getCollections(0).getId()));

        assertThat(replaceDuringFlush().hasEarlierCatalog())
                .as("a complete snapshot for a backup")
                .isTrue();
    }

    private void setErasureTarget(long erasureTs, List<Long> laterDroppedIds) {
        controller.erasurePlan = ErasurePlan.newBuilder()
                .putTargets(
                        0,
                        ErasurePlan.Target.newBuilder()
                                .setErasureTs(erasureTs)
                                .addAllLaterDroppedIds(laterDroppedIds)
                                .build())
                .build();
    }

    private LongPredicate selectDiscardedIds() {
        return new SegmentPublisher(null, controller, null, _ -> {})
                .getRetention()
                .isCollectionDropped();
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
