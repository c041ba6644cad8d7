package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.testsupport.FakeController;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderErasureTest extends ReaderFixture {
    private volatile ErasurePlan plan = ErasurePlan.getDefaultInstance();
    private volatile boolean isPlanRead;

    @Test
    void aRestartedReaderConfirmsACleanupThatBeganBeforeItsAssignment() throws Exception {
        cluster = new FakeCluster(directory, new FakeController(1, FakeCluster.START_TS) {
            @Override
            public ErasurePlan getErasurePlan() {
                isPlanRead = true;
                return plan;
            }
        });
        cluster.writeRecords(10);
        startIndexer();
        cluster.waitUntilFlushed();
        var _ = startReader(Role.KEYWORD_READER);
        stopNodes();

        plan = ErasurePlan.newBuilder().addCleanupTimestamps(1).build();
        isPlanRead = false;
        var _ = startLoadingReader(Role.KEYWORD_READER, List.of());
        AWAIT.until(() -> isPlanRead);
        assignPartitions(Role.KEYWORD_READER, cluster.listPartitions());

        AWAIT.until(() -> cluster.controller.buildReport().getCleanedTsOrDefault("keyword-reader", 0) > 0);
    }
}
