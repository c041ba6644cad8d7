package io.tidemark.query.route;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tidemark.api.proto.CollectionLag;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.query.batch.BatchScope;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One reader's latest progress report in one lane, indexed by partition. Immutable. */
final class ServedPartitions {
    static final ServedPartitions NONE = fromProgress(ReaderProgress.getDefaultInstance(), Lane.KEYWORD);

    private final BitSet served = new BitSet();
    private final BitSet overloaded = new BitSet();
    private final long firstUncreditedTs;
    // Starts at firstPartition, so that a report costs little on a reader with one of hundreds of partitions.
    private final long[] appliedTimestamps;
    private final int firstPartition;
    private final ListMultimap<Integer, CollectionLag> lagsByPartition;

    private ServedPartitions(ReaderProgress progress, Lane lane) {
        lagsByPartition = Multimaps.index(progress.getCollectionLagsList(), CollectionLag::getPartition);
        progress.getOverloadedPartitionsList().forEach(overloaded::set);
        firstUncreditedTs = progress.getFirstUncreditedTs();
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

    /** Returns the newest snapshot of one collection, which trails its partition while large writes are applied. */
    long getAppliedTs(int partition, long collectionId) {
        CollectionLag lag = findLag(partition, collectionId);
        return Math.min(getAppliedTs(partition), lag == null ? Long.MAX_VALUE : lag.getAppliedTs());
    }

    /** Returns the newest snapshot that every collection of the partition has. */
    long getMinAppliedTs(int partition) {
        return lagsByPartition.get(partition).stream()
                .mapToLong(CollectionLag::getAppliedTs)
                .reduce(getAppliedTs(partition), Math::min);
    }

    private @Nullable CollectionLag findLag(int partition, long collectionId) {
        return lagsByPartition.isEmpty()
                ? null
                : lagsByPartition.get(partition).stream()
                        .filter(lag -> lag.getCollectionId() == collectionId)
                        .findAny()
                        .orElse(null);
    }

    int countPartitions() {
        return served.cardinality();
    }

    boolean isEmpty() {
        return served.isEmpty();
    }

    boolean holdsBulkCredits(long commitTs) {
        return firstUncreditedTs != 0 && commitTs >= firstUncreditedTs;
    }

    boolean isOverloaded(int partition) {
        return overloaded.get(partition);
    }

    boolean coversScope(BatchScope scope, long minimumTs) {
        BitSet partitions = scope.partitions();
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            if (getAppliedTs(partition, scope.collectionId()) < Math.max(1, minimumTs)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the members of {@code candidates} in which the collection is applied through {@code minimumTs}. */
    BitSet selectPartitions(BitSet candidates, long collectionId, long minimumTs) {
        BitSet selected = new BitSet();
        for (int partition = served.nextSetBit(0); partition >= 0; partition = served.nextSetBit(partition + 1)) {
            if (candidates.get(partition) && getAppliedTs(partition, collectionId) >= minimumTs) {
                selected.set(partition);
            }
        }
        return selected;
    }
}
