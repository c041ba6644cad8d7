package io.tidemark.indexer.flush;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.Retention;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One subscription and the mutations that it delivered above each partition's {@code flushed_ts}. A mutation stays until
 * its flush is committed. The subscription blocks while the buffer is full, which leaves the backlog in the log.
 */
public final class LogBuffer implements LogClient.LogConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(LogBuffer.class);
    /** The headers of a mutation's objects and arrays. */
    private static final int MUTATION_OVERHEAD_BYTES = 200;
    /** A timed wait only rechecks; a committed flush or closing wakes the subscription at once. */
    private static final long RECHECK_MILLIS = 1000;

    private static final int MIN_BULK_MUTATION_COUNT = 4096;
    private static final int MIN_BULK_MUTATIONS_PER_REQUEST = 4;

    /** Bounds the number of segments that a bulk load leaves unmerged. */
    private static final int BULK_GROWTH_DIVISOR = 8;

    private final BitSet partitions;
    private final LongSupplier maxBytes;
    private final Runnable fullListener;
    private final Map<Integer, PartitionBuffer> buffers = new HashMap<>();
    private LogClient.@Nullable Subscription subscription;

    // Guarded by this, as are the partition buffers.
    private long throughTs = Long.MAX_VALUE;
    private long totalBytes;
    private boolean isEnded;

    /** All mutations of a partition in (afterTs, throughTs]. */
    public record Slice(int partition, List<Mutation> mutations, long afterTs, long throughTs, long sizeBytes) {
        /** Returns true if the slice has large write requests and is a large part of {@code segments}, its partition. */
        public boolean isBulkLoad(List<SegmentInfo> segments) {
            long partitionSize =
                    segments.stream().mapToLong(MergePolicy::getSize).sum();
            return mutations.size() >= Math.max(MIN_BULK_MUTATION_COUNT, partitionSize / BULK_GROWTH_DIVISOR)
                    && hasLargeRequests();
        }

        public boolean hasLargeRequests() {
            return mutations.size() >= MIN_BULK_MUTATIONS_PER_REQUEST * countRequests();
        }

        private long countRequests() {
            return IntStream.range(0, mutations.size())
                    .filter(index -> index == 0
                            || mutations.get(index).commitTs()
                                    != mutations.get(index - 1).commitTs())
                    .count();
        }

        public Set<Long> listCollectionIds(Predicate<Operation> isSelected) {
            return mutations.stream()
                    .filter(mutation -> isSelected.test(mutation.operation()))
                    .map(Mutation::collectionId)
                    .collect(Collectors.toSet());
        }

        /** Returns the manifest against which the conditional mutations are resolved. */
        public PartitionManifest selectManifest(PartitionManifest manifest, Retention retention) {
            return manifest.hasPartialRepair()
                            && hasConditionalMutations(retention
                                    .isCollectionDropped()
                                    .negate()
                                    .and(id -> !PartialRepairs.hasSnapshot(
                                            manifest.getPartialRepair(), id, Long.MAX_VALUE)))
                    ? manifest
                    : PartialRepairs.applySubstitutes(manifest);
        }

        /** Ignores dropped collections, whose rows are not written. */
        public boolean hasConditionalMutations(Retention retention) {
            return hasConditionalMutations(retention.isCollectionDropped().negate());
        }

        public boolean hasConditionalMutations(LongPredicate isCollectionSelected) {
            return mutations.stream()
                    .filter(mutation -> isCollectionSelected.test(mutation.collectionId()))
                    .map(Mutation::operation)
                    .anyMatch(ResolvedMutation::isConditional);
        }
    }

    public record Backlog(int partition, long sizeBytes) {}

    private static final class PartitionBuffer {
        List<Mutation> mutations = new ArrayList<>();
        long flushedTs;
        long sizeBytes;
    }

    public LogBuffer(BitSet partitions, ClusterView view, LongSupplier maxBytes, Runnable fullListener) {
        this.partitions = partitions;
        this.maxBytes = maxBytes;
        this.fullListener = fullListener;
        for (int partition : partitions.stream().toArray()) {
            PartitionBuffer buffer = new PartitionBuffer();
            buffer.flushedTs = view.getManifest(partition).getFlushedTs();
            buffers.put(partition, buffer);
            throughTs = Math.min(throughTs, buffer.flushedTs);
        }
    }

    static long measureBytes(Mutation mutation) {
        return (long) mutation.getSizeBytes() + MUTATION_OVERHEAD_BYTES;
    }

    public void subscribe(LogClient log) {
        subscription = log.subscribe((BitSet) partitions.clone(), throughTs, this);
    }

    @Override
    public synchronized void applyMutations(List<Mutation> mutations, long throughTs) {
        if (isEnded) {
            return;
        }
        for (Mutation mutation : mutations) {
            Operation operation = mutation.operation();
            PartitionBuffer buffer = getBuffer(operation.getPartition());
            if (mutation.commitTs() > buffer.flushedTs) {
                long sizeBytes = measureBytes(mutation);
                buffer.mutations.add(mutation);
                buffer.sizeBytes += sizeBytes;
                totalBytes += sizeBytes;
            }
        }
        this.throughTs = Math.max(this.throughTs, throughTs);
        try {
            while (isFull() && !isEnded) {
                fullListener.run();
                wait(RECHECK_MILLIS);
            }
        } catch (InterruptedException _) {
            isEnded = true;
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public synchronized void handleFailure(TidemarkException failure) {
        LOG.warn("The indexer's log subscription ended: {}", failure.getMessage());
        isEnded = true;
    }

    /** Returns false once the buffer must be replaced. */
    public synchronized boolean isFollowing(BitSet assignedPartitions) {
        return !isEnded && partitions.equals(assignedPartitions);
    }

    /** Returns the partitions whose {@code flushed_ts} can advance, largest backlog first. */
    public synchronized List<Backlog> listBacklogs() {
        return buffers.entrySet().stream()
                .filter(entry -> entry.getValue().flushedTs < throughTs)
                .map(entry -> new Backlog(entry.getKey(), entry.getValue().sizeBytes))
                .sorted(Comparator.comparingLong(Backlog::sizeBytes).reversed())
                .toList();
    }

    public synchronized boolean isFull() {
        return totalBytes > maxBytes.getAsLong();
    }

    public synchronized long getThroughTs() {
        return throughTs;
    }

    public synchronized Slice getSlice(int partition) {
        PartitionBuffer buffer = getBuffer(partition);
        return new Slice(partition, List.copyOf(buffer.mutations), buffer.flushedTs, throughTs, buffer.sizeBytes);
    }

    /** Releases a slice whose flush is committed. */
    public synchronized void removeSlice(Slice slice) {
        PartitionBuffer buffer = getBuffer(slice.partition());
        buffer.mutations =
                new ArrayList<>(buffer.mutations.subList(slice.mutations().size(), buffer.mutations.size()));
        buffer.flushedTs = slice.throughTs();
        buffer.sizeBytes -= slice.sizeBytes();
        totalBytes -= slice.sizeBytes();
        notifyAll();
    }

    private PartitionBuffer getBuffer(int partition) {
        return Objects.requireNonNull(buffers.get(partition), () -> "Partition " + partition + " is not subscribed");
    }

    public void close() {
        synchronized (this) {
            isEnded = true;
            notifyAll();
        }
        if (subscription != null) {
            subscription.close();
        }
    }
}
