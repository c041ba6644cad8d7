package io.tidemark.controller.leader;

import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.List;
import java.util.function.Supplier;

/** Tells the brokers of a live node that has seen writes which the controllers lack. It is not replicated. */
final class RollbackReports {
    private String reporterName = "";

    void recordHeartbeat(NodeReport heartbeat, Supplier<List<ClusterStatus.Node>> nodes) {
        if (!reporterName.isEmpty() || heartbeat.getKnowsLostWrites()) {
            reporterName = nodes.get().stream()
                    .filter(node -> node.getIsAlive() && node.getReport().getKnowsLostWrites())
                    .map(node -> node.getReport().getNode().getName())
                    .findFirst()
                    .orElse("");
        }
    }

    ViewUpdate addToUpdate(ViewUpdate update) {
        return reporterName.isEmpty()
                ? update
                : update.toBuilder().setRollbackReporter(reporterName).build();
    }
}
