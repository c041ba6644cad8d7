package io.tidemark.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IndexerState;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeRegistryTest {
    private static final String NODE_NAME = "indexer-0";

    @Test
    @ExpectedFailure(bug = "returned_indexer_stops_flushes", message = "the state after the duplicate heartbeat")
    void aSecondProcessDoesNotTakeTheNameOfALiveNode() {
        NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), () -> 0);
        var _ = registry.recordHeartbeat(createReport("successor:7000", IndexerState.INDEXER_READY), 0);
        assertThat(registry.isDegraded(NODE_NAME, Role.INDEXER)).isFalse();

        var _ = registry.recordHeartbeat(createReport("predecessor:7000", IndexerState.INDEXER_STALLED), 0);

        assertThat(registry.isDegraded(NODE_NAME, Role.INDEXER))
                .as("the state after the duplicate heartbeat")
                .isFalse();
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
