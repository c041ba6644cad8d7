package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.indexer.fake.FakeCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair restores every retained snapshot, and stores no row twice. */
class HistoryRepairTest extends RepairFixture {
    private static final int SNAPSHOT_COUNT = 20;
    /** Enough ended rows for a history segment. */
    private static final int HISTORY_ROW_COUNT = 1100;

    @Test
    void rebuildsAnIndexFileOfAHistorySegment() throws Exception {
        upsertDocuments();
        upsertDocuments();
        flushLog();
        long rowCount = countRows();
        loseObject(listHistorySegments().getFirst(), "keyword");

        verifyAllSnapshots(rowCount);
    }

    @Test
    void rebuildsAMergeWithItsHistorySegment() throws Exception {
        upsertDocuments();
        flushLog();
        writeCheckpoint();
        truncateLog();
        upsertDocuments();
        flushLog();
        List<SegmentInfo> history = listHistorySegments();
        long rowCount = countRows();
        wipeIndexer();
        Files.delete(getObject(listSegments().getFirst(), "rows"));
        startIndexer();

        verifyAllSnapshots(rowCount);
        assertThat(listHistorySegments()).isNotEmpty().hasSameSizeAs(history);
    }

    @Test
    void completesACopyAfterAMergeThatLeftOnlyHistory() throws Exception {
        upsertDocuments();
        flushLog();
        truncateLog();
        Map<Path, byte[]> copy = copyStore();
        commitOperations(IntStream.range(0, HISTORY_ROW_COUNT)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();
        assertThat(listSegments()).isEmpty();

        verifyRestore(copy);
    }

    @Test
    void completesACopyFromBeforeAnUpgrade() throws Exception {
        controller.isLegacy = true;
        commitOperations(IntStream.range(0, 9000).mapToObj(RepairFixture::createUpsert));
        flushLog();
        commitOperations(Stream.of(createUpsert(0)));
        flushLog();
        truncateLog();
        Map<Path, byte[]> copy = copyStore();
        for (int edit = 0; edit < 3; edit++) {
            commitOperations(IntStream.range(0, HISTORY_ROW_COUNT)
                    .mapToObj(document -> createOperation(document).setIsPatch(true)));
            flushLog();
        }
        commitOperations(IntStream.range(9000, 12_000).mapToObj(RepairFixture::createUpsert));
        flushLog();
        assertThat(listHistorySegments()).isNotEmpty();
        controller.isLegacy = false;

        verifyRestore(copy);
    }

    @Test
    void completesACopyFromBeforeAnUpgradeAfterAMergeThatLeftOnlyHistory() throws Exception {
        controller.isLegacy = true;
        upsertDocuments();
        flushLog();
        truncateLog();
        Map<Path, byte[]> copy = copyStore();
        commitOperations(IntStream.range(0, HISTORY_ROW_COUNT)
                .mapToObj(document -> createOperation(document).setIsDelete(true)));
        flushLog();
        controller.isLegacy = false;

        verifyRestore(copy);
    }

    /** The oldest segment does not record that newer segments have ended its rows. */
    @Test
    void rebuildsTheHistoryOfDocumentsThatHaveAnEarlierRowInAnOlderSegment() throws Exception {
        controller.isLegacy = true;
        commitOperations(IntStream.range(0, 9000).mapToObj(RepairFixture::createUpsert));
        flushLog();
        startIndexer();
        while (listHistorySegments().size() < 32) {
            upsertDocuments();
            waitUntilMerged();
        }
        stopIndexer();
        truncateLog();
        Map<Path, byte[]> copy = copyStore();
        upsertDocuments();
        flushLog();
        assertThat(listSegments()).hasSize(2);
        assertThat(listHistorySegments()).hasSizeLessThan(32);
        controller.isLegacy = false;

        verifyRestore(copy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesACopyAfterAMergeOfHistorySegments(boolean precedesUpgrade) throws Exception {
        controller.isLegacy = precedesUpgrade;
        startIndexer();
        while (listHistorySegments().size() < 32) {
            upsertDocuments();
            waitUntilMerged();
        }
        stopIndexer();
        truncateLog();
        Map<Path, byte[]> copy = copyStore();
        upsertDocuments();
        flushLog();
        assertThat(listHistorySegments()).hasSizeLessThan(32);
        controller.isLegacy = false;

        verifyRestore(copy);
    }

    @Test
    void rebuildsOneOfTwoOverlappingHistorySegments() throws Exception {
        commitOperations(IntStream.range(2000, 9000).mapToObj(RepairFixture::createUpsert));
        flushLog();
        writeCheckpoint();
        truncateLog();
        for (int edit = 0; edit < 3; edit++) {
            upsertDocuments();
            flushLog();
        }
        commitOperations(IntStream.range(9000, 10_500).mapToObj(RepairFixture::createUpsert));
        flushLog();
        assertThat(listSegments()).hasSize(1);
        assertThat(listHistorySegments()).hasSize(2);
        long rowCount = countRows();
        wipeIndexer();
        Files.delete(getObject(listHistorySegments().getLast(), "rows"));
        startIndexer();

        verifyAllSnapshots(rowCount);
    }

    @Test
    void aLostHistorySegmentBlocksNoFlushAndExpires() throws Exception {
        upsertDocuments();
        upsertDocuments();
        flushLog();
        loseObject(listHistorySegments().getFirst(), "rows");
        waitUntilLost();
        commitOperations(Stream.of(createPatch(1)));
        cluster.waitUntilFlushed();

        controller.snapshotRetentionMicros = 0;

        AWAIT.until(this::isStoreValid);
        assertThat(cluster.readDocuments(0, cluster.log.getLatestTs())).hasSize(FakeCluster.DOCUMENT_COUNT);
    }

    /** The second restore repeats edits that were themselves repairs. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void completesACopyTwiceAfterMergesOfPatchesAndVersions(int seed) throws Exception {
        Random random = new Random(seed);
        cluster.isWorkloadConditional = true;
        commitOperations(IntStream.range(1000, 1000 + 1000 * (seed - 1) + 1).mapToObj(RepairFixture::createUpsert));
        cluster.writeRecords(600);
        flushLog();
        truncateLog();
        Map<Path, byte[]> copy = copyStore();
        for (int historyCount = 1; historyCount <= 2; historyCount++) {
            while (listHistorySegments().size() < historyCount) {
                cluster.writeRecords(1 + random.nextInt(1500));
                flushLog();
            }
            cluster.writeRecords(300);
            flushLog();
            verifyRestore(copy);
        }
    }

    private void upsertDocuments() {
        commitOperations(IntStream.range(0, HISTORY_ROW_COUNT).mapToObj(RepairFixture::createUpsert));
    }

    private void verifyRestore(Map<Path, byte[]> copy) throws Exception {
        long rowCount = countRows();
        wipeIndexer();
        restoreStore(copy);
        startIndexer();
        verifyAllSnapshots(rowCount);
    }

    private void verifyAllSnapshots(long expectedRowCount) throws Exception {
        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
        stopIndexer();
        assertThat(listLostSegments()).as("lost segments").isEmpty();
        assertThat(controller.getManifest(0).getGcHorizonTs()).isZero();
        assertThat(countRows()).isEqualTo(expectedRowCount);
        for (int index = 1; index <= SNAPSHOT_COUNT; index++) {
            long snapshotTs = cluster.log.getLatestTs() * index / SNAPSHOT_COUNT;
            List<StoredDocument> documents = new ArrayList<>(cluster.readDocuments(0, snapshotTs));
            documents.addAll(cluster.readDocuments(1, snapshotTs));
            documents.sort(Comparator.comparing(document -> document.getId().toStringUtf8()));
            assertThat(documents)
                    .isEqualTo(cluster.listDocuments(snapshotTs).stream()
                            .filter(document -> Integer.parseInt(
                                            document.getId().toStringUtf8().substring(1))
                                    < FakeCluster.DOCUMENT_COUNT)
                            .toList());
        }
    }

    private List<SegmentInfo> listHistorySegments() {
        return controller.getManifest(0).getSegmentsList().stream()
                .filter(segment -> segment.getExpiresTs() != 0)
                .toList();
    }
}
