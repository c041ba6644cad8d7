package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.testsupport.FakeController;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderDiskSpaceTest extends ReaderFixture {
    private static final long TURN_MICROS = 20_000_000;
    private static final NodeInfo PEER =
            NodeInfo.newBuilder().setName("peer").addRoles("keyword-reader").build();

    private volatile long freeBytes = 1 << 30;
    private volatile boolean isPeerAlive;

    @ParameterizedTest
    @CsvSource({"false, 16777216", "true, 16777216", "false, 1"})
    void reloadsAPartitionWhoseOldAndNewSegmentsDoNotFitTogether(boolean hasPeer, long reservedBytes) throws Exception {
        cluster = new FakeCluster(directory, new FakeController(1, FakeCluster.START_TS) {
            @Override
            public CompletableFuture<ClusterStatus> getStatus() {
                NodeReport.Builder report = NodeReport.newBuilder()
                        .setNode(PEER)
                        .addProgress(PartitionProgress.newBuilder()
                                .addPartitions(0)
                                .setAppliedTs(getLatestCut().getTs()));
                return super.getStatus()
                        .thenApply(status -> status.toBuilder()
                                .addNodes(ClusterStatus.Node.newBuilder()
                                        .setIsAlive(isPeerAlive)
                                        .setReport(report))
                                .build());
            }
        });
        DiskLimits.registerDirectory(
                directory.resolve("keyword-reader/keyword-reader/segments"),
                new DiskSpace(() -> freeBytes, 1 << 30, 4 * reservedBytes),
                null);
        cluster.writeRecords(200);
        startIndexer();
        waitUntilMerged();
        ReaderConnection reader = startReader(Role.KEYWORD_READER);

        freeBytes = 0;
        long snapshotTs = cluster.writeRecords(100);
        waitUntilMerged();
        reader.waitUntilApplied(cluster.listPartitions(), snapshotTs);
        verifyKeywordLane(reader, snapshotTs);

        long largestFileBytes = SegmentFiles.listRequiredFiles(
                        cluster.controller.listSegments().getFirst(),
                        ReaderLane.fromRoles(Set.of(Role.KEYWORD_READER)).components())
                .stream()
                .mapToLong(SegmentFile::getSizeBytes)
                .max()
                .orElseThrow();
        if (hasPeer) {
            cluster.controller.assignments = Stream.concat(
                            cluster.controller.assignments.stream(),
                            Stream.of(Assignment.newBuilder()
                                    .setNode(PEER)
                                    .setRole(PEER.getRoles(0))
                                    .addPartitions(0)
                                    .build()))
                    .toList();
        }
        freeBytes = reservedBytes + largestFileBytes - 1;
        if (hasPeer) {
            AWAIT.during(Duration.ofSeconds(2))
                    .until(() -> cluster.controller.buildReport().getProgressCount() == 1);
            isPeerAlive = true;
            cluster.controller.advanceTimestamp(2 * TURN_MICROS);
        }
        AWAIT.until(() -> cluster.controller.buildReport().getProgressCount() == 0);
        // Closing the replica has freed its old segments.
        freeBytes = 1 << 30;
        reader.waitUntilApplied(cluster.listPartitions(), cluster.writeRecords(1));
        verifyKeywordLane(reader, snapshotTs);
    }

    private void waitUntilMerged() throws Exception {
        cluster.waitUntilFlushed();
        AWAIT.until(() -> MergePolicy.selectMerge(cluster.controller.listSegments(), Retention.KEEP_ALL)
                .isEmpty());
    }
}
