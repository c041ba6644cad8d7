package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReaderDiskSpaceTest extends ReaderFixture {
    private static final long RESERVED_BYTES = 16 << 20;

    private volatile long freeBytes = 1 << 30;

    @Test
    void reloadsAPartitionWhoseOldAndNewSegmentsDoNotFitTogether() throws Exception {
        cluster = new FakeCluster(directory, 1);
        DiskLimits.registerDirectory(
                directory.resolve("keyword-reader/keyword-reader/segments"),
                new DiskSpace(() -> freeBytes, 1 << 30, 4 * RESERVED_BYTES),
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
        freeBytes = RESERVED_BYTES + largestFileBytes - 1;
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
