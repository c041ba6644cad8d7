package io.tidemark.controller.leader;

import io.tidemark.api.node.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.controller.proto.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Computes the next placement of one role. A move has two steps: add a replica, then remove the surplus one when enough
 * replicas are caught up. Moves in progress are inferred from the placement, so a new leader continues them.
 */
final class PlacementPlanner {
    /** When every reader lags, more replicas only add load. */
    private static final int MAX_LIVE_REPLICA_FACTOR = 2;

    private final Role role;
    private final int replicaCount;
    private final NodeRegistry registry;
    private final Map<String, Host> hostsByName = new TreeMap<>();
    private final List<Host> liveHosts = new ArrayList<>();
    private final List<Map<Host, ReplicaHealth>> replicasByPartition = new ArrayList<>();

    private static final class Host {
        NodeInfo node;
        /** The number of partitions that remain here once the moves in progress are complete. */
        int load;

        boolean hasLaggedRecently;

        Host(NodeInfo node) {
            this.node = node;
        }
    }

    static Placement planPlacement(Placement current, int partitionCount, int replicaCount, NodeRegistry registry) {
        Placement.Builder placement = Placement.newBuilder();
        for (Role role : List.of(Role.INDEXER, Role.KEYWORD_READER, Role.VECTOR_READER)) {
            PlacementPlanner planner = new PlacementPlanner(role, role == Role.INDEXER ? 1 : replicaCount, registry);
            planner.loadPlacement(current, partitionCount);
            placement.addAllAssignments(planner.planAssignments());
        }
        return placement.build();
    }

    private PlacementPlanner(Role role, int replicaCount, NodeRegistry registry) {
        this.role = role;
        this.replicaCount = replicaCount;
        this.registry = registry;
    }

    private void loadPlacement(Placement current, int partitionCount) {
        for (int partition = 0; partition < partitionCount; partition++) {
            replicasByPartition.add(new LinkedHashMap<>());
        }
        for (Assignment assignment : current.getAssignmentsList()) {
            if (assignment.getRole().equals(role.getWireName())) {
                Host host = updateHost(assignment.getNode());
                assignment.getPartitionsList().forEach(partition -> addReplica(partition, host));
            }
        }
        registry.listLiveNodes(role).forEach(node -> liveHosts.add(updateHost(node)));
    }

    private List<Assignment> planAssignments() {
        int partitionCount = replicasByPartition.size();
        List<List<Host>> surplusByPartition = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            addMissingReplicas(partition);
            surplusByPartition.add(selectSurplusReplicas(partition));
        }
        Map<Host, Assignment.Builder> assignments = new HashMap<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            List<Host> surplus = surplusByPartition.get(partition);
            startMove(partition).ifPresent(surplus::add);
            removeReplacedReplicas(partition, surplus);
            for (Host host : replicasByPartition.get(partition).keySet()) {
                assignments
                        .computeIfAbsent(
                                host,
                                _ -> Assignment.newBuilder().setNode(host.node).setRole(role.getWireName()))
                        .addPartitions(partition);
            }
        }
        return hostsByName.values().stream()
                .map(assignments::get)
                .filter(Objects::nonNull)
                .map(Assignment.Builder::build)
                .toList();
    }

    private void addMissingReplicas(int partition) {
        while (listHosts(partition, health -> !health.isFailed()).size() < replicaCount
                && listHosts(partition, health -> health != ReplicaHealth.DEAD).size()
                        < MAX_LIVE_REPLICA_FACTOR * replicaCount) {
            Optional<Host> spare = findSpareHost(partition, listHosts(partition, health -> !health.isFailed()));
            if (spare.isEmpty()) {
                return;
            }
            addReplica(partition, spare.get());
        }
    }

    /** Returns the working replicas beyond {@code replicaCount}. One that is not caught up is a move's destination. */
    private List<Host> selectSurplusReplicas(int partition) {
        List<Host> hosts = listHosts(partition, health -> !health.isFailed());
        List<Host> candidates = listHosts(partition, health -> health == ReplicaHealth.CAUGHT_UP);
        List<Host> surplus = new ArrayList<>();
        while (hosts.size() > replicaCount && !candidates.isEmpty()) {
            Host host = Collections.max(candidates, orderByCost(hosts));
            hosts.remove(host);
            candidates.remove(host);
            host.load--;
            surplus.add(host);
        }
        return surplus;
    }

    /** Adds a replica if that improves the zone spread or the balance, and returns the host that it will replace. */
    private Optional<Host> startMove(int partition) {
        List<Host> hosts = listHosts(partition, health -> health == ReplicaHealth.CAUGHT_UP);
        if (hosts.size() != replicaCount || replicasByPartition.get(partition).size() != replicaCount) {
            return Optional.empty();
        }
        Host source = Collections.max(hosts, orderByCost(hosts));
        hosts.remove(source);
        Host destination = findSpareHost(partition, hosts).orElse(source);
        int zoneGain = countZonePeers(source, hosts) - countZonePeers(destination, hosts);
        if (destination.hasLaggedRecently || zoneGain < 0 || (zoneGain == 0 && source.load - destination.load < 2)) {
            return Optional.empty();
        }
        addReplica(partition, destination);
        source.load--;
        return Optional.of(source);
    }

    private void removeReplacedReplicas(int partition, List<Host> surplus) {
        List<Host> remaining = listHosts(partition, health -> health == ReplicaHealth.CAUGHT_UP);
        remaining.removeAll(surplus);
        if (remaining.size() >= replicaCount) {
            List<Host> replaced = listHosts(partition, ReplicaHealth::isFailed);
            replaced.addAll(surplus);
            for (Host host : replaced) {
                replicasByPartition.get(partition).remove(host);
                registry.removeReplica(host.node.getName(), role, partition);
            }
        }
    }

    private Optional<Host> findSpareHost(int partition, List<Host> peers) {
        return liveHosts.stream()
                .filter(host -> !replicasByPartition.get(partition).containsKey(host))
                .min(orderByCost(peers));
    }

    private static Comparator<Host> orderByCost(List<Host> peers) {
        return Comparator.<Host, Boolean>comparing(host -> host.hasLaggedRecently)
                .thenComparingInt(host -> countZonePeers(host, peers))
                .thenComparingInt(host -> host.load);
    }

    private static int countZonePeers(Host host, List<Host> peers) {
        int count = 0;
        for (Host peer : peers) {
            if (!peer.equals(host) && peer.node.getZone().equals(host.node.getZone())) {
                count++;
            }
        }
        return count;
    }

    private List<Host> listHosts(int partition, Predicate<ReplicaHealth> condition) {
        List<Host> hosts = new ArrayList<>();
        replicasByPartition.get(partition).forEach((host, health) -> {
            if (condition.test(health)) {
                hosts.add(host);
            }
        });
        return hosts;
    }

    private void addReplica(int partition, Host host) {
        ReplicaHealth health = registry.assessReplica(host.node.getName(), role, partition);
        replicasByPartition.get(partition).put(host, health);

        host.load++;
    }

    private Host updateHost(NodeInfo node) {
        Host host = hostsByName.computeIfAbsent(node.getName(), _ -> new Host(node));
        host.node = node;
        host.hasLaggedRecently = registry.hasLaggedRecently(node.getName());
        return host;
    }
}
