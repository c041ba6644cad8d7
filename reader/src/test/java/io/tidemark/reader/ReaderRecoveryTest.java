package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.PartitionBacklog;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.testsupport.FakeController;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderRecoveryTest extends ReaderFixture {
    @Test
    void restartReusesValidFilesAndReplacesCorruptOnes() throws Exception {
        long snapshotTs = cluster.writeRecords(300);
        startIndexer();
        cluster.waitUntilFlushed();
        AWAIT.until(() -> cluster.listPartitions().stream()
                .allMatch(partition -> MergePolicy.selectMerge(
                                cluster.controller.getManifest(partition).getSegmentsList(), Retention.KEEP_ALL)
                        .isEmpty()));
        startReader(Role.KEYWORD_READER);
        stopNodes();
        Path segments = directory.resolve("keyword-reader/keyword-reader/segments");
        List<String> expectedNames = FakeCluster.listFileNames(segments);
        List<Path> files = FakeCluster.listFiles(segments);
        FakeCluster.corruptFile(files.get(0));
        FakeCluster.corruptFile(files.get(1));
        Files.delete(files.get(2));
        Files.createFile(files.get(2));
        Files.createFile(segments.resolve("0/stale.rows"));
        Files.createFile(Files.createDirectory(segments.resolve("9")).resolve("stale.rows"));
        cluster.store.downloadCount.set(0);

        verifyKeywordLane(startReader(Role.KEYWORD_READER), snapshotTs);
        assertThat(cluster.store.downloadCount).hasValue(3);
        AWAIT.until(() -> FakeCluster.listFileNames(segments).equals(expectedNames));
    }

    /** While downloads fail, a reader that finds one short file in each installation never gets to the second. */
    @Test
    void restartAfterAPowerLossFindsAllShortFilesInOnePass() throws Exception {
        long snapshotTs = cluster.writeRecords(300);
        startIndexer();
        cluster.waitUntilFlushed();
        stopNodes();
        startReader(Role.KEYWORD_READER);
        stopNodes();
        List<Path> files = FakeCluster.listFiles(directory.resolve("keyword-reader/keyword-reader/segments"));
        assertThat(files).hasSizeGreaterThan(cluster.listPartitions().size());
        for (Path file : files) {
            Files.delete(file);
            Files.createFile(file);
        }
        cluster.store.isDownloadFailing = true;

        ReaderConnection reader = startLoadingReader(Role.KEYWORD_READER, cluster.listPartitions());
        AWAIT.until(() -> files.stream().noneMatch(Files::exists));

        cluster.store.isDownloadFailing = false;
        reader.waitUntilApplied(cluster.listPartitions(), snapshotTs);
        verifyKeywordLane(reader, snapshotTs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "checkpoint", ".rows"})
    void restartRestoresIntactRuns(String corruptSuffix) throws Exception {
        long snapshotTs = cluster.writeRecords(14_000);
        startReader(Role.KEYWORD_READER);
        Path runs = directory.resolve("keyword-reader/keyword-reader/runs");
        AWAIT.until(() -> FakeCluster.listFileNames(runs).stream()
                        .filter(name -> name.endsWith("checkpoint"))
                        .count()
                == 3);
        stopNodes();
        for (Path file : FakeCluster.listFiles(runs)) {
            if (file.toString().endsWith(corruptSuffix)) {
                FakeCluster.corruptFile(file);
            }
        }

        verifyKeywordLane(startReader(Role.KEYWORD_READER), snapshotTs);
        assertThat(countDeltaRows()).isEqualTo(28_000);
        AWAIT.until(() -> Files.notExists(runs.resolveSibling("previous-runs")));
    }

    @Test
    void downloadsASegmentAgainThatIsDamagedWhileItIsOpen() throws Exception {
        long snapshotTs = cluster.writeRecords(300);
        startIndexer();
        cluster.waitUntilFlushed();
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        Path file = FakeCluster.listFiles(directory.resolve("keyword-reader/keyword-reader/segments")).stream()
                .filter(path -> path.toString().endsWith(".text"))
                .findFirst()
                .orElseThrow();
        int downloadCount = cluster.store.downloadCount.get();

        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap("damage".getBytes(StandardCharsets.UTF_8)), 70);
        }

        AWAIT.until(() -> cluster.store.downloadCount.get() > downloadCount);
        reader.waitUntilApplied(cluster.listPartitions(), cluster.writeRecords(1));
        verifyKeywordLane(reader, snapshotTs);
    }

    @Test
    void objectStoreOutageOnlyGrowsTheDelta() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        cluster.store.isDownloadFailing = true;
        long snapshotTs = cluster.writeRecords(2000);
        startIndexer();
        AWAIT.until(() -> cluster.store.failureCount.get() >= 3);
        verifyKeywordLane(reader, snapshotTs);
        assertThat(countDeltaRows()).isEqualTo(4000);
        AWAIT.until(() -> reader.getProgress().getOverloadedPartitionsCount() == 3);

        cluster.store.isDownloadFailing = false;
        AWAIT.until(() -> countDeltaRows() == 0 && reader.getProgress().getOverloadedPartitionsCount() == 0);
        verifyKeywordLane(reader, snapshotTs);
        AWAIT.until(() -> FakeController.listKeys(cluster.controller.listSegments())
                .containsAll(FakeCluster.listFileNames(directory.resolve("keyword-reader/keyword-reader/segments"))));
    }

    @Test
    void continuesFromTheManifestWhenTheLogIsTruncated() throws Exception {
        startIndexer();
        cluster.writeRecords(300);
        cluster.waitUntilFlushed();
        cluster.controller.truncateLog(cluster.log.getLatestTs());
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        verifyKeywordLane(reader, cluster.writeRecords(50));
    }

    @Test
    void resubscribesAfterTheSubscriptionExpires() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        cluster.controller.truncateLog(Long.MAX_VALUE);
        long snapshotTs = cluster.writeRecords(50);
        AWAIT.until(() -> cluster.log.openSubscriptionCount.get() == 0);
        cluster.controller.truncateLog(0);
        verifyKeywordLane(reader, snapshotTs);
    }

    @Test
    void followsItsAssignment() throws Exception {
        startIndexer();
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        assignPartitions(Role.KEYWORD_READER, List.of(1));
        long snapshotTs = cluster.writeRecords(200);
        reader.waitUntilApplied(List.of(1), snapshotTs);
        AWAIT.until(() -> reader.sendRequest(createCountRequest(snapshotTs))
                .join()
                .getFailure()
                .getMessage()
                .equals("Cannot serve snapshot " + snapshotTs + ": partition 0 is not loaded on this reader"));

        assignPartitions(Role.KEYWORD_READER, cluster.listPartitions());
        reader.waitUntilApplied(cluster.listPartitions(), cluster.writeRecords(200));
        AWAIT.until(() -> cluster.log.openSubscriptionCount.get() == 2);
        verifyKeywordLane(reader, snapshotTs);
        verifyKeywordLane(reader, cluster.writeRecords(200));
    }

    private long countDeltaRows() {
        return cluster.controller.buildReport().getBacklogList().stream()
                .mapToLong(PartitionBacklog::getDeltaRowCount)
                .sum();
    }
}
