package io.tidemark.indexer;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.gc.StoreInventory;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ErasureHoldTest extends RepairFixture {
    private static final Settings SETTINGS = Settings.parseOverrides(Map.of());

    @Test
    void thePassOfAnErasureKeepsTheSegmentsOfHeldCheckpoints() throws Exception {
        SegmentInfo segment = flushSegment(100);
        List<String> keys = ObjectKeys.listKeys(List.of(segment));
        cluster.store.deleteObjects(Checkpoints.listKeys(cluster.store));
        writeCheckpoint();
        mergeWithFillers(segment);
        controller.snapshotRetentionMicros = 0;

        runErasurePass(Duration.ofMinutes(2));

        assertThat(controller.getGarbage(false).join().getObjectKeysList()).containsAll(keys);
        assertThat(cluster.store.listKeys("")).containsAll(keys);

        runErasurePass(SETTINGS.computeStoreCopyHold().plusMinutes(1));

        assertThat(cluster.store.listKeys("")).doesNotContainAnyElementsOf(keys);
    }

    private void runErasurePass(Duration elapsedTime) throws IOException {
        controller.advanceTimestamp(TimeUnit.MICROSECONDS.convert(elapsedTime));
        submitCommand(
                Command.newBuilder().setBeginAttempt(BeginAttempt.newBuilder().setNodeName("indexer")));
        NodeConfig base = cluster.createConfig("indexer", Role.INDEXER);
        NodeConfig config = new NodeConfig(
                base.name(),
                base.roles(),
                base.zone(),
                base.host(),
                base.rpcPort(),
                base.httpPort(),
                base.dataDirectory(),
                base.controllers(),
                base.objectStore(),
                base.partitionCount(),
                SETTINGS);
        StoreInventory inventory =
                new StoreInventory(config, controller, cluster.store, new VerifiedStore(cluster.store, controller));
        GarbageCollector collector = new GarbageCollector(config, controller, cluster.store, inventory);
        collector.updateCheckpoint();
        collector.start();
        try {
            AWAIT.until(collector.requestOrphanScan(_ -> true)::isDone);
        } finally {
            collector.close();
        }
    }
}
