package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.io.ResidentMemory;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.gc.StoreInventory;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.indexer.repair.RepairSchedule;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the store under a real indexer, whose workload has deletes, patches and client versions. */
class StoreRepairTest extends RepairFixture {
    @BeforeEach
    void loadDocuments() throws Exception {
        cluster.isWorkloadConditional = true;
        cluster.writeRecords(600);
        startIndexer();
        waitUntilMerged();
    }

    @Test
    void commitsNoUploadThatDiffersFromItsChecksum() throws Exception {
        cluster.store.corruptUploadCount.set(2);
        cluster.writeRecords(5);
        waitUntilMerged();

        assertThat(cluster.store.corruptUploadCount).hasValue(0);
        assertThat(isStoreValid()).isTrue();
        assertThat(controller.commands).noneMatch(Command::hasReportDamage);
    }

    @Test
    void failsAMergeWhoseInputChangesAfterItWasOpened() throws Exception {
        stopIndexer();
        VerifiedStore store = new VerifiedStore(cluster.store, controller);
        SegmentCache cache = new SegmentCache(directory.resolve("cache"), store);
        SegmentPublisher builder = new SegmentPublisher(cache, controller, store, _ -> {});
        MergePolicy.Merge merge = new MergePolicy.Merge(listSegments(), true);
        Path input = cache.getDirectory(0).resolve(listSegments().getFirst().getName() + ".text");
        Retention corruptingRetention = new Retention(0, _ -> {
            try (FileChannel channel = FileChannel.open(input, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.wrap(new byte[] {'X'}), 70);
                // The merge has loaded the intact file, and reads it again only after an eviction.
                long budgetBytes = ResidentMemory.getBudgetBytes();
                ResidentMemory.setBudgetBytes(0);
                ResidentMemory.enforceBudget();
                ResidentMemory.setBudgetBytes(budgetBytes);
                return false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        assertThatThrownBy(() -> builder.mergeSegments("a9-p0-0", 0, merge, corruptingRetention))
                .isInstanceOf(CorruptSegmentException.class);
        assertThat(builder.mergeSegments("a9-p0-1", 0, merge)).isNotEmpty();
    }

    @Test
    void mergesTheVerifiedBytesOfAResidentInputWhoseFileChanges() throws Exception {
        stopIndexer();
        VerifiedStore store = new VerifiedStore(cluster.store, controller);
        SegmentCache cache = new SegmentCache(directory.resolve("cache"), store);
        SegmentPublisher builder = new SegmentPublisher(cache, controller, store, _ -> {});
        MergePolicy.Merge merge = new MergePolicy.Merge(listSegments(), true);
        Path input = cache.getDirectory(0).resolve(listSegments().getFirst().getName() + ".text");
        SegmentInfo expected = builder.mergeSegments("a9-p0-0", 0, merge, new Retention(0, _ -> false))
                .getFirst();
        byte[] intactBytes = Files.readAllBytes(input);
        Retention corruptingRetention = new Retention(0, _ -> {
            try (FileChannel channel = FileChannel.open(input, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.wrap(new byte[] {(byte) ~intactBytes[70]}), 70);
                return false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        SegmentInfo actual =
                builder.mergeSegments("a9-p0-1", 0, merge, corruptingRetention).getFirst();

        assertThat(Files.readAllBytes(input)).isNotEqualTo(intactBytes);
        assertThat(actual.getFilesList()).isEqualTo(expected.getFilesList());
    }

    @Test
    void repairsFlippedTruncatedSwappedAndMissingObjectsFromItsCache() throws Exception {
        truncateLog();
        SegmentInfo segment = listSegments().getFirst();
        byte[] rows = Files.readAllBytes(getObject(segment, "rows"));
        Files.write(getObject(segment, "rows"), Arrays.copyOf(rows, rows.length - 1));
        Files.write(getObject(segment, "vec"), rows);
        FakeCluster.corruptFile(getObject(segment, "text"));
        Files.delete(getObject(segment, "keyword"));

        verifyRepair();
        assertThat(listSegments()).contains(segment);
        assertThat(controller.getManifest(0).getDetectedDamageCount()).isGreaterThanOrEqualTo(4);
    }

    @Test
    void evictsNoCachedSegmentBeforeItHasCheckedTheStore() throws Exception {
        truncateLog();
        stopIndexer();
        restoreStore(Map.of());
        Path cache = directory.resolve("indexer/indexer/0");
        Path staleFile = Files.createFile(directory.resolve("indexer/indexer/1/stale.rows"));
        cluster.store.isListingFailing = true;
        cluster.store.isStreamingFailing = true;
        startIndexer();
        AWAIT.until(() -> Files.notExists(staleFile));
        // The partitions are cleaned in order.
        Files.createFile(staleFile);
        controller.assignPartitions(Role.INDEXER, "indexer", List.of(1));
        AWAIT.until(() -> Files.notExists(staleFile));
        assertThat(FakeCluster.listFileNames(cache)).containsAll(ObjectKeys.listKeys(listSegments()));

        cluster.store.isListingFailing = false;
        cluster.store.isStreamingFailing = false;
        verifyRepair();
    }

    @Test
    void rebuildsAnEmptiedStoreFromTheLogWithItsHistoryWhileIndexingIsPaused() throws Exception {
        while (controller.listSegments().stream().allMatch(segment -> segment.getExpiresTs() == 0)) {
            cluster.writeRecords(1500);
            waitUntilMerged();
        }
        controller.isIndexingPaused = true;
        wipeIndexer();
        restoreStore(Map.of());
        startIndexer();

        verifyRepair();
        assertThat(controller.getManifest(0).getGcHorizonTs()).isZero();
    }

    @Test
    void anOrphanScanIsIncompleteWhileARepairKeepsRestoredObjects() throws Exception {
        Map<Path, byte[]> copy = copyStore();
        mergeSegment(listSegments().getFirst());
        wipeIndexer();
        restoreStore(copy);
        NodeConfig config = cluster.createConfig("other-indexer", Role.INDEXER);
        StoreInventory inventory =
                new StoreInventory(config, controller, cluster.store, new VerifiedStore(cluster.store, controller));
        GarbageCollector collector = new GarbageCollector(config, controller, cluster.store, inventory);
        CompletableFuture<Void> scan = collector.requestOrphanScan(_ -> false);
        collector.start();
        try {
            // Each pass begins with the discarded objects, so two complete passes precede the last deletion.
            for (int pass = 0; pass < 3; pass++) {
                Path discarded = Files.createFile(directory.resolve("store/discarded-" + pass));
                collector.discardObjects(List.of("discarded-" + pass));
                AWAIT.until(() -> Files.notExists(discarded));
            }
            assertThat(scan).isNotDone();

            startIndexer();
            verifyRepair();
            AWAIT.until(scan::isDone);
        } finally {
            collector.close();
        }
    }

    @Test
    void completesARestoredCopyWhoseSegmentsWereMergedAndLeftTheLog() throws Exception {
        Map<Path, byte[]> copy = copyStore();
        SegmentInfo copiedSegment = listSegments().getFirst();
        truncateLog();
        mergeSegment(copiedSegment);
        wipeIndexer();
        restoreStore(copy);
        // All of the copy is now garbage.
        controller.snapshotRetentionMicros = 0;
        startIndexer();

        verifyRepair();
    }

    @Test
    void doesNotRebuildAMergingFlushFromItsInputsWithoutItsLog() throws Exception {
        SegmentInfo input = writeNewerSegment();
        stopIndexer();
        cluster.writeRecords(8);
        startIndexer();
        waitUntilMerged();
        SegmentInfo output = listSegments().getLast();
        assertThat(controller.commands)
                .flatMap(command -> command.getEditManifests().getEditsList())
                .anyMatch(edit -> edit.getFlushedTs() > 0
                        && edit.getRemovedSegmentsList().contains(input.getName())
                        && edit.getAddedSegmentsList().contains(output));
        truncateLog();
        wipeIndexer();
        Files.delete(getObject(output, "rows"));
        startIndexer();
        waitUntilLost();
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyword", "vec"})
    void rebuildsAnIndexFileFromRowsAndText(String extension) throws Exception {
        loseObject(writeNewerSegment(), extension);
        verifyRepair();
        loseObject(listSegments().getFirst(), extension);
        verifyRepair();

        // These depend on the client versions, also those of deleted documents.
        cluster.writeRecords(600);
        waitUntilMerged();
        verifyRepair();
    }

    @Test
    void takesNeitherFailedReadsNorAWrongReportForLoss() throws Exception {
        truncateLog();
        wipeIndexer();
        List<SegmentInfo> segments = listSegments();
        submitCommand(Command.newBuilder()
                .setReportDamage(ReportDamage.newBuilder()
                        .addDamagedObjects(DamagedObject.newBuilder()
                                .setKey(segments.getFirst().getName() + ".rows"))));
        cluster.store.isStreamingFailing = true;
        startIndexer();
        AWAIT.until(() -> cluster.store.failureCount.get() >= 20);
        cluster.store.isStreamingFailing = false;

        verifyRepair();
        assertThat(listSegments()).isEqualTo(segments);
        assertThat(controller.getManifest(0).getDetectedDamageCount()).isOne();
        assertThat(controller.commands)
                .allMatch(command -> command.getReportDamage().getLostSegmentsCount() == 0);
    }

    @Test
    void aLostSegmentBlocksNoOtherPartitionAndRecoversWhenItIsRestored() throws Exception {
        Path object = getObject(listSegments().getFirst(), "rows");
        byte[] content = Files.readAllBytes(object);
        loseObject(listSegments().getFirst(), "rows");
        waitUntilLost();
        long latestTs = cluster.writeRecords(4000);
        AWAIT.until(() -> controller.getManifest(1).getFlushedTs() == latestTs);

        Files.write(object, content);
        waitUntilMerged();
        verifyRepair();
    }

    @Test
    void removesALostSegmentOnceItsCollectionsAreDropped() throws Exception {
        loseObject(listSegments().getFirst(), "rows");
        waitUntilLost();
        PartitionManifest manifest = controller.getManifest(0);
        RepairSchedule schedule =
                new RepairSchedule(Settings.parseOverrides(Map.of("scrub_interval", "1h")), controller);
        schedule.recordAttempt(DamagedSegment.listSegments(manifest).getFirst(), 0);
        controller.markCollectionDropped(FakeCluster.COLLECTION_ID);
        assertThat(schedule.selectDueSegment(manifest, 0)).isEmpty();
        assertThat(schedule.selectDueSegment(manifest, TimeUnit.SECONDS.toNanos(2)))
                .isPresent();

        AWAIT.until(() -> listSegments().isEmpty());
    }

    /** After a return to a backup, the log nodes may have compacted a range that the controllers retain. */
    @Test
    void rebuildsAnIndexFileWithoutReadingTheLog() throws Exception {
        cluster.writeRecords(300);
        flushLog();
        deleteCopies();
        Files.delete(getObject(listSegments().getFirst(), "keyword"));
        cluster.log.isDeliveryPaused = true;
        startIndexer();

        verifyRepair();
    }

    @Test
    void rebuildsFromACheckpointIfTheLogNodesHaveCompactedTheRange() throws Exception {
        long compactedTs = commitOperations(IntStream.range(0, 100).mapToObj(RepairFixture::createUpsert));
        flushLog();
        Map<Path, byte[]> copy = copyStore();
        commitOperations(IntStream.range(100, 200).mapToObj(RepairFixture::createUpsert));
        flushLog();
        assertThat(listSegments()).hasSize(1);
        List<StoredDocument> expected = cluster.readDocuments(0, cluster.log.getLatestTs());
        wipeIndexer();
        restoreStore(copy);
        cluster.log.compactedTimestamps.add(compactedTs);
        startIndexer();
        AWAIT.until(this::isStoreValid);

        assertThat(cluster.readDocuments(0, cluster.log.getLatestTs()))
                .isNotEmpty()
                .isEqualTo(expected);
    }
}
