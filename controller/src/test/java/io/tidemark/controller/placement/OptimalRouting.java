package io.tidemark.controller.placement;

import java.util.List;
import java.util.stream.IntStream;

/** Splits each partition's calls among its replicas so that the highest load is minimal, by augmenting paths. */
final class OptimalRouting {
    private static final int CALLS_PER_PARTITION = 100;

    private final int[][] readersByPartition;
    private final List<List<Integer>> partitionsByReader;
    private final int[][] callCounts;
    private final int[] loads;
    private int capacity;

    OptimalRouting(List<List<Integer>> partitionsByReader, int partitionCount) {
        int readerCount = partitionsByReader.size();
        this.partitionsByReader = partitionsByReader;
        this.readersByPartition = IntStream.range(0, partitionCount)
                .mapToObj(partition -> IntStream.range(0, readerCount)
                        .filter(reader -> partitionsByReader.get(reader).contains(partition))
                        .toArray())
                .toArray(int[][]::new);
        this.callCounts = new int[readerCount][partitionCount];
        this.loads = new int[readerCount];
        this.capacity = Math.ceilDiv(CALLS_PER_PARTITION * partitionCount, readerCount);
    }

    /** Returns the load in partitions. Every partition must have a reader. */
    double computeMaxLoad() {
        for (int call = 0; call < CALLS_PER_PARTITION * readersByPartition.length; call++) {
            while (!routeCall(call / CALLS_PER_PARTITION, new boolean[loads.length])) {
                capacity = Math.incrementExact(capacity);
            }
        }
        return (double) capacity / CALLS_PER_PARTITION;
    }

    private boolean routeCall(int partition, boolean[] isVisited) {
        for (int reader : readersByPartition[partition]) {
            if (!isVisited[reader] && (loads[reader] < capacity || rerouteCall(reader, isVisited))) {
                callCounts[reader][partition]++;
                loads[reader]++;
                return true;
            }
        }
        return false;
    }

    private boolean rerouteCall(int reader, boolean[] isVisited) {
        isVisited[reader] = true;
        for (int partition : partitionsByReader.get(reader)) {
            if (callCounts[reader][partition] > 0 && routeCall(partition, isVisited)) {
                callCounts[reader][partition]--;
                loads[reader]--;
                return true;
            }
        }
        return false;
    }
}
