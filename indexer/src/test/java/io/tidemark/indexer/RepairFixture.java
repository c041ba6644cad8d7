package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.checkpoint.CheckpointWriter;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real indexer and the real controller state, over a store that a test damages. */
@Timeout(120)
abstract class RepairFixture {
    /** Small, so that a rebuild has several parts and a blocked partition would fill the buffer. */
    private static final long BUFFER_BYTES = 400_000;

    @TempDir
    Path directory;

    private final List<Indexer> indexers = new ArrayList<>();
    private int nextFiller = FakeCluster.DOCUMENT_COUNT;
    FakeCluster cluster;
    StateMachineController controller;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new FakeCluster(directory, new StateMachineController(2));
        controller = (StateMachineController) cluster.controller;
        controller.changes = cluster.log.changes;
    }

    @AfterEach
    void stopIndexer() {
        indexers.forEach(Indexer::close);
        indexers.clear();
    }

    void startIndexer() throws IOException {
        controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        indexers.add(new Indexer(
                        cluster.createConfig("indexer", Role.INDEXER),
                        controller,
                        cluster.log,
                        cluster.store,
                        BUFFER_BYTES)
                .startThreads());
    }

    void wipeIndexer() throws IOException {
        stopIndexer();
        IOUtils.rm(directory.resolve("indexer"));
    }

    void truncateLog() {
        cluster.controller.truncateLog(cluster.log.getLatestTs());
    }

    /** Leaves no copy of the object, and neither the log nor an input of its merges. */
    void loseObject(SegmentInfo segment, String extension) throws IOException {
        truncateLog();
        deleteCopies();
        Files.delete(getObject(segment, extension));
        startIndexer();
    }

    /** Stops the indexer, and deletes its cache and all replaced objects. */
    void deleteCopies() throws IOException {
        wipeIndexer();
        List<String> retainedKeys = ObjectKeys.listKeys(controller.listSegments());
        cluster.store.deleteObjects(cluster.store.listKeys(ObjectKeys.PREFIX).stream()
                .filter(key -> !retainedKeys.contains(key))
                .toList());
    }

    /** Commits one request to partition 0, and returns its timestamp. */
    @CanIgnoreReturnValue
    long commitOperations(Stream<Operation.Builder> operations) {
        WriteRecord.Builder record = WriteRecord.newBuilder().setCollectionId(FakeCluster.COLLECTION_ID);
        operations.forEach(record::addOperations);
        cluster.log.commitRecord(record.build());
        return cluster.log.getLatestTs();
    }

    static Operation.Builder createUpsert(int document) {
        return createOperation(document).setText(ByteString.copyFromUtf8("ticket " + document));
    }

    static Operation.Builder createOperation(int document) {
        return Operation.newBuilder().setId(FakeCluster.getId(document));
    }

    SegmentInfo writeNewerSegment() throws Exception {
        // Merges the partition into one segment, so that the new one stays separate.
        while (listSegments().size() > 1) {
            cluster.writeRecords(300);
            waitUntilMerged();
        }
        stopIndexer();
        cluster.writeRecords(16);
        startIndexer();
        waitUntilMerged();
        assertThat(listSegments()).hasSize(2);
        return listSegments().getLast();
    }

    void mergeSegment(SegmentInfo segment) throws Exception {
        while (listSegments().contains(segment)) {
            cluster.writeRecords(300);
            waitUntilMerged();
        }
    }

    /** The indexer may have stopped before it wrote the checkpoint of its last flush. */
    void writeCheckpoint() throws IOException {
        new CheckpointWriter(controller, cluster.store, directory, Duration.ZERO, "").updateCheckpoint();
    }

    Map<Path, byte[]> copyStore() throws IOException {
        writeCheckpoint();
        Map<Path, byte[]> copy = new HashMap<>();
        for (String key : cluster.store.listKeys("")) {
            Path file = directory.resolve("store").resolve(key);
            copy.put(file, Files.readAllBytes(file));
        }
        return copy;
    }

    void restoreStore(Map<Path, byte[]> copy) throws IOException {
        cluster.store.deleteObjects(cluster.store.listKeys(""));
        for (Map.Entry<Path, byte[]> file : copy.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }

    Path getObject(SegmentInfo segment, String extension) {
        return directory.resolve("store").resolve(segment.getName() + "." + extension);
    }

    List<SegmentInfo> listSegments() {
        return MergePolicy.listOrdinarySegments(controller.getManifest(0).getSegmentsList());
    }

    long countRows() {
        return controller.listSegments().stream()
                .mapToLong(SegmentInfo::getRowCount)
                .sum();
    }

    void submitCommand(Command.Builder command) {
        controller.submitCommand(command.build()).join();
    }

    void waitUntilMerged() throws Exception {
        cluster.waitUntilFlushed();
        AWAIT.until(() -> cluster.listPartitions().stream()
                .map(partition -> controller.getManifest(partition).getSegmentsList())
                .allMatch(segments ->
                        MergePolicy.selectMerge(segments, Retention.KEEP_ALL).isEmpty()));
    }

    void waitUntilLost() throws Exception {
        AWAIT.until(() -> !listLostSegments().isEmpty());
    }

    List<SegmentInfo> listLostSegments() {
        return DamagedSegment.listSegments(controller).stream()
                .filter(DamagedSegment::isLost)
                .map(DamagedSegment::info)
                .toList();
    }

    /** Runs an indexer until it has flushed and merged the log, so that the segments do not depend on timing. */
    void flushLog() throws Exception {
        startIndexer();
        waitUntilMerged();
        stopIndexer();
    }

    boolean isStoreValid() throws IOException {
        try {
            for (SegmentInfo segment : controller.listSegments()) {
                SegmentFiles.verifyFiles(directory.resolve("store"), segment, SegmentCache.COMPONENTS);
            }
            return DamagedSegment.listSegments(controller).isEmpty();
        } catch (CorruptSegmentException _) {
            return false;
        }
    }

    void verifyRepair() throws Exception {
        AWAIT.until(this::isStoreValid);
        cluster.verifySnapshots();
    }

    /** Decreasing values of {@code fillerCount} keep the segments from being merged. */
    @CanIgnoreReturnValue
    SegmentInfo flushSegment(int fillerCount, Operation.Builder... operations) throws Exception {
        int segmentCount = listSegments().size();
        commitOperations(Stream.concat(
                Stream.of(operations),
                IntStream.range(nextFiller, nextFiller + fillerCount).mapToObj(RepairFixture::createUpsert)));
        nextFiller += fillerCount;
        flushLog();
        assertThat(listSegments()).hasSize(segmentCount + 1);
        return listSegments().getLast();
    }

    void repairRestoredCopy(Map<Path, byte[]> copy) throws IOException {
        wipeIndexer();
        restoreStore(copy);
        startIndexer();
        AWAIT.until(() -> isStoreValid() || !listLostSegments().isEmpty());
    }

    static Operation.Builder createPatch(int document) {
        return createOperation(document).setIsPatch(true);
    }

    /** Makes a merge replace {@code segment}, which has at most 3,000 rows, without changing a document that tests read. */
    void mergeWithFillers(SegmentInfo segment) throws Exception {
        commitOperations(IntStream.range(nextFiller, nextFiller + 1000).mapToObj(RepairFixture::createUpsert));
        nextFiller += 1000;
        flushLog();
        assertThat(listSegments()).doesNotContain(segment);
    }
}
