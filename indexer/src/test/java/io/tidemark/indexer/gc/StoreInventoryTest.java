package io.tidemark.indexer.gc;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.indexer.StateMachineController;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manifest names one object of 100 bytes. */
class StoreInventoryTest {
    @TempDir
    Path directory;

    private final StateMachineController controller = new StateMachineController(2);
    private FakeCluster cluster;
    private StoreInventory inventory;

    @BeforeEach
    void createInventory() throws IOException {
        cluster = new FakeCluster(directory, controller);
        controller
                .submitCommand(Command.newBuilder()
                        .setBeginAttempt(BeginAttempt.getDefaultInstance())
                        .build())
                .join();
        commitSegment(0, "a1-p0-0");
        inventory = new StoreInventory(
                cluster.createConfig("indexer", Role.INDEXER),
                controller,
                cluster.store,
                new VerifiedStore(cluster.store, controller));
    }

    private void commitSegment(int partition, String name) {
        long afterTs = controller.getManifest(partition).getFlushedTs();
        Command.Builder flush = Command.newBuilder();
        flush.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(1)
                .setPartition(partition)
                .setExpectedFlushedTs(afterTs)
                .setFlushedTs(afterTs + 1)
                .addAddedSegmentsBuilder()
                .setName(name)
                .setAfterTs(afterTs)
                .setThroughTs(afterTs + 1)
                .addFilesBuilder()
                .setExtension("rows")
                .setSizeBytes(100);
        controller.submitCommand(flush.build()).join();
    }

    @AfterEach
    void stopInventory() {
        inventory.close();
    }

    @Test
    void reportsATruncatedObjectBeforeItReleasesTheLog() throws IOException {
        Files.write(directory.resolve("store/a1-p0-0.rows"), new byte[50]);
        inventory.start();
        assertDamagePrecedesInventory();
    }

    @Test
    void aFailedListingDoesNotReleaseTheLog() {
        cluster.store.isListingFailing = true;
        assertFailedInventoryIsNotReported();
        cluster.store.isListingFailing = false;
        assertDamagePrecedesInventory();
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "50, 1"})
    void listsEachSegmentIfTheWholeListingFails(int sizeBytes, int damageCount) throws IOException {
        Files.write(directory.resolve("store/a1-p0-0.rows"), new byte[sizeBytes]);
        cluster.store.isWideListingFailing = true;

        inventory.reportMissingObjects();

        assertThat(inventory.isChecked()).isTrue();
        assertThat(controller.getManifest(0).getDamageList()).hasSize(damageCount);
    }

    @Test
    void aFailedCheckOfAnUnlistedObjectDoesNotReleaseTheLog() {
        cluster.store.isStreamingFailing = true;
        assertFailedInventoryIsNotReported();
    }

    @Test
    void anUnreadableObjectHoldsTheLogButHidesNoMissingObject() throws IOException {
        commitSegment(0, "a1-p0-1");
        commitSegment(1, "a1-p1-0");
        // Both stat and open fail on a symbolic link to itself.
        Path unreadable = directory.resolve("store/a1-p0-0.rows");
        Files.createSymbolicLink(unreadable, unreadable);

        assertFailedInventoryIsNotReported();
        assertThat(DamagedSegment.listSegments(controller.getView()))
                .extracting(segment -> segment.info().getName())
                .containsExactly("a1-p0-1", "a1-p1-0");
    }

    private void assertFailedInventoryIsNotReported() {
        inventory.start();
        AWAIT.until(inventory::hasAttemptedCheck);
        assertThat(controller.commands).noneMatch(Command::hasReportInventory);
    }

    private void assertDamagePrecedesInventory() {
        AWAIT.until(() -> controller.commands.stream().anyMatch(Command::hasReportInventory));
        assertThat(controller.commands.stream().takeWhile(command -> !command.hasReportInventory()))
                .anyMatch(Command::hasReportDamage);
        assertThat(controller.getManifest(0).getDamageList()).hasSize(1);
    }

    @Test
    void anIndexerWithoutPartitionZeroRepeatsItsInventory() throws IOException {
        StateMachineController otherController = new StateMachineController(2);
        otherController.assignPartitions(Role.INDEXER, "indexer", List.of(1));
        inventory = new StoreInventory(
                cluster.createConfig("indexer", Role.INDEXER),
                otherController,
                cluster.store,
                new VerifiedStore(cluster.store, otherController));

        inventory.start();

        AWAIT.until(() -> otherController.commands.stream()
                        .filter(Command::hasReportInventory)
                        .count()
                >= 2);
    }

    @Test
    void limitsTheListingsBeforeDeletionsByTheSizeOfTheStore() throws IOException {
        for (int index = 0; index < 2000; index++) {
            Files.createFile(directory.resolve("store/a0-p0-" + index + ".rows"));
        }
        assertThat(inventory.tryCheckBeforeDeletion()).isNotNull();
        assertThat(controller.getManifest(0).getDamageList()).hasSize(1);

        controller.advanceTimestamp(1_999_999);
        assertThat(inventory.tryCheckBeforeDeletion()).isNull();
        controller.advanceTimestamp(1);
        assertThat(inventory.tryCheckBeforeDeletion()).isNotNull();
    }
}
