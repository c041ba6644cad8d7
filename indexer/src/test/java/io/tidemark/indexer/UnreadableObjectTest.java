package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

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
}
