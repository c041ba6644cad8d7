package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.WriteRecord;
import io.tidemark.indexer.fake.FakeCluster;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An object whose downloads fail is not damaged, so no repair ends the failures. */
class UnreadableObjectTest extends RepairFixture {
    @Test
    void thePatchesOfItsPartitionBlockNoOtherPartition() throws Exception {
        commitOperations(Stream.of(createUpsert(0)));
        flushLog();
        wipeIndexer();
        cluster.store.isDownloadFailing = true;
        startIndexer();
        cluster.isWorkloadConditional = true;

        for (int round = 0; round < 2; round++) {
            long latestTs = cluster.writeRecords(4000);
            AWAIT.untilAsserted(
                    () -> assertThat(controller.getManifest(1).getFlushedTs()).isEqualTo(latestTs));
        }

        cluster.store.isDownloadFailing = false;
        cluster.waitUntilFlushed();
        verifyRepair();
    }

    @Test
    void aFlushDownloadsNoSegmentOfAnotherCollectionForAPatch() throws Exception {
        commitOperations(IntStream.range(0, 3000).mapToObj(RepairFixture::createUpsert));
        flushLog();
        wipeIndexer();
        cluster.store.isDownloadFailing = true;

        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(FakeCluster.COLLECTION_ID + 1)
                .addOperations(createPatch(0))
                .build());
        long latestTs = commitOperations(Stream.of(createUpsert(0)));
        startIndexer();

        AWAIT.untilAsserted(
                () -> assertThat(controller.getManifest(0).getFlushedTs()).isEqualTo(latestTs));
    }
}
