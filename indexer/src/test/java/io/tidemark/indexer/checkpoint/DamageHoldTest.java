package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageHoldTest {
    @ParameterizedTest
    @CsvSource({"products, next", "archive, products"})
    void holdsThePredecessorOfALostCollection(String name, String sourceName) {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .addCollections(createCollection(0, "products"))
                .addCollections(createCollection(1, "tickets"));
        for (int partition = 0; partition < 2; partition++) {
            checkpoint.addManifestsBuilder().setPartition(partition).addSegments(createSegment(partition));
        }

        DamageHold hold = createHold(createCollection(2, name).setSourceName(sourceName));

        assertThat(hold.selectSegmentKeys(checkpoint.build())).containsExactly("a1-p0-0.rows");
    }

    private static DamageHold createHold(Collection.Builder collection) {
        int partition = collection.getFirstPartition();
        DamagedSegment segment =
                new DamagedSegment(partition, createSegment(partition), SegmentDamage.getDefaultInstance());
        return new DamageHold(Map.of(segment, List.of(collection.build())), List.of());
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
