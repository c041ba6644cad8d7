package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DamageHoldTest {
    /** The dropped collection may be the predecessor of the lost one, the source of its reindex, or another lost one. */
    @Test
    void holdsADroppedCollectionButNotAnIntactOne() {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .addCollections(createCollection(0, "dropped"))
                .addCollections(createCollection(1, "intact"));
        for (int partition = 0; partition < 2; partition++) {
            checkpoint.addManifestsBuilder().setPartition(partition).addSegments(createSegment(partition));
        }
        DamagedSegment lost = new DamagedSegment(2, createSegment(2), SegmentDamage.getDefaultInstance());

        DamageHold hold = new DamageHold(Map.of(lost, Set.of(3L)), Set.of(2L, 3L));

        assertThat(hold.selectSegmentKeys(checkpoint.build())).containsExactly("a1-p0-0.rows");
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
