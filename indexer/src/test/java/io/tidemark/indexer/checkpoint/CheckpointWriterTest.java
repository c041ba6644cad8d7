package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.EditManifests;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointWriterTest {
    @TempDir
    Path directory;

    private Settings settings = Settings.parseOverrides(Map.of());
    private FakeCluster cluster;
    private CheckpointWriter writer;

    @BeforeEach
    void writeFirstCheckpoint() throws IOException {
        cluster = new FakeCluster(directory, 2);
        writer = createWriter();
        flushPartition(0, "first");
        writer.updateCheckpoint();
    }

    @Test
    void theCheckpointOfAnIdleClusterFollowsEachFlush() throws IOException {
        for (int round = 0; round < 3; round++) {
            flushPartition(1);
            writer.updateCheckpoint();
            assertThat(readCheckpoint().getManifests(1)).isEqualTo(cluster.controller.getManifest(1));
        }
    }

    @Test
    void aCheckpointIsOnlyInTheHistoryOfItsCluster() throws IOException {
        ClusterView view = createView("key", 1);
        new CheckpointWriter(view, cluster.store, directory, Duration.ZERO, "").updateCheckpoint();
        Checkpoint checkpoint = readCheckpoint();

        assertThat(Checkpoints.isInHistory(checkpoint, view)).isTrue();
        assertThat(Checkpoints.isInHistory(checkpoint, createView("other key", 1)))
                .isFalse();
        assertThat(Checkpoints.isInHistory(checkpoint, createView("key", 2))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false", "0, false"})
    void theEpochIdentifiesACheckpointWithoutAClusterId(long epochId, boolean isInHistory) {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder();
        checkpoint.getLastWriteBuilder().setTs(5).setEpochId(epochId);

        assertThat(Checkpoints.isInHistory(checkpoint.build(), createView("key", 1)))
                .isEqualTo(isInHistory);
    }

    private ClusterView createView(String cursorKey, long epochId) {
        return new FakeController(2, cluster.log.getLatestTs() + 1) {
            @Override
            public ByteString getCursorKey() {
                return ByteString.copyFromUtf8(cursorKey);
            }

            @Override
            public EpochHistory getEpochHistory() {
                return EpochHistory.newBuilder()
                        .addEpochs(Epoch.newBuilder().setId(epochId))
                        .build();
            }
        };
    }

    @Test
    void writesNoCheckpointWhileNoManifestChanges() throws IOException {
        cluster.controller.gcHorizonTs = cluster.writeRecords(1);
        writer.updateCheckpoint();

        assertThat(Checkpoints.listKeys(cluster.store)).hasSize(1);
    }

    @Test
    void writesOneCheckpointForAFlushRequestThatDamageBlocks() throws IOException {
        PartitionManifest.Builder damaged = cluster.controller.getManifest(0).toBuilder();
        damaged.addDamageBuilder().setSegmentName("first");
        cluster.controller.setManifest(damaged);
        cluster.writeRecords(1);
        writer.updateCheckpoint();
        long flushTs = cluster.writeRecords(1);
        cluster.controller.erasurePlan =
                ErasurePlan.newBuilder().setFlushTs(flushTs).build();

        for (int round = 0; round < 2; round++) {
            writer.updateCheckpoint();
            assertThat(Checkpoints.listKeys(cluster.store)).last().isEqualTo(Checkpoints.formatKey(flushTs));
            cluster.writeRecords(1);
        }
    }

    @Test
    void aPartitionKeepsItsOldestSnapshotUntilItsSegmentsChange() throws IOException {
        flushPartition(0);
        flushPartition(1, "second");
        cluster.controller.gcHorizonTs = cluster.writeRecords(1);
        createWriter().updateCheckpoint();

        assertThat(readCheckpoint().getOldestSnapshotTimestampsList())
                .containsExactly(0L, cluster.controller.getManifest(1).getFlushedTs());
    }

    @Test
    void theStoredCheckpointKeepsItsObjectsWhileItCannotBeReplaced() throws IOException {
        flushPartition(0, "second");
        Files.delete(directory.resolve("scratch"));
        Files.createFile(directory.resolve("scratch"));

        assertThatThrownBy(writer::updateCheckpoint).isInstanceOf(IOException.class);
        assertThat(writer.selectDeletableKeys(List.of("first.rows", "second.rows", "other.rows")))
                .containsExactly("other.rows");
    }

    @Test
    void anOlderCheckpointStandsInForADamagedOne() throws IOException {
        flushPartition(0, "second");
        writer.updateCheckpoint();
        List<String> damagedKeys = new ArrayList<>();
        assertThat(Checkpoints.readNewest(cluster.store, damagedKeys::add)
                        .getManifests(0)
                        .getSegmentsCount())
                .isEqualTo(2);

        String newestKey = Checkpoints.listKeys(cluster.store).getLast();
        FakeCluster.corruptFile(directory.resolve("store").resolve(newestKey));

        assertThat(Checkpoints.readNewest(cluster.store, damagedKeys::add)
                        .getManifests(0)
                        .getSegmentsCount())
                .isEqualTo(1);
        assertThat(damagedKeys).containsExactly(newestKey);
    }

    /** Partition 1 has a backlog, so no later checkpoint has the published collection's writes. */
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true"})
    void keepsACheckpointFromBeforeAPublicationThatIsNotFlushed(int publicationCount, boolean endsWithLowDisk)
            throws IOException {
        List<String> earlierKeys = Checkpoints.listKeys(cluster.store);
        for (int publication = 0; publication < publicationCount; publication++) {
            var _ = cluster.controller.createCollection("source", 2);
            var _ = cluster.controller.publishCollection("source", "tickets");
            for (int minute = 0; minute < 30; minute++) {
                cluster.controller.commitCut(TimeUnit.MINUTES.toMicros(1), true);
                String replacedName =
                        cluster.controller.getManifest(0).getSegments(0).getName();
                replaceSegments(0, List.of(replacedName), "segment" + publication + "-" + minute);
                writer.updateCheckpoint();
                cluster.store.deleteObjects(writer.selectExpiredCheckpoints(Checkpoints.listKeys(cluster.store)));
            }
        }

        assertThat(Checkpoints.listKeys(cluster.store))
                .as("the remaining checkpoints")
                .containsAll(earlierKeys);
        assertThat(writer.selectDeletableKeys(List.of("first.rows"))).isEmpty();

        if (endsWithLowDisk) {
            writer.setStoreLow(true);
        } else {
            flushPartition(0);
            flushPartition(1);
            writer.updateCheckpoint();
        }
        assertThat(writer.selectExpiredCheckpoints(Checkpoints.listKeys(cluster.store)))
                .containsAll(earlierKeys);
        assertThat(writer.selectDeletableKeys(List.of("first.rows"))).isNotEmpty();
    }

    @Test
    void aCollectionThatIsPublishedDuringAShrinkingBacklogStaysRecoverableOnALowDisk() throws IOException {
        checkRecoverableOnALowDisk(true);
    }

    @Test
    @ExpectedFailure(
            bug = "recover_refuses_collection_published_during_pause",
            message = "the checkpoints that can restore the collection")
    void aCollectionThatIsPublishedDuringABacklogStaysRecoverableOnALowDisk() throws IOException {
        checkRecoverableOnALowDisk(false);
    }

    /** @param flushesAdvance whether partition 1 flushes a part of its backlog each minute */
    private void checkRecoverableOnALowDisk(boolean flushesAdvance) throws IOException {
        writer.setStoreLow(true);
        var _ = cluster.controller.createCollection("source", 2);
        var _ = cluster.controller.publishCollection("source", "tickets");
        for (int minute = 0; minute < 30; minute++) {
            cluster.controller.commitCut(TimeUnit.MINUTES.toMicros(1), true);
            String replacedName =
                    cluster.controller.getManifest(0).getSegments(0).getName();
            replaceSegments(0, List.of(replacedName), "segment" + minute);
            if (flushesAdvance) {
                commitFlush(1, cluster.controller.getManifest(1).getFlushedTs() + 1, List.of());
            }
            writer.updateCheckpoint();
            cluster.store.deleteObjects(writer.selectExpiredCheckpoints(Checkpoints.listKeys(cluster.store)));
        }

        List<String> restorableKeys = new ArrayList<>();
        for (String key : Checkpoints.listKeys(cluster.store)) {
            Checkpoint checkpoint = Checkpoints.readCheckpoint(cluster.store, key);
            if (checkpoint.getCollectionsList().stream()
                    .allMatch(collection -> collection.getPublishedTs()
                            <= checkpoint.getManifests(1).getFlushedTs())) {
                restorableKeys.add(key);
            }
        }
        assertThat(restorableKeys)
                .as("the checkpoints that can restore the collection")
                .isNotEmpty();
    }

    /** A copy begins at each step, and ends after {@code log_retention} less two minutes. */
    @Test
    void eachSlowCopyHasACheckpointWithItsSegments() throws IOException {
        int copyStepCount = 24;
        List<List<String>> listings = new ArrayList<>();
        List<String> releasedKeys = new ArrayList<>();
        for (int step = 0; step < copyStepCount + 10; step++) {
            listings.add(Checkpoints.listKeys(cluster.store));
            cluster.controller.commitCut(TimeUnit.MINUTES.toMicros(8) / copyStepCount, true);
            String replacedName =
                    cluster.controller.getManifest(0).getSegments(0).getName();
            replaceSegments(0, List.of(replacedName), "segment" + step);
            releasedKeys.add(replacedName + ".rows");
            if (step % 7 == 0) {
                writer = createWriter();
            }
            writer.updateCheckpoint();
            cluster.store.deleteObjects(writer.selectExpiredCheckpoints(Checkpoints.listKeys(cluster.store)));
            if (listings.size() >= copyStepCount) {
                List<String> copiedKeys = new ArrayList<>(listings.get(listings.size() - copyStepCount));
                copiedKeys.retainAll(Checkpoints.listKeys(cluster.store));
                assertThat(copiedKeys).as("the copied checkpoints").isNotEmpty();
                assertThat(writer.selectDeletableKeys(Checkpoints.listSegmentKeys(
                                Checkpoints.readCheckpoint(cluster.store, copiedKeys.getLast()))))
                        .isEmpty();
            }
        }

        assertThat(Checkpoints.listKeys(cluster.store)).doesNotContainAnyElementsOf(listings.getFirst());
        // The hold lasts for 9 minutes, or 27 steps, and covers one checkpoint of each minute.
        List<String> deletableKeys = writer.selectDeletableKeys(releasedKeys);
        assertThat(deletableKeys).containsAll(releasedKeys.subList(0, releasedKeys.size() - 27));
        assertThat(deletableKeys).hasSizeGreaterThanOrEqualTo(releasedKeys.size() - 9);
    }

    @Test
    void keepsTheInputsOfAMergeForACopyOfOverAnHour() throws IOException {
        checkLongestCopies(Map.of("log_retention", "2h"));
    }

    /** Each minute, a merge replaces the only segment, and a copy begins that takes {@code log_retention} less two minutes. */
    private void checkLongestCopies(Map<String, String> overrides) throws IOException {
        settings = Settings.parseOverrides(overrides);
        int copyMinuteCount = (int) settings.logRetention().toMinutes() - 2;
        List<List<String>> listings = new ArrayList<>();
        List<String> releasedKeys = new ArrayList<>();
        for (int minute = 0; minute < copyMinuteCount + 35; minute++) {
            listings.add(Checkpoints.listKeys(cluster.store));
            cluster.controller.commitCut(TimeUnit.MINUTES.toMicros(1), true);
            String replacedName =
                    cluster.controller.getManifest(0).getSegments(0).getName();
            replaceSegments(0, List.of(replacedName), "segment" + minute);
            releasedKeys.add(replacedName + ".rows");
            if (minute % 50 == 0) {
                writer = createWriter();
            }
            writer.updateCheckpoint();
            cluster.store.deleteObjects(writer.selectExpiredCheckpoints(Checkpoints.listKeys(cluster.store)));
            if (listings.size() >= copyMinuteCount) {
                assertCopyIsRestorable(listings.get(listings.size() - copyMinuteCount));
            }
        }

        int holdMinuteCount = (int) settings.computeStoreCopyHold().toMinutes();
        assertThat(writer.selectDeletableKeys(releasedKeys))
                .containsAll(releasedKeys.subList(0, releasedKeys.size() - holdMinuteCount))
                .as("all but the segments of 61 minutes and of 5 earlier intervals")
                .hasSizeGreaterThanOrEqualTo(releasedKeys.size() - 66);
    }

    private void assertCopyIsRestorable(List<String> listedKeys) throws IOException {
        List<String> copiedKeys = new ArrayList<>(listedKeys);
        copiedKeys.retainAll(Checkpoints.listKeys(cluster.store));
        assertThat(copiedKeys).as("the copied checkpoints").isNotEmpty();
        Checkpoint checkpoint = Checkpoints.readCheckpoint(cluster.store, copiedKeys.getLast());
        assertThat(writer.selectDeletableKeys(Checkpoints.listSegmentKeys(checkpoint)))
                .isEmpty();
        assertThat(cluster.controller.getLatestCut().getTs()
                        - checkpoint.getManifests(0).getFlushedTs())
                .as("the age of the oldest record that the restore needs from the log")
                .isLessThan(TimeUnit.MICROSECONDS.convert(settings.computeEffectiveLogRetention()));
    }

    private CheckpointWriter createWriter() {
        return new CheckpointWriter(
                cluster.controller, cluster.store, directory.resolve("scratch"), settings.computeStoreCopyHold(), "");
    }

    private Checkpoint readCheckpoint() throws IOException {
        return Checkpoints.readNewest(cluster.store, _ -> {});
    }

    private void flushPartition(int partition, String... segmentNames) {
        replaceSegments(partition, List.of(), segmentNames);
    }

    private void replaceSegments(int partition, List<String> removedNames, String... segmentNames) {
        commitFlush(partition, cluster.writeRecords(1), removedNames, segmentNames);
    }

    private void commitFlush(int partition, long flushedTs, List<String> removedNames, String... segmentNames) {
        Command begin = Command.newBuilder()
                .setBeginAttempt(BeginAttempt.newBuilder().setNodeName("indexer"))
                .build();
        ManifestEdit.Builder edit = ManifestEdit.newBuilder()
                .setPartition(partition)
                .setAttemptId(cluster.controller.submitCommand(begin).join().getAttemptId())
                .setExpectedFlushedTs(cluster.controller.getManifest(partition).getFlushedTs())
                .addAllRemovedSegments(removedNames)
                .setFlushedTs(flushedTs);
        for (String name : segmentNames) {
            edit.addAddedSegmentsBuilder()
                    .setName(name)
                    .setThroughTs(flushedTs)
                    .addFilesBuilder()
                    .setExtension("rows");
        }
        cluster.controller
                .submitCommand(Command.newBuilder()
                        .setEditManifests(EditManifests.newBuilder().addEdits(edit))
                        .build())
                .join();
    }
}
