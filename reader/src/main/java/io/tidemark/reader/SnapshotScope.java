package io.tidemark.reader;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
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

    private record Key(int partition, long collectionId, long snapshotTs) {}

    SnapshotScope(IntFunction<@Nullable PartitionIndex> indexFinder, LongPredicate isCollectionDropped) {
        this.indexFinder = indexFinder;
        this.isCollectionDropped = isCollectionDropped;
    }

    /** Throws {@link TidemarkException} unless exactly the request's snapshot of its collection can be served. */
    PartitionSnapshot getSnapshot(int partition, ReaderRequest request) {
        PartitionSnapshot snapshot = snapshots.computeIfAbsent(
                new Key(partition, request.getCollectionId(), request.getSnapshotTs()), this::acquireSnapshot);
        // Merges discard a dropped collection's rows at every snapshot. Checked after the acquisition, so that it
        // covers
        // each merge that the snapshot includes.
        if (isCollectionDropped.test(request.getCollectionId())) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND, "Collection " + request.getCollectionId() + " is dropped");
        }
        return snapshot;
    }

    <I> List<PartitionSources<I>> listSources(ReaderRequest request, IndexComponent<I> component) {
        List<PartitionSources<I>> sources = new ArrayList<>(request.getPartitionsCount());
        for (int i = 0; i < request.getPartitionsCount(); i++) {
            sources.add(getSnapshot(request.getPartitions(i), request).getSources(component));
        }
        return sources;
    }

    /** Returns the heads and segments of the request's partitions. A partition is listed only once it is reached. */
    Iterable<Rows> iterateRows(ReaderRequest request, IndexComponent<?> component) {
        return FluentIterable.from(request.getPartitionsList())
                .transformAndConcat(partition -> Lists.transform(
                        getSnapshot(partition, request).getSources(component).sources(),
                        PartitionSources.Source::rows));
    }

    /** Answers a scan call. */
    StoredDocuments scanDocuments(ReaderRequest request) {
        if (request.getPartitionsCount() != 1) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST, "A scan needs one partition, but has " + request.getPartitionsCount());
        }
        return getSnapshot(request.getPartitions(0), request)
                .scanDocuments(request.getCollectionId(), request.getScan());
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
        return index.acquireSnapshot(key.snapshotTs());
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
