package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.AcceptedLoss;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.LostSnapshots;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A reader that lacks a lost segment serves exactly the reads that do not need it. */
class LostSegmentTest extends ReaderFixture {
    @Test
    void servesOtherCollectionsUntilTheSegmentReturns() throws Exception {
        cluster.isWorkloadConditional = true;
        cluster.writeRecords(600);
        Path object = loseSegment(_ -> true);
        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(FakeCluster.COLLECTION_ID + 1)
                .addOperations(Operation.newBuilder().setId(FakeCluster.getId(0)))
                .build());
        // Enough patches and versions for a run, which must not outlive the incomplete replica.
        long snapshotTs = cluster.writeRecords(14_000);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);

        TestQuery count = createCountRequest(snapshotTs);
        BatchScope otherScope = new BatchScope(
                count.scope().lane(),
                FakeCluster.COLLECTION_ID + 1,
                snapshotTs,
                count.scope().partitions());
        assertThat(reader.sendRequest(new TestQuery(otherScope, count.request(), 30_000))
                        .join()
                        .getStatistics()
                        .getDocumentCount())
                .isOne();
        verifyRefusal(reader, snapshotTs);
        assertThat(cluster.controller.buildReport().getProgressList())
                .noneMatch(progress -> progress.getPartitionsList().contains(0));

        stopNodes();
        restoreObject(object);
        reader = startReader(Role.KEYWORD_READER);
        verifyKeywordLane(reader, snapshotTs / 20);
        verifyKeywordLane(reader, snapshotTs);
    }

    @Test
    void servesTheSubstitutesOfAPartialRepairExceptForTheExcludedCollections() throws Exception {
        cluster.isWorkloadConditional = true;
        cluster.writeRecords(600);
        Path object = loseSegment(_ -> true);
        long snapshotTs = cluster.writeRecords(100);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        verifyRefusal(reader, snapshotTs);

        PartitionManifest.Builder manifest = addPartialRepair(object);
        SegmentInfo lost = manifest.getSegments(0);
        manifest.getPartialRepairBuilder()
                .addSupersededBuilder()
                .addReplacedSegments(lost.getName())
                .addSubstitutes(lost.toBuilder().setName("a1-p0-998"));
        // No read needs a superseded substitute.
        SegmentDamage.Builder supersededDamage =
                manifest.addDamageBuilder().setSegmentName("a1-p0-998").setState(SegmentDamage.State.LOST);
        supersededDamage.addObjectsBuilder().setKey("a1-p0-998.rows");
        cluster.controller.setManifest(manifest);

        AWAIT.untilAsserted(() -> verifyKeywordLane(reader, snapshotTs));
        assertThat(readCountFailure(reader, FakeCluster.COLLECTION_ID + 1, 30_000))
                .contains("lacks the damaged segment");

        // The collection has lost only a history segment.
        manifest.getPartialRepairBuilder()
                .addExcludedCollectionIds(FakeCluster.COLLECTION_ID)
                .addLostHistoryBuilder()
                .addCollectionIds(FakeCluster.COLLECTION_ID)
                .setBeforeTs(snapshotTs);
        cluster.controller.setManifest(manifest);
        AWAIT.untilAsserted(() -> verifyRefusal(reader, snapshotTs - 1));
        AWAIT.untilAsserted(() -> verifyKeywordLane(reader, snapshotTs));

        Files.move(directory.resolve("backup"), object);
        cluster.controller.setManifest(manifest.clearDamage().clearPartialRepair());
        AWAIT.until(() ->
                readCountFailure(reader, FakeCluster.COLLECTION_ID + 1, 1_000).isEmpty());
        verifyKeywordLane(reader, snapshotTs);
    }

    /** Returns the manifest with a substitute for the segment of the lost {@code object}. */
    private PartitionManifest.Builder addPartialRepair(Path object) throws IOException {
        PartitionManifest.Builder manifest = cluster.controller.getManifest(0).toBuilder();
        SegmentInfo lost = manifest.getSegments(0);
        SegmentInfo substitute = lost.toBuilder().setName("a1-p0-999").build();
        for (SegmentFile file : lost.getFilesList()) {
            Path source = object.resolveSibling(SegmentFiles.getFileName(lost, file));
            Files.copy(
                    source.equals(object) ? directory.resolve("backup") : source,
                    object.resolveSibling(SegmentFiles.getFileName(substitute, file)));
        }
        manifest.getPartialRepairBuilder()
                .addReplacedSegments(lost.getName())
                .addSubstitutes(substitute)
                .addExcludedCollectionIds(FakeCluster.COLLECTION_ID + 1);
        return manifest;
    }

    @Test
    void aFullDiskCausesNoReloadThatWouldFreeOnlySubstitutes() throws Exception {
        AtomicLong freeBytes = new AtomicLong(1 << 30);
        Path segmentDirectory = directory.resolve("keyword-reader/keyword-reader/segments");
        DiskLimits.registerDirectory(segmentDirectory, new DiskSpace(freeBytes::get, 1 << 30, 4), null);
        long snapshotTs = cluster.writeRecords(600);
        Path object = loseSegment(_ -> true);
        PartitionManifest.Builder manifest = addPartialRepair(object);
        cluster.controller.setManifest(manifest);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        AWAIT.untilAsserted(() -> verifyKeywordLane(reader, snapshotTs));

        // The reader still has the lost segment's other files.
        for (SegmentFile file : manifest.getSegments(0).getFilesList()) {
            String name = SegmentFiles.getFileName(manifest.getSegments(0), file);
            if (!object.endsWith(name)) {
                Files.copy(
                        object.resolveSibling(name),
                        segmentDirectory.resolve("0").resolve(name));
            }
        }
        freeBytes.set(1);
        SegmentInfo.Builder added = manifest.getSegments(0).toBuilder()
                .setName("a1-p0-997")
                .setAfterTs(manifest.getFlushedTs())
                .setThroughTs(manifest.getFlushedTs());
        for (SegmentFile.Builder file : added.getFilesBuilderList()) {
            file.setSizeBytes(Long.BYTES);
            Files.write(
                    object.resolveSibling(SegmentFiles.getFileName(added.build(), file.build())), new byte[Long.BYTES]);
        }
        cluster.controller.setManifest(manifest.addSegments(added).setVersion(manifest.getVersion() + 10));

        AWAIT.during(Duration.ofSeconds(2)).untilAsserted(() -> verifyKeywordLane(reader, snapshotTs));
    }

    @Test
    void servesTheSnapshotsAfterALostHistorySegment() throws Exception {
        long snapshotTs = cluster.writeRecords(3000);
        Path object = loseSegment(segment -> segment.getExpiresTs() != 0);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        verifyKeywordLane(reader, snapshotTs);
        verifyRefusal(reader, snapshotTs / 2);

        restoreObject(object);
        AWAIT.untilAsserted(() -> verifyKeywordLane(reader, snapshotTs / 2));
    }

    @Test
    void repairsASegmentOfAnUnassignedPartitionBeforeDeletingItsCopy() throws Exception {
        cluster.writeRecords(600);
        Path object = loseSegment(_ -> true);
        Path cache = Files.createDirectories(directory.resolve("keyword-reader/keyword-reader/segments/0"));
        Files.copy(directory.resolve("backup"), cache.resolve(object.getFileName()));
        startReader(Role.KEYWORD_READER, List.of(1));

        AWAIT.until(() -> Files.notExists(cache));
        assertThat(object).hasSameBinaryContentAs(directory.resolve("backup"));
    }

    @Test
    void servesACollectionThatWasCreatedAfterALostSegmentWithoutACollectionList() throws Exception {
        loseSegmentWithoutCollectionList();
        verifyEmptyCollectionIsServed(
                cluster.controller.createCollection("later", 3).getId());
    }

    @Test
    @ExpectedFailure(bug = "operator/k23_legacy_segment", message = "the read of an empty collection")
    void servesAnEarlierCollectionThatIsNotInALostSegmentWithoutACollectionList() throws Exception {
        var _ = cluster.controller.createCollection("first", 3);
        long collectionId = cluster.controller.createCollection("earlier", 3).getId();
        assertThat(collectionId).isNotEqualTo(FakeCluster.COLLECTION_ID);
        loseSegmentWithoutCollectionList();
        verifyEmptyCollectionIsServed(collectionId);
    }

    @Test
    void servesALaterCollectionBesideALostLegacySegment() throws Exception {
        loseSegmentWithoutCollectionList();
        PartitionManifest.Builder manifest = cluster.controller.getManifest(0).toBuilder();
        manifest.getSegmentsBuilder(0).getFilesBuilderList().forEach(file -> file.clearFormatVersion());
        cluster.controller.setManifest(manifest);
        cluster.writeRecords(1);
        var _ = cluster.controller.createCollection("first", 3);
        long collectionId = cluster.controller.createCollection("later", 3).getId();
        ReaderConnection reader = startLoadingReader(Role.KEYWORD_READER, cluster.listPartitions());

        assertThatCode(() -> AWAIT.until(
                        () -> readCountFailure(reader, collectionId, 1_000).isEmpty()))
                .as("the read of a later collection")
                .doesNotThrowAnyException();
    }

    private void loseSegmentWithoutCollectionList() throws Exception {
        cluster.writeRecords(600);
        var _ = loseSegment(_ -> true);
        PartitionManifest.Builder manifest = cluster.controller.getManifest(0).toBuilder();
        manifest.getSegmentsBuilder(0).clearCollectionIds();
        cluster.controller.setManifest(manifest);
    }

    private void verifyEmptyCollectionIsServed(long collectionId) throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);

        assertThat(readCountFailure(reader, collectionId, 30_000))
                .as("the read of an empty collection")
                .isEmpty();
    }

    private String readCountFailure(ReaderConnection reader, long collectionId, int timeoutMs) {
        TestQuery count = createCountRequest(cluster.log.getLatestTs());
        BatchScope scope = new BatchScope(
                count.scope().lane(),
                collectionId,
                count.scope().snapshotTs(),
                count.scope().partitions());
        return reader.sendRequest(new TestQuery(scope, count.request(), timeoutMs))
                .join()
                .getFailure()
                .getMessage();
    }

    @Test
    void refusesOnlyTheSnapshotsThatAnAcceptedLossHasEnded() throws Exception {
        long latestTs = cluster.writeRecords(600);
        cluster.controller.setManifest(cluster.controller.getManifest(0).toBuilder()
                .setGcHorizonTs(latestTs)
                .addLostSnapshots(LostSnapshots.newBuilder()
                        .setBeforeTs(latestTs)
                        .addCollectionIds(FakeCluster.COLLECTION_ID + 1))
                .addLostSnapshots(LostSnapshots.newBuilder()
                        .setAfterTs(latestTs / 2)
                        .setBeforeTs(latestTs)
                        .addCollectionIds(FakeCluster.COLLECTION_ID)));
        ReaderConnection reader = startReader(Role.KEYWORD_READER);

        verifyKeywordLane(reader, latestTs);
        verifyKeywordLane(reader, latestTs / 2);
        assertThat(reader.sendRequest(createCountRequest(latestTs / 2 + 1))
                        .join()
                        .getFailure()
                        .getMessage())
                .contains("whose loss was accepted");
    }

    @Test
    void theSecondReplicaServesUntilTheFirstHasHadTimeToReload() throws Exception {
        long snapshotTs = cluster.writeRecords(3000);
        Path object = loseSegment(segment -> segment.getExpiresTs() != 0);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        Assignment own = cluster.controller.assignments.getLast();
        cluster.controller.assignments = List.of(
                own.toBuilder().setNode(NodeInfo.newBuilder().setName("peer")).build(), own);
        verifyKeywordLane(reader, snapshotTs);

        restoreObject(object);

        AWAIT.during(Duration.ofSeconds(1)).untilAsserted(() -> verifyRefusal(reader, snapshotTs / 2));
        verifyKeywordLane(reader, snapshotTs);
        cluster.controller.advanceTimestamp(snapshotTs + TimeUnit.MINUTES.toMicros(1));
        AWAIT.untilAsserted(() -> verifyKeywordLane(reader, snapshotTs / 2));
    }

    @Test
    void theSecondReplicaServesOtherCollectionsWhileTheFirstReloadsAfterAnAcceptedLoss() throws Exception {
        long snapshotTs = cluster.writeRecords(600);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        Assignment own = cluster.controller.assignments.getLast();
        cluster.controller.assignments = List.of(
                own.toBuilder().setNode(NodeInfo.newBuilder().setName("peer")).build(), own);
        verifyKeywordLane(reader, snapshotTs);

        addLoss(FakeCluster.COLLECTION_ID + 1, snapshotTs - 1);
        verifyKeywordLane(reader, snapshotTs);
        addLoss(FakeCluster.COLLECTION_ID, snapshotTs);
        AWAIT.during(Duration.ofMillis(500))
                .untilAsserted(() -> assertThat(reader.sendRequest(createCountRequest(snapshotTs))
                                .join()
                                .getFailure()
                                .getMessage())
                        .contains("not yet reloaded"));

        cluster.controller.advanceTimestamp(snapshotTs + TimeUnit.MINUTES.toMicros(1));
        AWAIT.untilAsserted(() -> {
            cluster.controller.advanceTimestamp(TimeUnit.SECONDS.toMicros(1));
            verifyKeywordLane(reader, snapshotTs);
        });
    }

    private void addLoss(long collectionId, long lossTs) {
        cluster.controller.setManifest(cluster.controller.getManifest(0).toBuilder()
                .setLossTs(lossTs)
                .addLosses(AcceptedLoss.newBuilder().setTs(lossTs).addCollectionIds(collectionId)));
    }

    /** Flushes the log, and moves the rows file of a segment of partition 0 out of the store. */
    private Path loseSegment(Predicate<SegmentInfo> isSelected) throws Exception {
        startIndexer();
        cluster.waitUntilFlushed();
        AWAIT.until(
                () -> MergePolicy.selectMerge(cluster.controller.getManifest(0).getSegmentsList(), Retention.KEEP_ALL)
                        .isEmpty());
        stopNodes();
        String name = cluster.controller.getManifest(0).getSegmentsList().stream()
                .filter(isSelected)
                .findFirst()
                .orElseThrow()
                .getName();
        Path object = directory.resolve("store").resolve(name + ".rows");
        Files.move(object, directory.resolve("backup"));
        cluster.controller.setManifest(cluster.controller.getManifest(0).toBuilder()
                .addDamage(SegmentDamage.newBuilder()
                        .setSegmentName(name)
                        .setState(SegmentDamage.State.LOST)
                        .addObjects(DamagedObject.newBuilder().setKey(name + ".rows"))));
        return object;
    }

    private void restoreObject(Path object) throws Exception {
        Files.move(directory.resolve("backup"), object);
        cluster.controller.setManifest(
                cluster.controller.getManifest(0).toBuilder().clearDamage());
    }

    private void verifyRefusal(ReaderConnection reader, long snapshotTs) {
        assertThat(reader.sendRequest(createCountRequest(snapshotTs))
                        .join()
                        .getFailure()
                        .getMessage())
                .contains("lacks the damaged segment");
    }
}
