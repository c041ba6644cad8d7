package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.SegmentCache;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A segment without a source stays in its manifest as lost, and blocks no other collection. */
class SegmentLossTest extends RepairFixture {
    private static final int VERSION = 7;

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
    void listsASegmentAsLostIfTheLogNodesHaveCompactedItsRange(String extension) throws Exception {
        SegmentInfo lost = flushSegment(1000, createUpsert(1));
        cluster.log.compactedTimestamps.add(cluster.log.changes.getLast().commitTs());
        flushSegment(0, createUpsert(2));
        deleteCopies();
        Files.delete(getObject(lost, extension));
        startIndexer();

        waitUntilLost();
        assertThat(listLostSegments()).containsExactly(lost);
    }

    @Test
    void staleUpsertsStayVoidUntilALostRowsFileReturns() throws Exception {
        SegmentInfo lost = flushSegment(
                1000, createUpsert(1).setVersion(VERSION), createUpsert(2).setVersion(VERSION));
        flushSegment(0, createPatch(1), createOperation(2).setIsDelete(true));
        byte[] content = Files.readAllBytes(getObject(lost, "rows"));
        loseObject(lost, "rows");
        waitUntilLost();
        long commitTs = commitOperations(
                Stream.of(createUpsert(1).setVersion(3), createUpsert(2).setVersion(3)));
        AWAIT.until(() -> controller.getManifest(1).getFlushedTs() >= commitTs);
        assertThat(controller.getManifest(0).getFlushedTs()).isLessThan(commitTs);

        Files.write(getObject(lost, "rows"), content);
        waitUntilMerged();

        AWAIT.until(this::isStoreValid);
        assertThat(cluster.readDocuments(0, commitTs))
                .extracting(StoredDocument::getVersion)
                .containsExactly((long) VERSION);
    }

    @Test
    void replaysNoPatchOfALostDocument() throws Exception {
        SegmentInfo upserts = flushSegment(1000, createUpsert(1));
        truncateLog();
        SegmentInfo patches = flushSegment(0, createPatch(1));
        deleteCopies();
        Files.delete(getObject(upserts, "text"));
        Files.delete(getObject(patches, "text"));
        startIndexer();

        AWAIT.until(() -> listLostSegments().equals(List.of(upserts, patches)));
    }

    @Test
    void rebuildsTheIndexFileOfPatchedDocumentsWhoseUpsertsAreLost() throws Exception {
        SegmentInfo upserts = flushSegment(1000, createUpsert(1));
        truncateLog();
        SegmentInfo patches = flushSegment(0, createPatch(1));
        List<StoredDocument> expected = cluster.readDocuments(0, patches.getThroughTs());
        byte[] text = Files.readAllBytes(getObject(upserts, "text"));
        deleteCopies();
        Files.delete(getObject(upserts, "text"));
        Files.delete(getObject(patches, "vec"));
        startIndexer();

        AWAIT.untilAsserted(() -> assertThat(DamagedSegment.listSegments(controller))
                .allMatch(DamagedSegment::isLost)
                .extracting(DamagedSegment::info)
                .containsExactly(upserts));
        Files.write(getObject(upserts, "text"), text);
        AWAIT.until(this::isStoreValid);
        assertThat(cluster.readDocuments(0, patches.getThroughTs()))
                .isNotEmpty()
                .isEqualTo(expected);
    }

    /** The log has the removed documents, and so has the copy. A replay of either would revive them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysNothingAcrossALossOfAnEarlierRelease(boolean restoresCopy) throws Exception {
        SegmentInfo older = flushSegment(1000, createUpsert(1));
        Map<Path, byte[]> copy = restoresCopy ? copyStore() : Map.of();
        applyLegacyLoss(flushSegment(0, createUpsert(2)));
        mergeWithFillers(older);
        List<SegmentInfo> segments = listSegments();

        repairRestoredCopy(copy);

        assertThat(listLostSegments()).isEqualTo(segments);
    }

    @Test
    void rebuildsTheHistoryThatFollowsALossOfAnEarlierRelease() throws Exception {
        commitOperations(IntStream.range(0, 1200).mapToObj(RepairFixture::createUpsert));
        flushLog();
        applyLegacyLoss(flushSegment(0, createUpsert(1)));
        long snapshotTs = flushSegment(0, createPatch(2)).getThroughTs();
        Map<Path, byte[]> copy = copyStore();
        commitOperations(IntStream.range(0, 1200)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();
        assertThat(listSegments()).isEmpty();
        List<StoredDocument> expected = cluster.readDocuments(0, snapshotTs);

        repairRestoredCopy(copy);

        assertThat(listLostSegments()).isEmpty();
        assertThat(cluster.readDocuments(0, snapshotTs)).isNotEmpty().isEqualTo(expected);
    }

    /** Submits the edit with which release 0.4.0 removed a lost segment. */
    private void applyLegacyLoss(SegmentInfo segment) {
        long attemptId = controller
                .submitCommand(Command.newBuilder()
                        .setBeginAttempt(BeginAttempt.getDefaultInstance())
                        .build())
                .join()
                .getAttemptId();
        Command.Builder command = Command.newBuilder();
        command.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(attemptId)
                .addRemovedSegments(segment.getName())
                .setIsLoss(true);
        submitCommand(command);
        assertThat(controller.getManifest(0).getLossTs()).isPositive();
    }
}
