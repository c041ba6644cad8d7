package io.tidemark.query.route;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Divides each partition's queries between its replicas so that the readers' loads are even. In a chained placement, the
 * neighbours of a lost reader thereby pass its load on.
 */
final class ReplicaWeights {
    /** Load spreads over about the square root of this many readers in each direction. */
    private static final int SWEEP_COUNT = 200;

    record Share<R>(R reader, double fraction) {}

    private static final class Load {
        final int color;
        double partitionCount;

        Load(int color) {
            this.color = color;
        }
    }

    private ReplicaWeights() {}

    /**
     * Returns each partition's shares. A reader has the same position in the lists of its partitions where possible, so one
     * number selects few readers for all partitions.
     */
    static <R> List<List<Share<R>>> computeShares(List<List<R>> readersByPartition) {
        Map<R, Load> loads = new HashMap<>();
        Function<R, Load> loadGetter = reader -> Objects.requireNonNull(loads.get(reader));
        List<List<R>> orderedReaders = new ArrayList<>();
        for (List<R> readers : readersByPartition) {
            BitSet usedColors = new BitSet();
            readers.stream().filter(loads::containsKey).map(loadGetter).forEach(load -> usedColors.set(load.color));
            for (R reader : readers) {
                Load load = loads.computeIfAbsent(reader, _ -> new Load(usedColors.nextClearBit(0)));
                usedColors.set(load.color);
                load.partitionCount += 1.0 / readers.size();
            }
            orderedReaders.add(readers.stream()
                    .sorted(Comparator.comparingInt(reader -> loadGetter.apply(reader).color))
                    .toList());
        }
        List<List<Load>> replicaLoads = orderedReaders.stream()
                .map(readers -> readers.stream().map(loadGetter).toList())
                .toList();
        List<double[]> fractions = orderedReaders.stream()
                .map(readers ->
                        readers.stream().mapToDouble(_ -> 1.0 / readers.size()).toArray())
                .toList();
        for (int sweep = 0; sweep < SWEEP_COUNT; sweep++) {
            for (int partition = 0; partition < fractions.size(); partition++) {
                balancePartition(replicaLoads.get(partition), fractions.get(partition));
            }
        }
        return IntStream.range(0, fractions.size())
                .mapToObj(partition -> IntStream.range(0, fractions.get(partition).length)
                        .mapToObj(i -> new Share<>(
                                orderedReaders.get(partition).get(i), fractions.get(partition)[i]))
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
