package io.tidemark.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.client.SegmentLoss;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OmittedSegmentTest {
    private static final Collection COLLECTION =
            Collection.newBuilder().setId(1).setName("tickets").build();
    private static final String KEY = "a1-p0-1.rows";
    /** Its file has no content, and the checksum 0 as its footer. */
    private static final SegmentInfo SEGMENT = SegmentInfo.newBuilder()
            .setName("a1-p0-1")
            .addCollectionIds(1)
            .addFiles(SegmentFile.newBuilder().setExtension("rows").setSizeBytes(Long.BYTES))
            .build();

    @TempDir
    Path directory;

    private final PartitionManifest.Builder manifest =
            PartitionManifest.newBuilder().addSegments(SEGMENT);
    private Set<String> damagedKeys = Set.of();
    private ObjectStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = ObjectStore.open(directory.resolve("store").toString());
        writeCheckpoint(1);
    }

    @Test
    void aLostSegmentIsRepairedOnceTheClusterNoLongerListsTheCollection() throws IOException {
        manifest.addDamageBuilder().setSegmentName(SEGMENT.getName()).setState(SegmentDamage.State.LOST);
        OmittedSegment omitted = createOmittedSegment();

        assertThat(omitted.isRepaired(COLLECTION, listLosses("tickets"), damagedKeys, store))
                .isFalse();
        assertThat(omitted.isRepaired(COLLECTION, listLosses("other"), damagedKeys, store))
                .isTrue();
        assertThat(omitted.isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isTrue();
    }

    @Test
    void aPartialRepairCountsBeforeItsCheckpoint() throws IOException {
        manifest.addDamageBuilder().setSegmentName(SEGMENT.getName()).setState(SegmentDamage.State.REPAIRING);
        OmittedSegment omitted = createOmittedSegment();
        damagedKeys = Set.of(KEY);

        assertThat(omitted.isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isFalse();
        assertThat(omitted.isRepaired(COLLECTION, listLosses("other"), damagedKeys, store))
                .isTrue();
    }

    @Test
    void aWholeRepairCountsBeforeItsCheckpoint() throws IOException {
        manifest.addDamageBuilder().setSegmentName(SEGMENT.getName()).setState(SegmentDamage.State.REPAIRING);

        assertThat(createOmittedSegment().isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isTrue();
    }

    @Test
    void unrecordedDamageIsRepairedOnceTheSegmentIsReplaced() throws IOException {
        OmittedSegment omitted = createOmittedSegment();
        assertThat(omitted.isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isFalse();

        manifest.clearSegments().setVersion(1);
        writeCheckpoint(2);

        assertThat(omitted.isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isTrue();
    }

    @Test
    void unrecordedDamageIsRepairedOnceTheObjectIsValid() throws IOException {
        OmittedSegment omitted = createOmittedSegment();
        Path object = Files.write(directory.resolve("store").resolve(KEY), new byte[1]);
        assertThat(omitted.isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isFalse();

        Files.write(object, new byte[Long.BYTES]);

        assertThat(omitted.isRepaired(COLLECTION, List.of(), damagedKeys, store))
                .isTrue();
    }

    private OmittedSegment createOmittedSegment() {
        return new OmittedSegment(manifest.build(), SEGMENT, Set.of(KEY));
    }

    private void writeCheckpoint(long ts) throws IOException {
        Checkpoint checkpoint = Checkpoint.newBuilder()
                .setFormatVersion(Checkpoints.FORMAT_VERSION)
                .addManifests(manifest)
                .build();
        Checkpoints.writeCheckpoint(store, ts, checkpoint, directory);
    }

    private static List<SegmentLoss> listLosses(String collectionName) {
        return List.of(new SegmentLoss(SEGMENT.getName(), 0, 0, 0, 0, false, 0, List.of(collectionName), List.of()));
    }
}
