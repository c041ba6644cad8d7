package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.cluster.AcceptedLosses;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.AcceptLoss;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss removes the documents that were lost, with their client versions, and nothing else. */
class AcceptedLossTest extends RepairFixture {
    private static final int VERSION = 7;

    private int nextFiller = FakeCluster.DOCUMENT_COUNT;

    @Test
    void rebuildsPatchedDocumentsFromIntactFilesWhenTheirUpsertsAreLost() throws Exception {
        SegmentInfo upserts = flushSegment(1000, createUpsert(1));
        SegmentInfo patches = flushSegment(0, createPatch(1));
        loseBothSegments(upserts, getObject(patches, "vec"));
        acceptLoss(upserts);
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions()).containsOnlyKeys(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "rows"})
    void replaysPatchesOfLostDocumentsOnlyAfterAnotherAcceptance(String extension) throws Exception {
        SegmentInfo upserts = flushSegment(1000, createUpsert(1).setVersion(VERSION));
        SegmentInfo patches = flushSegment(0, createPatch(1), createUpsert(2));
        loseBothSegments(upserts, getObject(patches, extension));
        acceptLoss(upserts);
        AWAIT.until(() -> isStoreValid() || listLostSegments().equals(List.of(patches)));
        assertThat(listLostSegments()).containsExactly(patches);

        acceptLoss(patches);
        AWAIT.until(this::isStoreValid);
        assertThat(readVersions()).containsOnlyKeys(2);
        commitOperations(Stream.of(createUpsert(1).setVersion(VERSION)));
        assertThat(readVersions()).containsOnlyKeys(1, 2);
    }

    @ParameterizedTest
    @CsvSource({"text, 2, none", "rows, 3, none", "text, 2, damaged", "rows, 3, damaged", "text, 2, intact"})
    void removesOnlyTheClientVersionsOfDeletedDocuments(String extension, int survivor, String restoredCopy)
            throws Exception {
        flushSegment(9000, createUpsert(1).setVersion(VERSION), createUpsert(3).setVersion(VERSION));
        SegmentInfo lost = flushSegment(1500, createPatch(1), createUpsert(2).setVersion(VERSION), createPatch(3));
        flushSegment(0, createPatch(survivor));
        Map<Path, byte[]> copy = copyStore();
        if (restoredCopy.equals("damaged")) {
            copy.remove(getObject(lost, extension));
        }
        loseObject(lost, extension);
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        if (!restoredCopy.equals("none")) {
            wipeIndexer();
            restoreStore(copy);
            startIndexer();
            AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
            assertThat(listLostSegments()).isEmpty();
        }
        assertThat(readVersions()).isEqualTo(Map.of(survivor, VERSION));

        commitOperations(Stream.of(
                createUpsert(1).setVersion(VERSION), createUpsert(survivor).setVersion(3)));
        assertThat(readVersions()).isEqualTo(Map.of(1, VERSION, survivor, VERSION));
    }

    @Test
    void keepsTheClientVersionOfADocumentThatTheUnflushedLogHasReplaced() throws Exception {
        SegmentInfo lost = flushSegment(
                0, createUpsert(1).setVersion(VERSION), createUpsert(2).setVersion(VERSION));
        controller.isIndexingPaused = true;
        loseObject(lost, "text");
        commitOperations(Stream.of(createUpsert(1), createPatch(2)));
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        controller.isIndexingPaused = false;

        commitOperations(
                Stream.of(createUpsert(1).setVersion(3), createUpsert(2).setVersion(VERSION)));
        assertThat(readVersions()).isEqualTo(Map.of(1, VERSION, 2, VERSION));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAnUpsertWithAnOlderVersionVoid(boolean isReplayed) throws Exception {
        SegmentInfo lost = flushSegment(
                1000,
                Stream.of(1, 2, 3)
                        .map(document -> createUpsert(document).setVersion(VERSION))
                        .toArray(Operation.Builder[]::new));
        Operation.Builder[] operations = {
            createUpsert(1).setVersion(3), createUpsert(2).setVersion(9), createPatch(3)
        };
        if (isReplayed) {
            SegmentInfo newer = flushSegment(0, operations);
            loseBothSegments(lost, getObject(newer, "text"));
            acceptLoss(lost);
            acceptLoss(newer);
        } else {
            loseObject(lost, "text");
            waitUntilLost();
            commitOperations(Stream.of(operations).limit(2));
            acceptLoss(lost);
        }
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions()).isEqualTo(Map.of(2, 9));
        commitOperations(Stream.of(createUpsert(1).setVersion(VERSION)));
        assertThat(readVersions()).isEqualTo(Map.of(1, VERSION, 2, 9));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysVersionsWhileASegmentOfAnotherCollectionIsLost(boolean restoresCopy) throws Exception {
        WriteRecord.Builder archive = WriteRecord.newBuilder().setCollectionId(FakeCluster.COLLECTION_ID + 1);
        IntStream.range(0, 9000).mapToObj(RepairFixture::createUpsert).forEach(archive::addOperations);
        cluster.log.commitRecord(archive.build());
        flushLog();
        truncateLog();
        SegmentInfo lost = listSegments().getFirst();
        Map<Path, byte[]> copy = Map.of();
        for (int version : List.of(3, VERSION)) {
            if (restoresCopy) {
                truncateLog();
                copy = copyStore();
            }
            commitOperations(IntStream.range(0, 1100)
                    .mapToObj(document -> createUpsert(document).setVersion(version)));
            flushLog();
        }
        assertThat(controller.getManifest(0).getSegmentsList()).contains(lost).hasSize(3);
        wipeIndexer();
        restoreStore(copy);
        Files.deleteIfExists(getObject(lost, "text"));
        startIndexer();

        AWAIT.untilAsserted(() -> assertThat(DamagedSegment.listSegments(controller))
                .allMatch(DamagedSegment::isLost)
                .extracting(DamagedSegment::info)
                .containsExactly(lost));
        assertThat(countRows()).isEqualTo(9000 + 2 * 1100);
    }

    @Test
    @ExpectedFailure(
            bug = "restore_before_loss_drops_patched_documents",
            message = "the lost segments after the restore")
    void completesACopyFromBeforeAPatchThatPrecedesALoss() throws Exception {
        SegmentInfo lost = flushSegment(3000, createUpsert(1));
        Map<Path, byte[]> copy = copyStore();
        flushSegment(0, createPatch(1));
        controller.truncateLog(lost.getThroughTs());
        deleteCopies();
        Files.delete(getObject(lost, "text"));
        startIndexer();
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);

        wipeIndexer();
        restoreStore(copy);
        startIndexer();
        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());

        assertThat(listLostSegments()).as("the lost segments after the restore").isEmpty();
    }

    @Test
    void completesACopyFromAfterALossWithoutReplayingEarlierPatches() throws Exception {
        SegmentInfo lost = flushSegment(1000, createUpsert(1));
        flushSegment(0, createPatch(1));
        controller.truncateLog(lost.getThroughTs());
        deleteCopies();
        Files.delete(getObject(lost, "text"));
        startIndexer();
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        stopIndexer();
        Map<Path, byte[]> copy = copyStore();
        commitOperations(Stream.of(createUpsert(2)));
        flushLog();
        wipeIndexer();
        restoreStore(copy);
        startIndexer();

        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
        assertThat(listLostSegments()).isEmpty();
        assertThat(readVersions()).containsOnlyKeys(1, 2);
    }

    @Test
    void flushesTheVersionsOfOtherCollectionsWhileASegmentIsLost() throws Exception {
        loseObject(flushSegment(0, createUpsert(1)), "rows");
        waitUntilLost();
        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(FakeCluster.COLLECTION_ID + 1)
                .addOperations(createUpsert(1).setVersion(VERSION))
                .build());

        cluster.waitUntilFlushed();
        assertThat(listSegments()).hasSize(2);
    }

    @Test
    void aLostLegacySegmentBlocksNoOtherPartition() throws Exception {
        long flushedTs = commitOperations(Stream.of(createUpsert(0)));
        submitCommand(
                Command.newBuilder().setBeginAttempt(BeginAttempt.newBuilder().setNodeName("indexer")));
        SegmentInfo.Builder legacy = SegmentInfo.newBuilder().setName("a1-p0-0").setThroughTs(flushedTs);
        legacy.addFilesBuilder().setExtension("rows");
        Command.Builder flush = Command.newBuilder();
        flush.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(1)
                .setFlushedTs(flushedTs)
                .addAddedSegments(legacy);
        flush.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(1)
                .setFlushedTs(flushedTs)
                .setPartition(1);
        submitCommand(flush);
        truncateLog();
        startIndexer();
        waitUntilLost();
        cluster.isWorkloadConditional = true;

        for (int round = 0; round < 2; round++) {
            long latestTs = cluster.writeRecords(4000);
            AWAIT.untilAsserted(
                    () -> assertThat(controller.getManifest(1).getFlushedTs()).isEqualTo(latestTs));
        }
    }

    @ParameterizedTest
    @CsvSource({"text, false", "rows, false", "text, true", "rows, true"})
    void completesACopyFromBeforeAnAcceptanceThatReplayedTheLog(String extension, boolean hasIntactFiles)
            throws Exception {
        SegmentInfo upserts = flushSegment(1000, createUpsert(1).setVersion(VERSION));
        SegmentInfo patches = flushSegment(0, createPatch(1), createUpsert(2));
        Map<Path, byte[]> copy = hasIntactFiles ? copyStore() : new HashMap<>();
        loseBothSegments(upserts, getObject(patches, extension));
        acceptLoss(upserts);
        AWAIT.until(() -> listLostSegments().equals(List.of(patches)));
        stopIndexer();
        copy.putAll(copyStore());
        startIndexer();
        acceptLoss(patches);
        AWAIT.until(this::isStoreValid);
        wipeIndexer();
        restoreStore(copy);
        startIndexer();

        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
        assertThat(listLostSegments()).as("segments that the restore has lost").isEmpty();
        assertThat(readVersions()).containsOnlyKeys(2);
        commitOperations(Stream.of(createUpsert(1).setVersion(VERSION)));
        assertThat(readVersions()).containsOnlyKeys(1, 2);
    }

    @ParameterizedTest
    @CsvSource({"text, false", "rows, true"})
    void endsOnlyTheSnapshotsThatTheLossChanges(String extension, boolean changesOlderSegment) throws Exception {
        long olderTs = flushSegment(1000, createUpsert(1)).getThroughTs();
        SegmentInfo lost = flushSegment(0, createUpsert(2));
        loseObject(lost, extension);
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);

        PartitionManifest manifest = controller.getManifest(0);
        long id = FakeCluster.COLLECTION_ID;
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id, olderTs)).isEqualTo(changesOlderSegment);
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id, lost.getThroughTs()))
                .isTrue();
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id, manifest.getLossTs()))
                .isFalse();
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id + 1, lost.getThroughTs()))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100})
    void aLostSegmentOfManyCollectionsBlocksNoOtherCollection(int idInterval) throws Exception {
        long otherId = controller.createCollection("other", 2).getId();
        for (long index = 1; index <= 200; index++) {
            cluster.log.commitRecord(WriteRecord.newBuilder()
                    .setCollectionId(otherId + index * idInterval)
                    .addOperations(createUpsert(1))
                    .build());
        }
        loseObject(flushSegment(0, createUpsert(1)), "rows");
        waitUntilLost();
        DamagedSegment lost = DamagedSegment.listSegments(controller).getFirst();
        assertThat(LongStream.rangeClosed(0, 201L * idInterval)
                        .filter(offset -> lost.mayHaveCollection(controller, otherId + offset)))
                .hasSize(200)
                .allMatch(offset -> offset > 0 && offset % idInterval == 0);

        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(otherId)
                .addOperations(createUpsert(1).setVersion(VERSION))
                .build());
        cluster.waitUntilFlushed();
    }

    @Test
    void keepsAnUnaffectedSnapshotThroughARestoreAfterALoss() throws Exception {
        long olderTs = flushSegment(1000, createUpsert(1)).getThroughTs();
        SegmentInfo lost = flushSegment(0, createUpsert(2));
        Map<Path, byte[]> copy = copyStore();
        loseObject(lost, "text");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);

        wipeIndexer();
        restoreStore(copy);
        startIndexer();
        AWAIT.until(this::isStoreValid);

        assertThat(AcceptedLosses.isSnapshotLost(controller.getManifest(0), FakeCluster.COLLECTION_ID, olderTs))
                .as("the snapshot before the lost segment")
                .isFalse();
    }

    /** The loss rewrites a segment that has ended rows of both collections, and whose merges split off others. */
    @Test
    void keepsTheSnapshotsOfAnotherCollectionThroughARestoreAfterALoss() throws Exception {
        commitToOtherCollection();
        flushSegment(1100, createUpsert(1));
        List<Long> snapshotTimestamps = new ArrayList<>(List.of(cluster.log.getLatestTs()));
        for (int documentCount : List.of(1400, 600)) {
            snapshotTimestamps.add(
                    commitOperations(IntStream.range(0, documentCount).mapToObj(RepairFixture::createUpsert)));
            flushLog();
        }
        assertThat(controller.getManifest(0).getSegmentsList())
                .hasSize(2)
                .allMatch(segment -> segment.getMinEndTs() != Long.MAX_VALUE);
        Map<Path, byte[]> copy = copyStore();
        commitToOtherCollection();
        flushLog();
        SegmentInfo lost = listSegments().getLast();
        loseObject(lost, "rows");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        stopIndexer();
        snapshotTimestamps.add(commitOperations(IntStream.range(0, 1400).mapToObj(RepairFixture::createUpsert)));
        flushLog();
        Map<Long, List<StoredDocument>> expected = readSnapshots(snapshotTimestamps);
        long rowCount = countRows();

        wipeIndexer();
        restoreStore(copy);
        startIndexer();
        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
        stopIndexer();

        assertThat(listLostSegments()).isEmpty();
        assertThat(snapshotTimestamps)
                .noneMatch(
                        ts -> AcceptedLosses.isSnapshotLost(controller.getManifest(0), FakeCluster.COLLECTION_ID, ts));
        assertThat(readSnapshots(snapshotTimestamps)).isEqualTo(expected);
        assertThat(countRows()).isEqualTo(rowCount);
    }

    private void commitToOtherCollection() {
        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(FakeCluster.COLLECTION_ID + 1)
                .addOperations(createUpsert(1))
                .build());
    }

    private Map<Long, List<StoredDocument>> readSnapshots(List<Long> timestamps) throws IOException {
        Map<Long, List<StoredDocument>> documentsByTs = new HashMap<>();
        for (long ts : timestamps) {
            documentsByTs.put(ts, cluster.readDocuments(0, ts));
        }
        return documentsByTs;
    }

    @Test
    void addsTheCollectionListToASegmentOfAnEarlierRelease() throws Exception {
        long flushedTs = commitOperations(IntStream.range(0, 200).mapToObj(RepairFixture::createUpsert));
        SegmentInfo segment = new SegmentWriter(directory.resolve("store"), SegmentCache.COMPONENTS)
                .flushMutations(
                        "a1-p0-0", cluster.log.listMutations(0, flushedTs), 0, flushedTs, Retention.KEEP_ALL, List.of())
                .getFirst();
        submitCommand(
                Command.newBuilder().setBeginAttempt(BeginAttempt.newBuilder().setNodeName("indexer")));
        Command.Builder flush = Command.newBuilder();
        flush.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(1)
                .setFlushedTs(flushedTs)
                .addAddedSegments(segment.toBuilder().clearCollectionIds());
        submitCommand(flush);
        flushLog();

        loseObject(listSegments().getFirst(), "rows");
        waitUntilLost();

        assertThat(DamagedSegment.listSegments(controller).getFirst().streamCollections(controller))
                .extracting(Collection::getId)
                .containsExactly(FakeCluster.COLLECTION_ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "rows"})
    void listsTheUnflushedPatchesOfLostDocuments(String extension) throws Exception {
        loseObject(flushSegment(0, createUpsert(1)), extension);
        stopIndexer();
        long patchTs = commitOperations(Stream.of(createPatch(1)));
        commitOperations(Stream.of(createUpsert(2)));
        startIndexer();
        waitUntilLost();

        assertThat(DamagedSegment.listSegments(controller))
                .extracting(DamagedSegment::getLostThroughTs)
                .containsExactly(patchTs);
    }

    @Test
    void requiresAnotherAcceptanceForAnUnlistedPatch() throws Exception {
        SegmentInfo lost = flushSegment(0, createUpsert(1));
        loseObject(lost, "text");
        waitUntilLost();
        stopIndexer();
        long patchTs = commitOperations(Stream.of(createPatch(1)));
        acceptLoss(lost);
        startIndexer();
        AWAIT.until(() -> DamagedSegment.listSegments(controller).stream()
                .allMatch(segment -> segment.damage().getState() == SegmentDamage.State.LOST));
        assertThat(DamagedSegment.listSegments(controller))
                .extracting(DamagedSegment::getLostThroughTs)
                .containsExactly(patchTs);

        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        assertThat(readVersions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheClientVersionsOfOlderDeletes(boolean restoresCopy) throws Exception {
        flushSegment(
                9000,
                createOperation(1).setIsDelete(true).setVersion(VERSION),
                createUpsert(2).setVersion(VERSION),
                createUpsert(3).setVersion(VERSION));
        flushSegment(1500, createOperation(2).setIsDelete(true), createPatch(3));
        SegmentInfo lost = flushSegment(0, createUpsert(4));
        Map<Path, byte[]> copy = copyStore();
        loseObject(lost, "rows");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        if (restoresCopy) {
            wipeIndexer();
            restoreStore(copy);
            startIndexer();
            AWAIT.until(this::isStoreValid);
        }

        commitOperations(
                Stream.of(1, 2, 3).map(document -> createUpsert(document).setVersion(3)));
        assertThat(readVersions()).isEqualTo(Map.of(3, 3));
    }

    @Test
    void listsALostHistorySegmentThatPrecedesAnAcceptedLoss() throws Exception {
        long snapshotTs = commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        flushLog();
        SegmentInfo history = controller.getManifest(0).getSegmentsList().getLast();
        assertThat(history.getExpiresTs()).isPositive();
        SegmentInfo lost = flushSegment(1);
        loseObject(lost, "text");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);

        loseObject(history, "text");
        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
        assertThat(listLostSegments()).containsExactly(history);
        acceptLoss(history);
        AWAIT.until(this::isStoreValid);

        PartitionManifest manifest = controller.getManifest(0);
        long id = FakeCluster.COLLECTION_ID;
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id, snapshotTs)).isTrue();
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id + 1, snapshotTs)).isFalse();
    }

    @Test
    void completesACopyFromBeforeAnUpgradeInAPartitionWithALoss() throws Exception {
        controller.isLegacy = true;
        commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        flushLog();
        acceptLossInOtherCollection();
        Map<Path, byte[]> copy = copyStoreWithCatalog();
        List<Long> snapshotTimestamps = List.of(cluster.log.getLatestTs());
        Map<Long, List<StoredDocument>> expected = readSnapshots(snapshotTimestamps);
        commitOperations(IntStream.range(0, 1100)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();
        controller.isLegacy = false;

        repairRestoredCopy(copy);

        assertThat(listLostSegments()).as("history that the restore has lost").isEmpty();
        stopIndexer();
        assertThat(readSnapshots(snapshotTimestamps)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesACopyFromBeforeAnUpgradeAndALossInAnotherCollection(boolean isLossFirst) throws Exception {
        controller.isLegacy = true;
        commitToOtherCollection();
        List<Long> snapshotTimestamps = new ArrayList<>();
        snapshotTimestamps.add(commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert)));
        flushLog();
        commitToOtherCollection();
        flushLog();
        truncateLog();
        Map<Path, byte[]> copy = copyStoreWithCatalog();
        if (isLossFirst) {
            acceptLossOfNewestSegment("rows");
            snapshotTimestamps.add(commitOperations(Stream.of(createPatch(1))));
            // In the log, this ends a row that the loss has removed.
            commitToOtherCollection();
        }
        commitOperations(IntStream.range(0, 1100)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();
        if (!isLossFirst) {
            acceptLossOfNewestSegment("rows");
        }

        verifyRestoreAfterUpgrade(copy, snapshotTimestamps);
    }

    @Test
    void completesACopyFromBeforeAnUpgradeAndALossThatFollowsTheHistory() throws Exception {
        controller.isLegacy = true;
        long snapshotTs = commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        flushLog();
        truncateLog();
        Map<Path, byte[]> copy = copyStoreWithCatalog();
        commitOperations(IntStream.range(0, 1100).mapToObj(AcceptedLossTest::createPatch));
        long patchTs = cluster.log.getLatestTs();
        commitOperations(IntStream.range(0, 1100)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();
        Path rowsFile = getObject(flushSegment(0, createUpsert(1)), "rows");
        copy.put(rowsFile, Files.readAllBytes(rowsFile));
        // The log is no source for this segment, although it has the earlier ones.
        cluster.log.compactedTimestamps.add(cluster.log.changes.getLast().commitTs());
        acceptLossOfNewestSegment("text");
        long laterTs = commitOperations(Stream.of(createUpsert(2)));
        commitOperations(Stream.of(createUpsert(3)));
        flushLog();

        verifyRestoreAfterUpgrade(copy, List.of(snapshotTs, patchTs, laterTs));
    }

    @Test
    @ExpectedFailure(bug = "restore_across_upgrade_loses_history", message = "history that the restore has lost")
    void completesACopyFromBeforeAnUpgradeAndALossThatPrecedesTheHistory() throws Exception {
        controller.isLegacy = true;
        commitOperations(IntStream.range(0, 1200).mapToObj(RepairFixture::createUpsert));
        flushLog();
        SegmentInfo lost = flushSegment(0, createUpsert(1));
        Map<Path, byte[]> copy = copyStoreWithCatalog();
        loseObject(lost, "text");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        stopIndexer();
        long snapshotTs = commitOperations(Stream.of(createUpsert(2)));
        commitOperations(IntStream.range(0, 1200)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();

        verifyRestoreAfterUpgrade(copy, List.of(snapshotTs));
    }

    private void acceptLossOfNewestSegment(String extension) throws Exception {
        SegmentInfo lost = listSegments().getLast();
        deleteCopies();
        Files.delete(getObject(lost, extension));
        startIndexer();
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        stopIndexer();
    }

    private void verifyRestoreAfterUpgrade(Map<Path, byte[]> copy, List<Long> snapshotTimestamps) throws Exception {
        assertThat(controller.getManifest(0).getSegmentsList()).anyMatch(segment -> segment.getExpiresTs() != 0);
        Map<Long, List<StoredDocument>> expected = readSnapshots(snapshotTimestamps);
        long rowCount = countRows();
        controller.isLegacy = false;

        repairRestoredCopy(copy);

        assertThat(listLostSegments()).as("history that the restore has lost").isEmpty();
        stopIndexer();
        assertThat(snapshotTimestamps)
                .noneMatch(
                        ts -> AcceptedLosses.isSnapshotLost(controller.getManifest(0), FakeCluster.COLLECTION_ID, ts));
        assertThat(readSnapshots(snapshotTimestamps)).isEqualTo(expected);
        assertThat(countRows()).isEqualTo(rowCount);
    }

    /** An operator is still copying objects into the store, so a source appears within one repair attempt. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repairOfAnOrdinarySegmentThatSpansALossEndsNoSnapshot(int failedDownloadCount) throws Exception {
        commitToOtherCollection();
        long snapshotTs = commitOperations(Stream.of(createUpsert(1)));
        Path sourceFile = getObject(flushSegment(1100, createUpsert(1)), "text");
        Map<Path, byte[]> copy = copyStore();
        acceptLossInOtherCollection();
        Path lateFile = Files.write(directory.resolve("late"), copy.remove(sourceFile));
        AtomicInteger downloadCount = new AtomicInteger();
        cluster.store.downloadListener = key -> {
            if (sourceFile.endsWith(key) && downloadCount.getAndIncrement() == failedDownloadCount) {
                assertThat(lateFile.toFile().renameTo(sourceFile.toFile())).isTrue();
            }
        };

        repairRestoredCopy(copy);

        assertThat(downloadCount).hasPositiveValue();
        assertThat(AcceptedLosses.isSnapshotLost(controller.getManifest(0), FakeCluster.COLLECTION_ID, snapshotTs))
                .as("whether the snapshot ended without an acceptance")
                .isFalse();
    }

    /** The merged history segment spans the loss, and the copy lacks the text of its one input from before the loss. */
    @Test
    void repairEndsNoSnapshotWhoseEndedRowsHaveNoSource() throws Exception {
        long snapshotTs = commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        flushLog();
        SegmentInfo history = controller.getManifest(0).getSegmentsList().getLast();
        acceptLossInOtherCollection();
        startIndexer();
        // One ordinary segment, and the most history segments that are not merged.
        List<Long> laterTimestamps = new ArrayList<>();
        while (controller.getManifest(0).getSegmentsCount() < 1 + 32) {
            laterTimestamps.add(commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert)));
            waitUntilMerged();
        }
        stopIndexer();
        Map<Long, List<StoredDocument>> expected = readSnapshots(laterTimestamps);
        Map<Path, byte[]> copy = copyStore();
        copy.remove(getObject(history, "text"));
        commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        flushLog();
        long id = FakeCluster.COLLECTION_ID;
        assertThat(controller.getManifest(0).getSegmentsList()).doesNotContain(history);
        assertThat(AcceptedLosses.isSnapshotLost(controller.getManifest(0), id, snapshotTs))
                .isFalse();

        repairRestoredCopy(copy);

        assertThat(AcceptedLosses.isSnapshotLost(controller.getManifest(0), id, snapshotTs))
                .as("whether the snapshot ended without an acceptance")
                .isFalse();

        acceptLoss(listLostSegments().getFirst());
        AWAIT.until(this::isStoreValid);
        stopIndexer();
        PartitionManifest manifest = controller.getManifest(0);
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id, snapshotTs)).isTrue();
        assertThat(AcceptedLosses.isSnapshotLost(manifest, id + 2, snapshotTs)).isFalse();
        assertThat(laterTimestamps).noneMatch(ts -> AcceptedLosses.isSnapshotLost(manifest, id, ts));
        assertThat(readSnapshots(laterTimestamps)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyword", "rows"})
    void repairOfAHistorySegmentWithinALostRangeRevivesNoDocument(String extension) throws Exception {
        flushSegment(4000);
        truncateLog();
        for (int round = 0; round < 2; round++) {
            commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        }
        flushLog();
        SegmentInfo history = controller.getManifest(0).getSegmentsList().getLast();
        commitOperations(IntStream.range(0, 1100)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        commitOperations(IntStream.range(10_000, 11_000).mapToObj(RepairFixture::createUpsert));
        flushLog();
        assertThat(listSegments()).hasSize(1);
        SegmentInfo lost = listSegments().getFirst();
        deleteCopies();
        Files.delete(getObject(lost, "rows"));
        // The merge's own history segment spans the truncated part of the log.
        for (SegmentInfo segment : controller.getManifest(0).getSegmentsList()) {
            if (segment.getExpiresTs() != 0 && !segment.equals(history)) {
                Files.delete(getObject(segment, "rows"));
            }
        }
        startIndexer();
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        assertThat(controller.getManifest(0).getSegmentsList()).containsExactly(history);

        deleteCopies();
        Files.delete(getObject(history, extension));
        startIndexer();
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions()).as("live documents").isEmpty();
    }

    /** The log has the history segment's whole range, in which the loss has left no ordinary segment. */
    @Test
    void replayOfAHistorySegmentWithinALostRangeRevivesNoDocument() throws Exception {
        flushSegment(9000);
        truncateLog();
        for (int round = 0; round < 2; round++) {
            commitOperations(IntStream.range(0, 1100).mapToObj(RepairFixture::createUpsert));
        }
        flushLog();
        SegmentInfo history = controller.getManifest(0).getSegmentsList().getLast();
        assertThat(history.getExpiresTs()).isPositive();
        assertThat(history.getAfterTs()).isGreaterThanOrEqualTo(controller.getLogTruncatedTs());
        // Too few ended rows for a second history segment, which would overlap the truncated part of the log.
        commitOperations(Stream.concat(
                Stream.of(createOperation(1).setIsDelete(true)),
                IntStream.range(20_000, 23_000).mapToObj(RepairFixture::createUpsert)));
        flushLog();
        assertThat(listSegments()).hasSize(1);
        SegmentInfo lost = listSegments().getFirst();
        deleteCopies();
        Files.delete(getObject(lost, "rows"));
        startIndexer();
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        assertThat(controller.getManifest(0).getSegmentsList()).containsExactly(history);

        deleteCopies();
        Files.delete(getObject(history, "rows"));
        startIndexer();
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions().keySet())
                .as("live documents")
                .doesNotContain(1)
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "rows"})
    void listsASegmentAsLostIfTheLogNodesHaveCompactedItsRange(String extension) throws Exception {
        SegmentInfo lost = flushSegment(1000, createUpsert(1));
        cluster.log.compactedTimestamps.add(cluster.log.changes.getLast().commitTs());
        flushSegment(0, createUpsert(2));
        deleteCopies();
        Files.delete(getObject(lost, extension));
        startIndexer();

        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions()).containsOnlyKeys(2);
    }

    /** The older segment's records are in a shard that has compacted nothing. */
    @Test
    void repairRevivesNoDocumentThatTheLossOfACompactedRangeRemoved() throws Exception {
        commitToOtherCollection();
        flushSegment(1000, createUpsert(1));
        flushSegment(0, createOperation(1).setIsDelete(true));
        cluster.log.compactedTimestamps.add(cluster.log.changes.getLast().commitTs());
        acceptLossOfNewestSegment("rows");

        deleteCopies();
        Files.delete(getObject(listSegments().getFirst(), "rows"));
        startIndexer();
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions()).as("live documents").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheClientVersionOfADocumentInAMergeInputOfANewerDamagedSegment(boolean restoresCopy) throws Exception {
        SegmentInfo upserts = flushSegment(
                1000, createUpsert(1).setVersion(VERSION), createUpsert(2).setVersion(VERSION));
        SegmentInfo input = flushSegment(0, createPatch(1));
        truncateLog();
        commitOperations(Stream.of(createPatch(2)));
        flushLog();
        assertThat(listSegments()).hasSize(2).doesNotContain(input);
        SegmentInfo patches = listSegments().getLast();
        wipeIndexer();
        Files.delete(getObject(upserts, "text"));
        Files.delete(getObject(patches, "rows"));
        Map<Path, byte[]> copy = copyStore();
        startIndexer();
        acceptLoss(upserts);
        acceptLoss(patches);
        AWAIT.until(this::isStoreValid);
        if (restoresCopy) {
            repairRestoredCopy(copy);
            assertThat(listLostSegments()).isEmpty();
        }

        commitOperations(Stream.of(1, 2).map(document -> createUpsert(document).setVersion(3)));
        assertThat(readVersions()).isEqualTo(Map.of(1, VERSION, 2, 3));
    }

    @Test
    @ExpectedFailure(
            bug = "accepted_loss_drops_surviving_versions",
            message = "the versions of the surviving documents")
    void keepsTheClientVersionsOfDocumentsThatSurviveALostRowsFile() throws Exception {
        SegmentInfo lost = flushSegment(
                1000, createUpsert(1).setVersion(VERSION), createUpsert(2).setVersion(VERSION));
        flushSegment(0, createPatch(1), createUpsert(2));
        loseObject(lost, "rows");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);

        assertThat(readVersions())
                .as("the versions of the surviving documents")
                .isEqualTo(Map.of(1, VERSION, 2, VERSION));
    }

    private void acceptLossInOtherCollection() throws Exception {
        commitToOtherCollection();
        flushLog();
        SegmentInfo lost = listSegments().getLast();
        loseObject(lost, "rows");
        acceptLoss(lost);
        AWAIT.until(this::isStoreValid);
        stopIndexer();
    }

    private void repairRestoredCopy(Map<Path, byte[]> copy) throws IOException {
        wipeIndexer();
        restoreStore(copy);
        startIndexer();
        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
    }

    /** Decreasing values of {@code fillerCount} keep the segments from being merged. */
    @CanIgnoreReturnValue
    private SegmentInfo flushSegment(int fillerCount, Operation.Builder... operations) throws Exception {
        int segmentCount = listSegments().size();
        commitOperations(Stream.concat(
                Stream.of(operations),
                IntStream.range(nextFiller, nextFiller + fillerCount).mapToObj(RepairFixture::createUpsert)));
        nextFiller += fillerCount;
        flushLog();
        assertThat(listSegments()).hasSize(segmentCount + 1);
        return listSegments().getLast();
    }

    /** Deletes the text of {@code older}, and an object of a newer segment whose range stays in the log. */
    private void loseBothSegments(SegmentInfo older, Path newerObject) throws IOException {
        controller.truncateLog(older.getThroughTs());
        deleteCopies();
        Files.delete(getObject(older, "text"));
        Files.delete(newerObject);
        startIndexer();
    }

    private void acceptLoss(SegmentInfo segment) {
        AWAIT.until(() -> listLostSegments().contains(segment));
        submitCommand(Command.newBuilder().setAcceptLoss(AcceptLoss.newBuilder().addSegmentNames(segment.getName())));
    }

    private static Operation.Builder createPatch(int document) {
        return createOperation(document).setIsPatch(true);
    }

    /** Returns the client version of each live document, by its number. */
    private Map<Integer, Integer> readVersions() throws Exception {
        waitUntilMerged();
        return cluster.readDocuments(0, cluster.log.getLatestTs()).stream()
                .collect(Collectors.toMap(
                        document ->
                                Integer.valueOf(document.getId().toStringUtf8().substring(1)),
                        document -> (int) document.getVersion()));
    }
}
