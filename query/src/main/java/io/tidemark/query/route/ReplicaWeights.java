package io.tidemark.query.route;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives each partition of one lane a primary replica, which gets all of its queries, so that each reader is the primary of an equal
 * share. Where whole partitions cannot even out the load, it divides their queries: in a chained placement, the neighbours of a
 * lost reader thereby pass its load on.
 */
final class ReplicaWeights {
    /** Load spreads over about the square root of this many readers. */
    private static final int SWEEP_COUNT = 400;

    record Share<R>(R reader, double fraction) {}

    private static final class Load {
        double partitionCount;
    }

    private ReplicaWeights() {}

    /** Returns each partition's shares. Each {@code rotation}, from 0, chooses among the replicas that were not primaries in the earlier ones. */
    static <R> List<List<Share<R>>> computeShares(List<List<R>> readersByPartition, int rotation) {
        List<List<R>> candidates =
                readersByPartition.stream().<List<R>>map(ArrayList::new).toList();
        for (int i = 0; i <= rotation; i++) {
            int usedCount = i;
            List<List<R>> unused = candidates.stream()
                    .map(readers -> readers.subList(0, readers.size() - usedCount % Math.max(1, readers.size())))
                    .toList();
            assignPrimaries(unused).forEach((reader, partition) -> {
                candidates.get(partition).remove(reader);
                candidates.get(partition).addLast(reader);
            });
        }
        return balanceLoads(candidates);
    }

    /** Returns each reader's partitions in an assignment that minimizes their highest count. */
    private static <R> ListMultimap<R, Integer> assignPrimaries(List<List<R>> candidates) {
        ListMultimap<R, Integer> assignment = ArrayListMultimap.create();
        long readerCount = candidates.stream().flatMap(List::stream).distinct().count();
        long capacity = candidates.size() / Math.max(1, readerCount);
        for (int partition = 0; partition < candidates.size(); partition++) {
            while (!candidates.get(partition).isEmpty()
                    && !tryAssignPartition(partition, candidates, capacity, assignment, new HashSet<>())) {
                capacity++;
            }
        }
        return assignment;
    }

    /** Searches for an augmenting path, as in bipartite matching. */
    private static <R> boolean tryAssignPartition(
            int partition,
            List<List<R>> candidates,
            long capacity,
            ListMultimap<R, Integer> assignment,
            Set<R> visited) {
        for (R reader : candidates.get(partition)) {
            if (assignment.get(reader).size() < capacity) {
                return assignment.put(reader, partition);
            }
        }
        for (R reader : candidates.get(partition)) {
            List<Integer> assigned = visited.add(reader) ? assignment.get(reader) : List.of();
            for (int i = 0; i < assigned.size(); i++) {
                if (tryAssignPartition(assigned.get(i), candidates, capacity, assignment, visited)) {
                    assigned.set(i, partition);
                    return true;
                }
            }
        }
        return false;
    }

    /** The last reader of each partition starts with all of its load. */
    private static <R> List<List<Share<R>>> balanceLoads(List<List<R>> readersByPartition) {
        Map<R, Load> loadsByReader = new HashMap<>();
        List<List<Load>> loads = new ArrayList<>();
        List<double[]> fractions = new ArrayList<>();
        for (List<R> readers : readersByPartition) {
            loads.add(readers.stream()
                    .map(reader -> loadsByReader.computeIfAbsent(reader, _ -> new Load()))
                    .toList());
            fractions.add(new double[readers.size()]);
            if (!readers.isEmpty()) {
                loads.getLast().getLast().partitionCount++;
                fractions.getLast()[readers.size() - 1] = 1;
            }
        }
        for (int sweep = 0; sweep < SWEEP_COUNT; sweep++) {
            for (int partition = 0; partition < fractions.size(); partition++) {
                balancePartition(loads.get(partition), fractions.get(partition));
            }
        }
        return IntStream.range(0, fractions.size())
                .mapToObj(partition -> IntStream.range(0, fractions.get(partition).length)
                        .mapToObj(i -> new Share<>(
                                readersByPartition.get(partition).get(i),
                                fractions.get(partition)[i]))
                        .toList())
                .toList();
    }

    private static void balancePartition(List<Load> loads, double[] fractions) {
        for (int source = 0; source < fractions.length; source++) {
            for (int target = 0; target < fractions.length; target++) {
                double excess = (loads.get(source).partitionCount - loads.get(target).partitionCount) / 2;
                double moved = Math.clamp(excess, 0, fractions[source]);
                fractions[source] -= moved;
                fractions[target] += moved;
                loads.get(source).partitionCount -= moved;
                loads.get(target).partitionCount += moved;
            }
        }
    }
}
