package io.tidemark.controller.leader;

import io.tidemark.controller.leader.ReplicaLayout.Host;
import io.tidemark.controller.leader.ReplicaLayout.Replica;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Starts the moves that improve the zone spread or the balance. Every move for balance lowers the sum of the hosts'
 * squared loads, so moves end while the weights stay the same. See {@code journal/placement.md}.
 */
final class Rebalancer {
    /** Bounds the downloads that moves and repairs add to a host. */
    static final int MAX_LOADING_COUNT = 4;
    /** Times the square root of the mean load, which is how noise in the partitions' weights adds up on a host. */
    private static final double TOLERANCE_FACTOR = 0.15;

    private final ReplicaLayout layout;
    private final double tolerance;
    private final long zoneCount;

    private Rebalancer(ReplicaLayout layout) {
        this.layout = layout;
        List<Host> hosts = layout.getDestinations();
        this.tolerance = TOLERANCE_FACTOR
                * Math.sqrt(Math.max(
                        1,
                        hosts.stream().mapToDouble(host -> host.load).average().orElse(0)));
        this.zoneCount =
                hosts.stream().map(host -> host.node.getZone()).distinct().count();
    }

    static void startMoves(ReplicaLayout layout) {
        if (layout.getDestinations().isEmpty() || layout.hasRecoveringHost()) {
            return;
        }
        Rebalancer rebalancer = new Rebalancer(layout);
        if (!rebalancer.startSingleMoves()) {
            while (rebalancer.startSwap()) {
                // Each swap lowers the load of the busiest host, which may make another the busiest.
            }
        }
    }

    /** Returns true if a move has started. */
    private boolean startSingleMoves() {
        double lowestLoad = layout.getDestinations().stream()
                .mapToDouble(host -> host.load)
                .min()
                .orElse(0);
        boolean hasMoved = false;
        for (int partition : layout.listPartitionsHeaviestFirst()) {
            for (Replica replica : layout.getReplicas(partition).stream()
                    .sorted(Comparator.comparingDouble(candidate -> -candidate.host.load))
                    .toList()) {
                hasMoved |= isMovable(replica) && startSingleMove(replica, lowestLoad);
            }
        }
        return hasMoved;
    }

    private boolean startSingleMove(Replica replica, double lowestLoad) {
        double highestUsefulLoad = replica.host.load - layout.getWeight(replica.partition) - tolerance;
        boolean sharesZone = zoneCount > 1 && layout.countZonePeers(replica.partition, replica.host, replica) > 0;
        // The search is the planner's main cost, and a balanced cluster needs none.
        Host destination =
                sharesZone || lowestLoad < highestUsefulLoad ? layout.findSpareHost(replica.partition, replica) : null;
        if (destination == null
                || !canReceive(destination, replica)
                || (computeZoneGain(replica, destination) == 0 && destination.load >= highestUsefulLoad)) {
            return false;
        }
        moveReplica(replica, destination);
        return true;
    }

    /** With a few partitions on each host, exchanging a heavy one for a light one can help where no single move does. */
    private boolean startSwap() {
        Host busiest = Collections.max(layout.getDestinations(), Comparator.comparingDouble(host -> host.load));
        double bestGain = tolerance;
        List<Replica> bestPair = List.of();
        for (Host host : layout.getDestinations()) {
            double loadDifference = busiest.load - host.load;
            if (loadDifference <= 2 * bestGain) {
                continue;
            }
            for (Replica heavy : busiest.replicas.values()) {
                for (Replica light : host.replicas.values()) {
                    double weightDifference = layout.getWeight(heavy.partition) - layout.getWeight(light.partition);
                    double gain = Math.min(weightDifference, loadDifference - weightDifference);
                    if (gain > bestGain
                            && isMovable(heavy)
                            && isMovable(light)
                            && canReceive(host, heavy)
                            && canReceive(busiest, light)) {
                        bestGain = gain;
                        bestPair = List.of(heavy, light);
                    }
                }
            }
        }
        if (bestPair.isEmpty()) {
            return false;
        }
        moveReplica(bestPair.getFirst(), bestPair.getLast().host);
        moveReplica(bestPair.getLast(), busiest);
        return true;
    }

    /** A serving replica moves only while its partition is healthy and has no other move in progress. */
    private boolean isMovable(Replica replica) {
        return replica.health == ReplicaHealth.LOADING
                ? !replica.isLeaving
                : layout.getReplicas(replica.partition).stream()
                        .allMatch(peer -> peer.health == ReplicaHealth.CAUGHT_UP && !peer.isLeaving);
    }

    private boolean canReceive(Host destination, Replica replica) {
        return !destination.hasLaggedRecently
                && !destination.replicas.containsKey(replica.partition)
                && (destination.loadingCount < MAX_LOADING_COUNT || replica.health == ReplicaHealth.LOADING)
                && computeZoneGain(replica, destination) >= 0;
    }

    private int computeZoneGain(Replica replica, Host destination) {
        return layout.countZonePeers(replica.partition, replica.host, replica)
                - layout.countZonePeers(replica.partition, destination, replica);
    }

    private void moveReplica(Replica replica, Host destination) {
        layout.retireReplica(replica);
        layout.addReplica(replica.partition, destination);
    }
}
