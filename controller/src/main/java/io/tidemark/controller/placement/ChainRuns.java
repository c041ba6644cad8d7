package io.tidemark.controller.placement;

import io.tidemark.controller.proto.Chain;
import java.util.stream.IntStream;

/** The partitions of a run, on a ring of {@code partitionCount}. */
final class ChainRuns {
    private ChainRuns() {}

    static IntStream streamPartitions(Chain.RunOrBuilder run, int partitionCount) {
        return IntStream.range(0, run.getLength())
                .map(index -> run.getScatteredPartitionsCount() > 0
                        ? run.getScatteredPartitions(index)
                        : (run.getFirstPartition() + index) % partitionCount);
    }

    /** Returns the distance from {@code partition} to the nearest partition of {@code run}. */
    static int computeDistance(Chain.RunOrBuilder run, int partition, int partitionCount) {
        if (run.getScatteredPartitionsCount() == 0) {
            return computeDistance(partition - run.getFirstPartition(), run.getLength(), partitionCount);
        }
        return streamPartitions(run, partitionCount)
                .map(owned -> computeDistance(partition - owned, 1, partitionCount))
                .reduce(partitionCount, Math::min);
    }

    private static int computeDistance(int offset, int length, int partitionCount) {
        int ringOffset = Math.floorMod(offset, partitionCount);
        return Math.clamp(ringOffset - length + 1L, 0, partitionCount - ringOffset);
    }
}
