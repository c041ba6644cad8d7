package io.tidemark.broker.fanout;

import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import java.util.BitSet;

/** One reader's latest progress report in one lane, indexed by partition. Immutable. */
final class ServedPartitions {
    static final ServedPartitions NONE = fromProgress(ReaderProgress.getDefaultInstance(), Lane.KEYWORD);

    private final BitSet served = new BitSet();
    private final BitSet overloaded = new BitSet();
    private final BitSet flooded = new BitSet();
    // Starts at firstPartition, so that a report costs little on a reader with one of hundreds of partitions.
    private final long[] appliedTimestamps;
    private final int firstPartition;

    private ServedPartitions(ReaderProgress progress, Lane lane) {
        progress.getOverloadedPartitionsList().forEach(overloaded::set);
        progress.getFloodedPartitionsList().forEach(flooded::set);
        for (PartitionProgress group : progress.getPartitionsList()) {
            for (int i = 0; group.getLane() == lane && i < group.getPartitionsCount(); i++) {
                served.set(group.getPartitions(i));
            }
        }
        firstPartition = Math.max(0, served.nextSetBit(0));
        appliedTimestamps = new long[served.length() - firstPartition];
        for (PartitionProgress group : progress.getPartitionsList()) {
            for (int i = 0; group.getLane() == lane && i < group.getPartitionsCount(); i++) {
                appliedTimestamps[group.getPartitions(i) - firstPartition] = group.getAppliedTs();
            }
        }
    }

    static ServedPartitions fromProgress(ReaderProgress progress, Lane lane) {
        return new ServedPartitions(progress, lane);
    }

    /** Returns 0 if the reader does not serve {@code partition}. */
    long getAppliedTs(int partition) {
        int index = partition - firstPartition;
        return index >= 0 && index < appliedTimestamps.length ? appliedTimestamps[index] : 0;
    }

    boolean isEmpty() {
        return served.isEmpty();
    }

    /** Returns true if {@code partition} is flooded, and the reader has others, none of which is. */
    boolean isFloodedAlone(int partition) {
        return flooded.get(partition) && flooded.cardinality() == 1 && served.cardinality() > 1;
    }

    boolean isFlooded(int partition) {
        return flooded.get(partition);
    }

    boolean isOverloaded(int partition) {
        return overloaded.get(partition);
    }

    /** Returns the members of {@code candidates} that are applied through {@code minimumTs}. */
    BitSet selectPartitions(BitSet candidates, long minimumTs) {
        BitSet selected = new BitSet();
        for (int partition = served.nextSetBit(0); partition >= 0; partition = served.nextSetBit(partition + 1)) {
            if (candidates.get(partition) && getAppliedTs(partition) >= minimumTs) {
                selected.set(partition);
            }
        }
        return selected;
    }
}
