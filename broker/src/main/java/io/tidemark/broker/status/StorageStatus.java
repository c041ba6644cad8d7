package io.tidemark.broker.status;

import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.broker.json.Responses;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;

/** What the live nodes report about their storage, for the status and the metrics. */
public final class StorageStatus {
    private record StepFailure(String nodeName, String step, String message) {}

    /** @param kind {@code data} or {@code object_store} */
    public record NodeDisk(String nodeName, String kind, DiskReport report) {}

    private final List<NodeDisk> disks = new ArrayList<>();
    private final List<StepFailure> failures = new ArrayList<>();

    public StorageStatus(ClusterStatus status) {
        for (ClusterStatus.Node node : status.getNodesList()) {
            if (node.getIsAlive()) {
                NodeReport report = node.getReport();
                for (DiskReport disk : report.getDisksList()) {
                    disks.add(new NodeDisk(
                            report.getNode().getName(), disk.getIsObjectStore() ? "object_store" : "data", disk));
                }
                new TreeMap<>(report.getGarbageCollectionFailuresMap())
                        .forEach((step, message) ->
                                failures.add(new StepFailure(report.getNode().getName(), step, message)));
            }
        }
    }

    public int countGarbageCollectionFailures() {
        return failures.size();
    }

    public List<NodeDisk> listDisks() {
        return disks;
    }

    void writeFields(JsonGenerator json) {
        Responses.writeObjects(json, "disks", disks, disk -> {
            json.writeStringProperty("node", disk.nodeName());
            json.writeStringProperty("kind", disk.kind());
            json.writeNumberProperty("total_bytes", disk.report().getTotalBytes());
            json.writeNumberProperty("free_bytes", disk.report().getFreeBytes());
            json.writeNumberProperty("min_free_bytes", disk.report().getMinFreeBytes());
            json.writeBooleanProperty("low", disk.report().getIsLow());
        });
        Responses.writeObjects(json, "garbage_collection_failures", failures, failure -> {
            json.writeStringProperty("node", failure.nodeName());
            json.writeStringProperty("step", failure.step());
            json.writeStringProperty("message", failure.message());
        });
    }
}
