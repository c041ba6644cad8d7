package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageHoldTest {
    private static final long DETECTED_TS = 10;

    @ParameterizedTest
    @CsvSource({"products, next", "archive, products"})
    void holdsThePredecessorOfALostCollection(String name, String sourceName) {
        DamageHold hold = createHold(createCollection(2, name).setSourceName(sourceName), List.of(0L, 0L, 1L));

        assertThat(hold.selectSegmentKeys(createCheckpoint(), _ -> DETECTED_TS + 1))
                .containsExactly("a1-p0-0.rows");
    }

    @ParameterizedTest
    @CsvSource({"1, 11, true", "0, 9, true", "0, 0, true", "0, 11, false"})
    void holdsADroppedCollectionUnlessItHasOutlastedTheDamageIntact(long damageCount, long droppedTs, boolean isHeld) {
        DamageHold hold = createHold(createCollection(2, "other"), List.of(damageCount, 0L, 1L));

        assertThat(hold.selectSegmentKeys(createCheckpoint(), _ -> droppedTs))
                .isEqualTo(isHeld ? List.of("a1-p0-0.rows") : List.of());
    }

    private static Checkpoint createCheckpoint() {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .addCollections(createCollection(0, "products"))
                .addCollections(createCollection(1, "tickets"));
        for (int partition = 0; partition < 2; partition++) {
            checkpoint.addManifestsBuilder().setPartition(partition).addSegments(createSegment(partition));
        }
        return checkpoint.build();
    }

    /** Of the checkpoint's collections, only {@code tickets} is live. */
    private static DamageHold createHold(Collection.Builder collection, List<Long> detectedDamageCounts) {
        int partition = collection.getFirstPartition();
        DamagedSegment segment = new DamagedSegment(
                partition,
                createSegment(partition),
                SegmentDamage.newBuilder().setDetectedTs(DETECTED_TS).build());
        return new DamageHold(
                Map.of(segment, List.of(collection.build())),
                List.of(),
                Set.of(2L, collection.getId()),
                detectedDamageCounts);
    }

    private static Collection.Builder createCollection(int partition, String name) {
        return Collection.newBuilder()
                .setId(partition + 1)
                .setName(name)
                .setFirstPartition(partition)
                .setPartitionCount(1);
    }

    private static SegmentInfo createSegment(int partition) {
        SegmentInfo.Builder segment =
                SegmentInfo.newBuilder().setName("a1-p" + partition + "-0").addCollectionIds(partition + 1);
        segment.addFilesBuilder().setExtension("rows");
        return segment.build();
    }
}
