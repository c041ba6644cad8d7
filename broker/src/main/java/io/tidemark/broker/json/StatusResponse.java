package io.tidemark.broker.json;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.node.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.PartitionBacklog;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.broker.fanout.ReaderPool;
import io.tidemark.broker.fanout.ReplicaSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/** The body of {@code GET /v1/status}. It calls no reader, so it is available while they are down. */
public final class StatusResponse implements JsonBody {
    private static final long LAGGING_THRESHOLD_MS = 1_000;

    private final ClusterStatus status;
    private final ClusterView view;
    private final List<PartitionStatus> partitions;
    private final long[] deltaRowCounts;

    public StatusResponse(ClusterStatus status, ClusterView view, ReaderPool readers) {
        this.status = status;
        this.view = view;
        this.partitions = IntStream.range(0, view.getPartitionCount())
                .mapToObj(partition -> new PartitionStatus(
                        partition,
                        readers.getReplicaSet(Lane.KEYWORD, partition).getReportedTs(),
                        readers.getReplicaSet(Lane.VECTOR, partition).getReportedTs()))
                .toList();
        // Every replica reports the same backlog, give or take its lag.
        this.deltaRowCounts = new long[view.getPartitionCount()];
        for (ClusterStatus.Node node : status.getNodesList()) {
            for (PartitionBacklog backlog : node.getReport().getBacklogList()) {
                if (node.getIsAlive()) {
                    int partition = backlog.getPartition();
                    deltaRowCounts[partition] = Math.max(deltaRowCounts[partition], backlog.getDeltaRowCount());
                }
            }
        }
    }

    @Override
    public void writeFields(JsonGenerator json) {
        List<PartitionStatus> slowestFirst = partitions.stream()
                .sorted(Comparator.comparingLong(PartitionStatus::getWatermarkTs))
                .toList();
        json.writeNumberProperty("watermark_ts", slowestFirst.getFirst().getWatermarkTs());
        json.writeNumberProperty("latest_ts", status.getLatestTs());
        json.writeNumberProperty("gc_horizon_ts", view.getGcHorizonTs());
        json.writeNumberProperty("manifest_version", status.getManifestVersion());
        json.writeNumberProperty(
                "delta_row_count", Arrays.stream(deltaRowCounts).sum());
        json.writeNumberProperty("segment_count", status.getSegmentCount());
        json.writeNumberProperty("merge_count", status.getMergeCount());
        json.writeNumberProperty("deleted_file_count", status.getDeletedFileCount());
        json.writeNumberProperty("pin_count", status.getPinsCount());
        json.writeNumberProperty("partition_count", partitions.size());
        json.writeBooleanProperty("indexing_paused", view.isIndexingPaused());
        Responses.writeObjects(
                json,
                "lagging_partitions",
                slowestFirst.stream()
                        .filter(partition -> getLagMs(partition) > LAGGING_THRESHOLD_MS)
                        .toList(),
                partition -> {
                    json.writeNumberProperty("partition", partition.index());
                    json.writeStringProperty("lane", ReplicaSet.getLaneName(partition.getSlowerLane()));
                    writeLag(json, partition);
                });
        Responses.writeObjects(json, "partitions", partitions, partition -> writePartition(json, partition));
        Responses.writeObjects(json, "nodes", status.getNodesList(), node -> writeNode(json, node));
    }

    private void writePartition(JsonGenerator json, PartitionStatus partition) {
        PartitionManifest manifest = view.getManifest(partition.index());
        json.writeNumberProperty("partition", partition.index());
        writeLag(json, partition);
        json.writeNumberProperty("keyword_applied_ts", partition.keywordTs());
        json.writeNumberProperty("vector_applied_ts", partition.vectorTs());
        json.writeNumberProperty("flushed_ts", manifest.getFlushedTs());
        json.writeNumberProperty("delta_row_count", deltaRowCounts[partition.index()]);
        json.writeNumberProperty("segment_count", manifest.getSegmentsCount());
        writeReaderNames(json, "keyword_readers", Role.KEYWORD_READER, partition.index());
        writeReaderNames(json, "vector_readers", Role.VECTOR_READER, partition.index());
    }

    private void writeReaderNames(JsonGenerator json, String fieldName, Role role, int partition) {
        json.writeArrayPropertyStart(fieldName);
        for (Assignment assignment : view.getAssignments()) {
            if (assignment.getRole().equals(role.getWireName())
                    && assignment.getPartitionsList().contains(partition)) {
                json.writeString(assignment.getNode().getName());
            }
        }
        json.writeEndArray();
    }

    private void writeLag(JsonGenerator json, PartitionStatus partition) {
        if (partition.getWatermarkTs() == 0) {
            json.writeNullProperty("lag_ms");
        } else {
            json.writeNumberProperty("lag_ms", getLagMs(partition));
        }
    }

    private long getLagMs(PartitionStatus partition) {
        return TimeUnit.MICROSECONDS.toMillis(Math.max(0, status.getLatestTs() - partition.getWatermarkTs()));
    }

    private static void writeNode(JsonGenerator json, ClusterStatus.Node node) {
        NodeInfo info = node.getReport().getNode();
        json.writeStringProperty("name", info.getName());
        json.writeStringProperty("address", info.getAddress());
        json.writeStringProperty("zone", info.getZone());
        json.writeArrayPropertyStart("roles");
        info.getRolesList().forEach(json::writeString);
        json.writeEndArray();
        json.writeBooleanProperty("alive", node.getIsAlive());
        List<PartitionProgress> progress = node.getReport().getProgressList();
        json.writeNumberProperty(
                "served_partition_count",
                progress.stream()
                        .mapToInt(PartitionProgress::getPartitionsCount)
                        .sum());
        json.writeNumberProperty(
                "applied_ts",
                progress.stream()
                        .mapToLong(PartitionProgress::getAppliedTs)
                        .min()
                        .orElse(0));
    }

    private record PartitionStatus(int index, long keywordTs, long vectorTs) {
        long getWatermarkTs() {
            return Math.min(keywordTs, vectorTs);
        }

        Lane getSlowerLane() {
            return keywordTs <= vectorTs ? Lane.KEYWORD : Lane.VECTOR;
        }
    }
}
