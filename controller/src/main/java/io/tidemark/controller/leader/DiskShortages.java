package io.tidemark.controller.leader;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.DiskShortage;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The low disks that stop writes: that of any live log or controller node, and that of a reader whose partitions no
 * reader with space serves. Any other node with a low disk is tolerated like one that is down. The list is derived from
 * heartbeats, and is not replicated.
 */
final class DiskShortages {
    private static final List<String> RAFT_ROLES = List.of(Role.CONTROLLER.getWireName(), Role.LOG.getWireName());

    private record LanePartition(Lane lane, int partition) {}

    private List<DiskShortage> shortages = List.of();

    void recordHeartbeat(NodeReport heartbeat, Supplier<List<ClusterStatus.Node>> nodes) {
        if (!shortages.isEmpty() || findLowDisk(heartbeat).isPresent()) {
            shortages = findShortages(nodes.get().stream()
                    .filter(ClusterStatus.Node::getIsAlive)
                    .map(ClusterStatus.Node::getReport)
                    .toList());
        }
    }

    ViewUpdate addToUpdate(ViewUpdate update) {
        return shortages.isEmpty()
                ? update
                : update.toBuilder().addAllDiskShortages(shortages).build();
    }

    private static List<DiskShortage> findShortages(List<NodeReport> reports) {
        Set<LanePartition> servedWithSpace = reports.stream()
                .filter(report -> findLowDisk(report).isEmpty())
                .flatMap(DiskShortages::streamServedPartitions)
                .collect(Collectors.toSet());
        List<DiskShortage> shortages = new ArrayList<>();
        for (NodeReport report : reports) {
            findLowDisk(report).ifPresent(disk -> {
                DiskShortage.Builder shortage = DiskShortage.newBuilder()
                        .setNodeName(report.getNode().getName())
                        .setDisk(disk);
                List<Integer> partitions = streamServedPartitions(report)
                        .filter(served -> !servedWithSpace.contains(served))
                        .map(LanePartition::partition)
                        .toList();
                if (!Collections.disjoint(report.getNode().getRolesList(), RAFT_ROLES)) {
                    shortages.add(shortage.build());
                } else if (!partitions.isEmpty()) {
                    shortages.add(shortage.addAllPartitions(partitions).build());
                }
            });
        }
        return shortages;
    }

    private static Optional<DiskReport> findLowDisk(NodeReport report) {
        return report.getDisksList().stream()
                .filter(disk -> disk.getIsLow() && !disk.getIsObjectStore())
                .findAny();
    }

    private static Stream<LanePartition> streamServedPartitions(NodeReport report) {
        return report.getProgressList().stream()
                .flatMap(progress -> progress.getPartitionsList().stream()
                        .map(partition -> new LanePartition(progress.getLane(), partition)));
    }
}
