package io.tidemark.reader;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import io.tidemark.query.batch.BatchScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The snapshots that one batch holds. Calls of one collection and timestamp share them. Confined to one thread. */
final class SnapshotScope implements AutoCloseable {
    private final IntFunction<@Nullable PartitionIndex> indexFinder;
    private final LongPredicate isCollectionDropped;
    private final Map<Key, PartitionSnapshot> snapshots = new HashMap<>();
    private final Map<BatchScope, List<?>> sourcesByScope = new HashMap<>();

    private record Key(int partition, long collectionId, long snapshotTs) {}

    SnapshotScope(IntFunction<@Nullable PartitionIndex> indexFinder, LongPredicate isCollectionDropped) {
        this.indexFinder = indexFinder;
        this.isCollectionDropped = isCollectionDropped;
    }

    /** Throws {@link TidemarkException} unless exactly the scope's snapshot of its collection can be served. */
    PartitionSnapshot getSnapshot(int partition, BatchScope scope) {
        PartitionSnapshot snapshot = snapshots.computeIfAbsent(
                new Key(partition, scope.collectionId(), scope.snapshotTs()), this::acquireSnapshot);
        // Merges discard a dropped collection's rows at every snapshot. Checked after the acquisition, so that it
        // covers each merge that the snapshot includes.
        if (isCollectionDropped.test(scope.collectionId())) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND, "Collection " + scope.collectionId() + " is dropped");
        }
        return snapshot;
    }

    /** A reader searches only one component, so the calls of one scope share the result. */
    @SuppressWarnings("unchecked")
    <I> List<PartitionSources<I>> listSources(BatchScope scope, IndexComponent<I> component) {
        return (List<PartitionSources<I>>) sourcesByScope.computeIfAbsent(
                scope,
                _ -> scope.partitions().stream()
                        .mapToObj(partition -> getSnapshot(partition, scope).getSources(component))
                        .toList());
    }

    /** Returns the heads and segments of the scope's partitions. */
    Iterable<Rows> iterateRows(BatchScope scope, IndexComponent<?> component) {
        return FluentIterable.from(listSources(scope, component))
                .transformAndConcat(partition -> Lists.transform(partition.sources(), PartitionSources.Source::rows));
    }

    StoredDocuments scanDocuments(BatchScope scope, ScanRequest request) {
        if (scope.partitions().cardinality() != 1) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST, "A scan needs one partition, but has " + scope.partitions());
        }
        return getSnapshot(scope.partitions().nextSetBit(0), scope).scanDocuments(scope.collectionId(), request);
    }

    private PartitionSnapshot acquireSnapshot(Key key) {
        PartitionIndex index = indexFinder.apply(key.partition());
        if (index == null) {
            throw refuseSnapshot(key, "is not loaded on this reader");
        }
        long appliedTs = index.getAppliedTs(key.collectionId());
        if (appliedTs < key.snapshotTs()) {
            throw refuseSnapshot(key, "has applied only " + appliedTs);
        }
        PartitionSnapshot snapshot = index.acquireSnapshot(key.snapshotTs());
        try {
            index.checkSnapshot(key.collectionId(), key.snapshotTs());
        } catch (RuntimeException refusal) {
            snapshot.close();
            throw refusal;
        }
        return snapshot;
    }

    private static TidemarkException refuseSnapshot(Key key, String reason) {
        return new TidemarkException(
                ErrorCode.UNAVAILABLE,
                "Cannot serve snapshot " + key.snapshotTs() + ": partition " + key.partition() + " " + reason);
    }

    @Override
    public void close() {
        snapshots.values().forEach(PartitionSnapshot::close);
    }
}
