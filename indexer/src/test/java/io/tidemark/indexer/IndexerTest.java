package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.node.NodeConfig;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexerTest {
    private static final long LARGE_BUFFER_BYTES = 1 << 24;

    @TempDir
    Path directory;

    private final List<Indexer> indexers = new ArrayList<>();
    private FakeCluster cluster;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new FakeCluster(directory, 3);
    }

    @AfterEach
    void closeIndexers() {
        indexers.forEach(Indexer::close);
        indexers.clear();
    }

    @Test
    void flushesMergesAndDeletesGarbage() throws Exception {
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(4);
        verifySteadyState("indexer");
        assertThat(cluster.controller.commands).anyMatch(Command::hasConfirmDeletion);
        assertThat(cluster.store.downloadCount).hasValue(0);
    }

    @Test
    void resolvesPatchesAndVersionsAlsoAfterLosingItsDisk() throws Exception {
        cluster.isWorkloadConditional = true;
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(8);
        verifySteadyState("indexer");
        assertThat(cluster.store.downloadCount).hasValue(0);

        closeIndexers();
        startIndexer("replacement", LARGE_BUFFER_BYTES);
        writeRounds(4);
        verifySteadyState("replacement");
    }

    @Test
    void versionsNeedOnlyTheRowsFilesOfOlderSegments() throws Exception {
        cluster.isWorkloadConditional = true;
        cluster.omitsPatches = true;
        WriteRecord.Builder load = WriteRecord.newBuilder().setCollectionId(FakeCluster.COLLECTION_ID);
        for (int document = 0; document < 3000; document++) {
            load.addOperationsBuilder()
                    .setId(FakeCluster.getId(document))
                    .setPartition(cluster.getPartition(document))
                    .setIsDelete(true)
                    .setVersion(document % 20);
        }
        cluster.log.commitRecord(load.build());
        cluster.writeRecords(300);
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        verifySteadyState("indexer");
        closeIndexers();
        List<String> olderKeys = FakeController.listKeys(cluster.controller.listSegments());

        cluster.writeRecords(10);
        startIndexer("replacement", LARGE_BUFFER_BYTES);
        verifySteadyState("replacement");
        assertThat(FakeCluster.listFileNames(directory.resolve("replacement")))
                .filteredOn(olderKeys::contains)
                .isNotEmpty()
                .allMatch(key -> key.endsWith(".rows"));
    }

    @Test
    void onlyTheProcessAtTheAssignedAddressUsesAName() throws Exception {
        NodeConfig first = cluster.createConfig("indexer", Role.INDEXER);
        NodeConfig second = new FakeCluster(directory.resolve("second"), 3).createConfig("indexer", Role.INDEXER);
        for (NodeConfig config : List.of(first, second)) {
            indexers.add(new Indexer(config, cluster.controller, cluster.log, cluster.store, LARGE_BUFFER_BYTES)
                    .startThreads());
        }
        for (NodeConfig owner : List.of(first, second, first)) {
            cluster.controller.commands.clear();
            cluster.controller.assignments = List.of(Assignment.newBuilder()
                    .setNode(owner.toNodeInfo())
                    .setRole(Role.INDEXER.getWireName())
                    .addAllPartitions(cluster.listPartitions())
                    .build());
            AWAIT.until(() -> cluster.controller.commands.stream().anyMatch(Command::hasBeginAttempt));
            writeRounds(2);
            verifySteadyState(owner.equals(first) ? "indexer" : "second/indexer");
            assertThat(cluster.controller.commands)
                    .filteredOn(Command::hasBeginAttempt)
                    .hasSize(1);
        }
    }

    /** Each process may begin one attempt. A third attempt follows a rejected flush, and aborts the other process's attempt. */
    @Test
    void processesWithOneNameAndAddressDoNotAbortEachOthersFlushes() throws Exception {
        NodeConfig first = cluster.createConfig("indexer", Role.INDEXER);
        NodeConfig second = new NodeConfig(
                first.name(),
                first.roles(),
                first.zone(),
                first.host(),
                first.rpcPort(),
                first.httpPort(),
                directory.resolve("second"),
                first.controllers(),
                first.objectStore(),
                first.partitionCount(),
                first.settings());
        cluster.controller.assignments = List.of(Assignment.newBuilder()
                .setNode(first.toNodeInfo())
                .setRole(Role.INDEXER.getWireName())
                .addAllPartitions(cluster.listPartitions())
                .build());
        for (NodeConfig config : List.of(first, second)) {
            indexers.add(new Indexer(config, cluster.controller, cluster.log, cluster.store, LARGE_BUFFER_BYTES)
                    .startThreads());
        }

        for (int round = 0; round < 100; round++) {
            writeRounds(1);
            assertThat(cluster.controller.commands)
                    .filteredOn(Command::hasBeginAttempt)
                    .as("the attempts of two processes after round %d", round)
                    .hasSizeLessThanOrEqualTo(2);
        }
    }

    @Test
    void advancesIdlePartitionsInOneCommand() throws Exception {
        cluster = new FakeCluster(directory, 200);
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        cluster.waitUntilFlushed();
        assertThat(cluster.controller.commands.stream().filter(Command::hasEditManifests))
                .hasSize(1);
        assertThat(cluster.store.listKeys(ObjectKeys.PREFIX)).isEmpty();
    }

    @Test
    void leavesTheBacklogInTheLogWhilePaused() throws Exception {
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(1);
        cluster.controller.isIndexingPaused = true;
        AWAIT.until(() -> cluster.log.openSubscriptionCount.get() == 0);
        long flushedTs = cluster.controller.getManifest(0).getFlushedTs();
        cluster.writeRecords(500);
        assertThat(cluster.controller.getManifest(0).getFlushedTs()).isEqualTo(flushedTs);

        cluster.controller.isIndexingPaused = false;
        verifySteadyState("indexer");
    }

    @Test
    void flushesAPublicationWhilePaused() throws Exception {
        cluster.controller.isIndexingPaused = true;
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        cluster.writeRecords(10);
        var _ = cluster.controller.createCollection("source", 1);
        long publishedTs =
                cluster.controller.publishCollection("source", "tickets").getPublishedTs();
        cluster.controller.advanceTimestamp(TimeUnit.MINUTES.toMicros(1));

        AWAIT.until(() -> cluster.listPartitions().stream()
                .allMatch(partition -> cluster.controller.getManifest(partition).getFlushedTs() >= publishedTs));
        AWAIT.until(() -> cluster.log.openSubscriptionCount.get() == 0);
    }

    @Test
    void boundsItsBufferDuringAnObjectStoreOutage() throws Exception {
        cluster.store.isUploadFailing = true;
        cluster.writeRecords(1000);
        startIndexer("indexer", 100_000);
        AWAIT.until(() -> cluster.store.failureCount.get() >= 6);
        assertThat(cluster.log.deliveredMutationCount).hasValueLessThan(600);
        assertThat(cluster.controller.listSegments()).isEmpty();

        cluster.store.isUploadFailing = false;
        verifySteadyState("indexer");
    }

    @Test
    void retriesWhileItsDirectoryIsUnwritable() throws Exception {
        Path blocker = Files.createFile(
                Files.createDirectories(directory.resolve("indexer/indexer")).resolve("1"));
        long latestTs = cluster.writeRecords(100);
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        AWAIT.until(() -> cluster.controller.getManifest(2).getFlushedTs() == latestTs);
        assertThat(cluster.controller.getManifest(1).getSegmentsList()).isEmpty();

        Files.delete(blocker);
        verifySteadyState("indexer");
    }

    @Test
    void keepsObjectsOfAnEditWithUnknownOutcome() throws Exception {
        cluster.controller.lostReplyCount.set(3);
        cluster.writeRecords(100);
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(4);
        verifySteadyState("indexer");
        assertThat(cluster.controller.lostReplyCount).hasValue(0);
    }

    @Test
    void beginsANewAttemptAfterItIsFenced() throws Exception {
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(1);
        cluster.controller.abortAttempts();
        writeRounds(2);
        verifySteadyState("indexer");
    }

    @Test
    void handsPartitionsToAReplacement() throws Exception {
        startIndexer("first", LARGE_BUFFER_BYTES);
        writeRounds(2);
        cluster.writeRecords(100);
        cluster.controller.abortAttempts();
        startIndexer("second", LARGE_BUFFER_BYTES);
        writeRounds(2);
        verifySteadyState("second");
        AWAIT.until(() -> FakeCluster.listFiles(directory.resolve("first")).isEmpty());
    }

    @Test
    void replacesCorruptCachedFilesAndDeletesOrphansAfterARestart() throws Exception {
        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(1);
        verifySteadyState("indexer");
        closeIndexers();
        Path cachedFile = FakeCluster.listFiles(directory.resolve("indexer")).getFirst();
        cluster.store.putObjects(Map.of("a1-p0-999.rows", cachedFile));
        FakeCluster.corruptFile(cachedFile);

        startIndexer("indexer", LARGE_BUFFER_BYTES);
        writeRounds(1);
        verifySteadyState("indexer");
        assertThat(cluster.store.downloadCount).hasValue(1);
    }

    private void startIndexer(String name, long maxBufferBytes) throws IOException {
        NodeConfig config = cluster.createConfig(name, Role.INDEXER);
        cluster.controller.assignPartitions(Role.INDEXER, name, cluster.listPartitions());
        indexers.add(
                new Indexer(config, cluster.controller, cluster.log, cluster.store, maxBufferBytes).startThreads());
    }

    private void writeRounds(int roundCount) throws Exception {
        for (int round = 0; round < roundCount; round++) {
            cluster.writeRecords(100);
            cluster.waitUntilFlushed();
        }
    }

    /** The store and the cache hold exactly the manifests' files, and those serve old and new snapshots. */
    private void verifySteadyState(String indexerName) throws Exception {
        FakeController controller = cluster.controller;
        cluster.waitUntilFlushed();
        AWAIT.until(() -> cluster.listPartitions().stream()
                .allMatch(partition -> MergePolicy.selectMerge(
                                controller.getManifest(partition).getSegmentsList(), Retention.KEEP_ALL)
                        .isEmpty()));
        List<String> expectedKeys = FakeController.listKeys(controller.listSegments());
        AWAIT.until(() -> cluster.store.listKeys(ObjectKeys.PREFIX).equals(expectedKeys));
        AWAIT.until(() -> expectedKeys.containsAll(FakeCluster.listFileNames(directory.resolve(indexerName))));
        cluster.verifySnapshots();
    }
}
