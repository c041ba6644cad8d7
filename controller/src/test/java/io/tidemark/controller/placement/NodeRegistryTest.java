package io.tidemark.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IndexerState;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NodeRegistryTest {
    private static final String NODE_NAME = "indexer-0";

    @Test
    void aSecondProcessDoesNotTakeTheNameOfALiveNode() {
        NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), () -> 0);
        var _ = registry.recordHeartbeat(createReport("successor:7000", IndexerState.INDEXER_READY), 0);
        assertThat(registry.isDegraded(NODE_NAME, Role.INDEXER)).isFalse();

        var _ = registry.recordHeartbeat(createReport("predecessor:7000", IndexerState.INDEXER_STALLED), 0);

        assertThat(registry.isDegraded(NODE_NAME, Role.INDEXER))
                .as("the state after the duplicate heartbeat")
                .isFalse();
    }

    @Test
    void aNewAddressTakesTheNameOfASilentIndexer() {
        AtomicLong nowMicros = new AtomicLong();
        NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), nowMicros::get);
        NodeReport first = createReport("first:7000", IndexerState.INDEXER_READY);
        NodeReport second = createReport("second:7000", IndexerState.INDEXER_STARTING);
        assertOwner(registry, first, first, second);
        nowMicros.set(NodeRegistry.ALIVE_TIMEOUT_MICROS + 1);
        assertOwner(registry, second, second);
        NodeReport started = createReport("second:7000", IndexerState.INDEXER_READY);
        assertOwner(registry, started, started, first);
    }

    @Test
    void aReadyProcessTakesTheNameOfAStalledIndexer() {
        NodeReport stalled = createReport("first:7000", IndexerState.INDEXER_STALLED);
        NodeReport ready = createReport("second:7000", IndexerState.INDEXER_READY);
        assertOwner(new NodeRegistry(Duration.ofSeconds(10), () -> 0), ready, stalled, ready, stalled);
    }

    @Test
    void aWorkingProcessTakesTheNameOfAStartingIndexer() {
        NodeReport starting = createReport("first:7000", IndexerState.INDEXER_STARTING);
        NodeReport ready = createReport("second:7000", IndexerState.INDEXER_READY);
        NodeReport degraded = createReport("second:7000", IndexerState.INDEXER_DEGRADED);
        assertOwner(new NodeRegistry(Duration.ofSeconds(10), () -> 0), ready, starting, ready, starting);
        assertOwner(new NodeRegistry(Duration.ofSeconds(10), () -> 0), degraded, starting, degraded, starting);
    }

    @Test
    void evidenceOfLostWritesIsNotIgnored() {
        NodeReport first = createReport("first:7000", IndexerState.INDEXER_READY);
        NodeReport second = createReport("second:7000", IndexerState.INDEXER_STALLED).toBuilder()
                .setKnowsLostWrites(true)
                .build();
        assertOwner(new NodeRegistry(Duration.ofSeconds(10), () -> 0), second, first, second, first);
    }

    @ParameterizedTest
    @EnumSource(Role.class)
    void aDuplicateOfAnyRoleIsToldToStopAndDelaysErasuresUntilItIsSilent(Role role) {
        AtomicLong nowMicros = new AtomicLong();
        NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), nowMicros::get);
        DuplicateNodes duplicates = registry.getDuplicates();
        NodeReport owner = createReport("first:7000", role);
        NodeReport duplicate = createReport("second:7000", role);

        for (; nowMicros.get() <= DuplicateNodes.CONFIRMATION_MICROS; nowMicros.addAndGet(1_000_000)) {
            assertThat(duplicates.findOwnerAddress(duplicate.getNode())).isNull();
            var _ = registry.recordHeartbeat(owner, 0);
            var _ = registry.recordHeartbeat(duplicate, 0);
            assertThat(registry.listLiveNodes(role)).containsExactly(owner.getNode());
            assertThat(duplicates.listNodes())
                    .extracting(node -> node.getReport().getNode())
                    .containsExactly(duplicate.getNode());
        }
        assertThat(duplicates.findOwnerAddress(duplicate.getNode())).isEqualTo("first:7000");
        assertThat(duplicates.findOwnerAddress(owner.getNode())).isNull();

        nowMicros.addAndGet(NodeRegistry.ALIVE_TIMEOUT_MICROS);
        assertThat(duplicates.listNodes()).isEmpty();
    }

    @Test
    void aReaderThatRestartsAtANewAddressIsNeverToldToStop() {
        AtomicLong nowMicros = new AtomicLong();
        NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), nowMicros::get);
        NodeReport restarted = createReport("second:7000", Role.KEYWORD_READER);
        var _ = registry.recordHeartbeat(createReport("first:7000", Role.KEYWORD_READER), 0);

        while (nowMicros.addAndGet(500_000) < 2 * DuplicateNodes.CONFIRMATION_MICROS) {
            var _ = registry.recordHeartbeat(restarted, 0);
            assertThat(registry.getDuplicates().findOwnerAddress(restarted.getNode()))
                    .isNull();
        }
        assertThat(registry.listLiveNodes(Role.KEYWORD_READER)).containsExactly(restarted.getNode());
        assertThat(registry.getDuplicates().listNodes()).isEmpty();
    }

    @Test
    void theOlderProcessKeepsItsNameIfADuplicateConnectsFirst() {
        NodeReport original = createReport("first:7000", IndexerState.INDEXER_READY).toBuilder()
                .setUptimeMicros(60_000_000)
                .build();
        NodeReport duplicate = createReport("second:7000", IndexerState.INDEXER_READY);
        assertOwner(new NodeRegistry(Duration.ofSeconds(10), () -> 0), original, duplicate, original, duplicate);
    }

    @Test
    void theOlderProcessDoesNotRegainANameThatItLostWhileSilent() {
        AtomicLong nowMicros = new AtomicLong();
        NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), nowMicros::get);
        NodeReport original = createReport("first:7000", IndexerState.INDEXER_READY).toBuilder()
                .setUptimeMicros(60_000_000)
                .build();
        NodeReport successor = createReport("second:7000", IndexerState.INDEXER_READY);
        assertOwner(registry, original, original);
        nowMicros.set(NodeRegistry.ALIVE_TIMEOUT_MICROS + 1);
        assertOwner(registry, successor, successor, original);
    }

    private static NodeReport createReport(String address, Role role) {
        NodeReport.Builder report = createReport(address, IndexerState.INDEXER_READY).toBuilder();
        report.getNodeBuilder().setRoles(0, role.getWireName());
        return report.build();
    }

    private static void assertOwner(NodeRegistry registry, NodeReport expected, NodeReport... heartbeats) {
        for (NodeReport heartbeat : heartbeats) {
            var _ = registry.recordHeartbeat(heartbeat, 0);
        }
        assertThat(registry.listLiveNodes(Role.INDEXER)).containsExactly(expected.getNode());
    }

    private static NodeReport createReport(String address, IndexerState state) {
        return NodeReport.newBuilder()
                .setNode(NodeInfo.newBuilder()
                        .setName(NODE_NAME)
                        .setAddress(address)
                        .addRoles(Role.INDEXER.getWireName()))
                .setIndexerState(state)
                .build();
    }
}
