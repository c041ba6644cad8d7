package io.tidemark.broker.json;

import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;

/** What the live nodes report about their storage, for the status and the metrics. */
public final class StorageStatus {
    private record StepFailure(String nodeName, String step, String message) {}

    private final List<StepFailure> failures = new ArrayList<>();

    public StorageStatus(ClusterStatus status) {
        for (ClusterStatus.Node node : status.getNodesList()) {
            if (node.getIsAlive()) {
                NodeReport report = node.getReport();
                new TreeMap<>(report.getGarbageCollectionFailuresMap())
                        .forEach((step, message) ->
                                failures.add(new StepFailure(report.getNode().getName(), step, message)));
            }
        }
    }

    public int countGarbageCollectionFailures() {
        return failures.size();
    }

    void writeFields(JsonGenerator json) {
        Responses.writeObjects(json, "garbage_collection_failures", failures, failure -> {
            json.writeStringProperty("node", failure.nodeName());
            json.writeStringProperty("step", failure.step());
            json.writeStringProperty("message", failure.message());
        });
    }
}
