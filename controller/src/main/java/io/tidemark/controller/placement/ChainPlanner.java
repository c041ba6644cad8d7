package io.tidemark.controller.placement;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.tidemark.controller.placement.ReplicaLayout.Host;
import io.tidemark.controller.placement.ReplicaLayout.Replica;
import io.tidemark.controller.proto.Chain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reader owns which run of a lane's chain. A new chain shifts most runs, so a lost reader's run stays vacant
 * for its replacement, and weights alone never cause a new chain. See {@code journal/chained-placement.md}.
 */
final class ChainPlanner {
    /** The replicas of vacant runs are outside their hosts' runs, so they widen the mergers' ranges. */
    static final double MAX_VACANT_FRACTION = 0.125;

    /** Bounds the planning time, during which no cut is published. */
    private static final int MAX_ORIGIN_COUNT = 32;

    private record Overlap(int runIndex, Host host, int score) {}

    private record Matching(List<Chain.Run> runs, Map<Integer, Host> ownersByRunIndex, int score) {}

    private ChainPlanner() {}

    /** Returns the next chain, and sets {@link Host#run} of each member to its run in the returned builder. */
    static Chain.Builder planChain(Chain current, ReplicaLayout layout, int replicaCount) {
        Chain.Builder chain = current.toBuilder().setPartitionCount(layout.getPartitionCount());
        if (current.getReplicaCount() != replicaCount
                || (current.getPartitionCount() != 0 && current.getPartitionCount() != layout.getPartitionCount())
                || (!assignExistingRuns(chain, layout) && !layout.getStability().awaitsAbsentReaders())) {
            int origin = current.getRunsCount() == 0 ? 0 : current.getRuns(0).getFirstPartition();
            assignNewRuns(chain.clearRuns().setReplicaCount(replicaCount), layout, origin);
        }
        return chain;
    }

    /** Returns false if a member gets no run, an owner is being drained, or too many runs are vacant. */
    private static boolean assignExistingRuns(Chain.Builder chain, ReplicaLayout layout) {
        Set<Host> unassigned = new LinkedHashSet<>(layout.listMembers());
        List<Chain.Run.Builder> vacantRuns = new ArrayList<>();
        for (Chain.Run.Builder run : chain.getRunsBuilderList()) {
            Host owner = layout.findHost(run.getNodeName());
            if (owner != null && owner.node.getZone().equals(run.getZone()) && unassigned.remove(owner)) {
                owner.run = run.setIsPending(run.getIsPending() || owner.hasLaggedRecently);
            } else if (owner != null && owner.isDraining && owner.isAlive) {
                // The lane is being made smaller, or the replacement has already joined and has a run of its own.
                return false;
            } else {
                vacantRuns.add(run.setIsPending(true));
            }
        }
        int vacantCount = 0;
        for (Chain.Run.Builder run : vacantRuns) {
            Host successor = pollHost(unassigned, run.getZone());
            if (successor != null) {
                successor.run = run.setNodeName(successor.node.getName());
            } else {
                vacantCount++;
                layout.addVacantRun(run);
            }
        }
        return unassigned.isEmpty() && vacantCount <= MAX_VACANT_FRACTION * chain.getRunsCount();
    }

    /** Uses the rotation of the template that keeps the most replicas on their hosts. */
    private static void assignNewRuns(Chain.Builder chain, ReplicaLayout layout, int previousOrigin) {
        Set<Host> unassigned = new LinkedHashSet<>(layout.listMembers());
        Map<String, Integer> readerCounts = new TreeMap<>();
        unassigned.forEach(host -> readerCounts.merge(host.node.getZone(), 1, Integer::sum));
        ChainTemplate template = new ChainTemplate(layout.getWeights(), readerCounts, chain.getReplicaCount());
        int originCount = Math.min(MAX_ORIGIN_COUNT, layout.getPartitionCount());
        Matching best = matchRuns(template.listRuns(previousOrigin), layout);
        for (int index = 1; index < originCount; index++) {
            int origin = previousOrigin + index * layout.getPartitionCount() / originCount;
            Matching candidate = matchRuns(template.listRuns(origin), layout);
            best = candidate.score() > best.score() ? candidate : best;
        }
        unassigned.removeAll(Set.copyOf(best.ownersByRunIndex().values()));
        for (int index = 0; index < best.runs().size(); index++) {
            Chain.Run run = best.runs().get(index);
            Host matched = best.ownersByRunIndex().get(index);
            Host owner = matched != null ? matched : Objects.requireNonNull(pollHost(unassigned, run.getZone()));
            owner.run = chain.addRunsBuilder()
                    .mergeFrom(run)
                    .setNodeName(owner.node.getName())
                    .setIsPending(true);
        }
    }

    /** Matches greedily, the largest overlap first. */
    private static Matching matchRuns(List<Chain.Run> runs, ReplicaLayout layout) {
        List<Overlap> overlaps = new ArrayList<>();
        for (int index = 0; index < runs.size(); index++) {
            int runIndex = index;
            scoreHosts(runs.get(index), layout)
                    .forEach((host, score) -> overlaps.add(new Overlap(runIndex, host, score)));
        }
        overlaps.sort(Comparator.comparingInt(overlap -> -overlap.score()));
        BiMap<Integer, Host> owners = HashBiMap.create(runs.size());
        int score = 0;
        for (Overlap overlap : overlaps) {
            if (!owners.containsKey(overlap.runIndex()) && !owners.containsValue(overlap.host())) {
                owners.put(overlap.runIndex(), overlap.host());
                score += overlap.score();
            }
        }
        return new Matching(runs, owners, score);
    }

    /** Counts each host's replicas in {@code run}; one that has loaded counts twice. */
    private static Map<Host, Integer> scoreHosts(Chain.Run run, ReplicaLayout layout) {
        Map<Host, Integer> scores = new LinkedHashMap<>();
        for (int partition :
                ChainRuns.streamPartitions(run, layout.getPartitionCount()).toArray()) {
            for (Replica replica : layout.getReplicas(partition)) {
                if (replica.isStaying() && replica.host.node.getZone().equals(run.getZone())) {
                    scores.merge(replica.host, replica.health == ReplicaHealth.LOADING ? 1 : 2, Integer::sum);
                }
            }
        }
        return scores;
    }

    private static @Nullable Host pollHost(Set<Host> hosts, String zone) {
        Host host = hosts.stream()
                .filter(candidate -> candidate.node.getZone().equals(zone))
                .findFirst()
                .orElse(null);
        hosts.remove(host);
        return host;
    }
}
