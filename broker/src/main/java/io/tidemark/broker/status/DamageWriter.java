package io.tidemark.broker.status;

import static io.tidemark.broker.json.JsonArrays.writeStrings;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;

/** Writes damaged objects, and what the loss of their segments covers. */
public final class DamageWriter {
    private DamageWriter() {}

    static void writeDamagedObjects(JsonGenerator json, ClusterView view) {
        json.writeArrayPropertyStart("damaged_objects");
        for (DamagedSegment segment : DamagedSegment.listSegments(view)) {
            for (DamagedObject object : segment.damage().getObjectsList()) {
                json.writeStartObject();
                json.writeStringProperty("key", object.getKey());
                json.writeNumberProperty("partition", segment.partition());
                writeState(json, segment);
                json.writeStringProperty("reason", object.getReason());
                json.writeEndObject();
            }
        }
        json.writeEndArray();
    }

    public static JsonBody describeLosses(List<DamagedSegment> segments, ClusterView view, ClusterStatus status) {
        Set<String> liveNodes = status.getNodesList().stream()
                .filter(ClusterStatus.Node::getIsAlive)
                .map(node -> node.getReport().getNode().getName())
                .collect(Collectors.toSet());
        return json -> Responses.writeObjects(json, "losses", segments, segment -> {
            SegmentInfo info = segment.info();
            json.writeStringProperty("segment", info.getName());
            json.writeNumberProperty("partition", segment.partition());
            writeState(json, segment);
            json.writeNumberProperty("after_ts", info.getAfterTs());
            json.writeNumberProperty("through_ts", info.getThroughTs());
            json.writeNumberProperty("row_count", info.getRowCount());
            json.writeBooleanProperty("history_only", segment.isHistory());
            json.writeNumberProperty(
                    "older_row_count",
                    segment.listUnresolvedSegments(view.getManifest(segment.partition())).stream()
                            .mapToLong(SegmentInfo::getRowCount)
                            .sum());
            writeStrings(
                    json,
                    "collections",
                    segment.streamCollections(view)
                            .filter(collection -> PartialRepairs.isSegmentNeeded(
                                    view.getManifest(segment.partition()), collection.getId(), info))
                            .map(Collection::getName)
                            .toList());
            writeStrings(
                    json,
                    "stopped_nodes",
                    Stream.concat(
                                    view.getAssignments().stream()
                                            .filter(assignment -> assignment
                                                    .getPartitionsList()
                                                    .contains(segment.partition()))
                                            .map(assignment ->
                                                    assignment.getNode().getName()),
                                    // A node that was replaced while it was stopped still has its files.
                                    status.getCacheNodesList().stream())
                            .filter(name -> !liveNodes.contains(name))
                            .distinct()
                            .toList());
        });
    }

    private static void writeState(JsonGenerator json, DamagedSegment segment) {
        json.writeStringProperty("state", segment.isLost() ? "lost" : "repairing");
    }
}
