package io.tidemark.indexer.repair;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.indexer.Indexer;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.node.NodeConfig;
import io.tidemark.testsupport.FakeController;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreScrubberTest {
    @Test
    void separatesAnObjectFromALinkedCacheFile(@TempDir Path directory) throws Exception {
        FakeCluster cluster = new FakeCluster(directory, 1);
        cluster.controller.assignPartitions(Role.INDEXER, "indexer", cluster.listPartitions());
        cluster.writeRecords(1);
        NodeConfig config = cluster.createConfig("indexer", Role.INDEXER);
        try (Indexer _ = new Indexer(config, cluster.controller, cluster.log, cluster.store, 1 << 24).startThreads()) {
            cluster.waitUntilFlushed();
            String key =
                    FakeController.listKeys(cluster.controller.listSegments()).getFirst();
            Path object = directory.resolve("store", key);
            Path cachedFile = Files.createLink(directory.resolve(key), object);

            AWAIT.until(() -> !Files.isSameFile(object, cachedFile));

            assertThat(object).hasSameBinaryContentAs(cachedFile);
        }
    }
}
