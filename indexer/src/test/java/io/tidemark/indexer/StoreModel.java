package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.log.LogClient.Change;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartialRepair;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentDecoder;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.testsupport.FakeLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** Compares segment files with the result of applying every acknowledged write in order. */
final class StoreModel {
    private final FakeLog log;
    private final ClusterView view;
    private final Path segmentDirectory;
    private final Map<SegmentInfo, List<Row>> rowsBySegment = new LinkedHashMap<>();

    private final List<Mutation> loadedMutations = new ArrayList<>();
    private final Map<Long, Long> loadedTsByCollection = new HashMap<>();

    private record Row(long collectionId, ByteString id, long commitTs) {}

    StoreModel(FakeLog log, ClusterView view, Path segmentDirectory) {
        this.log = log;
        this.view = view;
        this.segmentDirectory = segmentDirectory;
    }

    void recordLoad(Collection collection, List<Mutation> mutations) {
        loadedTsByCollection.put(collection.getId(), collection.getLoadedTs());
        loadedMutations.addAll(mutations);
    }

    /** Checks each distinct snapshot from the GC horizon through the manifest's {@code flushed_ts}. */
    void verifySnapshots(PartitionManifest manifest) throws IOException {
        verifySnapshots(manifest, (_, _) -> true);
        for (PartialRepair repair : PartialRepairs.listRepairs(manifest)) {
            verifySnapshots(
                    PartialRepairs.applySubstitutes(manifest, repair),
                    (id, ts) -> PartialRepairs.hasSnapshot(repair, id, ts));
        }
    }

    private void verifySnapshots(PartitionManifest manifest, BiPredicate<Long, Long> isSnapshotSelected)
            throws IOException {
        List<Row> rows = new ArrayList<>();
        for (SegmentInfo segment : manifest.getSegmentsList()) {
            rows.addAll(readRows(segment));
        }
        assertThat(rows).as("the rows of all segments").hasSameSizeAs(new HashSet<>(rows));

        long oldestTs = Math.min(view.getGcHorizonTs(), manifest.getFlushedTs());
        try (PartitionIndex index = createIndex()) {
            index.installManifest(manifest);
            for (Collection collection : view.listCollections("")) {
                // A loaded collection has no record, and no snapshot, below its loaded_ts.
                long snapshotTs = Math.max(oldestTs, collection.getLoadedTs());
                if (isSnapshotSelected.test(collection.getId(), snapshotTs)) {
                    index.applyMutations(List.of(), collection.getLoadedTs());
                    verifySnapshot(index, manifest.getPartition(), collection.getId(), snapshotTs);
                }
            }
            for (Change change : log.changes) {
                long collectionId = change.record().getCollectionId();
                if (change.commitTs() > oldestTs
                        && change.commitTs() <= manifest.getFlushedTs()
                        && isSnapshotSelected.test(collectionId, change.commitTs())
                        && !view.isCollectionDropped(collectionId)) {
                    verifySnapshot(index, manifest.getPartition(), collectionId, change.commitTs());
                }
            }
        }
    }

    /** Checks that {@code manifests} have every write of the collection that they have flushed, even if it is dropped. */
    void verifyRecovery(List<PartitionManifest> manifests, Collection collection) throws IOException {
        for (PartitionManifest manifest : manifests) {
            try (PartitionIndex index = createIndex()) {
                index.installManifest(manifest);
                index.applyMutations(List.of(), collection.getLoadedTs());
                verifySnapshot(
                        index,
                        manifest.getPartition(),
                        collection.getId(),
                        Math.max(manifest.getFlushedTs(), collection.getLoadedTs()));
            }
        }
    }

    private PartitionIndex createIndex() throws IOException {
        PartitionOptions options = new PartitionOptions(
                SegmentCache.TEXT_COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 1);
        return new PartitionIndex(segmentDirectory, segmentDirectory.resolve("runs"), options);
    }

    private void verifySnapshot(PartitionIndex index, int partition, long collectionId, long snapshotTs) {
        ScanRequest request =
                ScanRequest.newBuilder().setMaxDocumentCount(Integer.MAX_VALUE).build();
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            assertThat(snapshot.scanDocuments(collectionId, request).getDocumentsList())
                    .as("the documents of collection %d in partition %d at %d", collectionId, partition, snapshotTs)
                    .isEqualTo(listDocuments(collectionId, candidate -> candidate == partition, snapshotTs));
        }
    }

    /** Checks that no object of {@code storedKeys} has a row that was deleted or replaced through {@code erasureTs}. */
    void verifyErasure(long erasureTs, List<Collection> liveCollections, Set<String> storedKeys) {
        Set<Row> liveRows = new HashSet<>();
        for (Collection collection : liveCollections) {
            listDocuments(collection.getId(), _ -> true, erasureTs)
                    .forEach(document ->
                            liveRows.add(new Row(collection.getId(), document.getId(), document.getCommitTs())));
        }
        rowsBySegment.forEach((segment, rows) -> {
            if (storedKeys.contains(segment.getName() + ".text")) {
                assertThat(rows)
                        .as("the rows of %s after the erasure at %d", segment.getName(), erasureTs)
                        .allMatch(row -> row.commitTs() > erasureTs
                                || loadedTsByCollection.getOrDefault(row.collectionId(), 0L) > erasureTs
                                || liveRows.contains(row));
            }
        });
    }

    private List<Row> readRows(SegmentInfo info) throws IOException {
        if (!rowsBySegment.containsKey(info)) {
            try (Segment segment = Segment.openSegment(segmentDirectory, info, SegmentCache.TEXT_COMPONENTS)) {
                rowsBySegment.put(
                        info,
                        Streams.stream(SegmentDecoder.decodeMutations(segment))
                                .filter(mutation -> !mutation.operation().getIsDelete())
                                .map(mutation -> new Row(
                                        mutation.collectionId(),
                                        mutation.operation().getId(),
                                        mutation.commitTs()))
                                .toList());
            }
        }
        return rowsBySegment.get(info);
    }

    /** Returns the live documents and the deleted ids with a version, by id. */
    List<StoredDocument> listDocuments(long collectionId, IntPredicate isPartitionSelected, long snapshotTs) {
        Map<String, StoredDocument> documents = new TreeMap<>();
        for (Mutation mutation : Iterables.concat(loadedMutations, log.listMutations(0, snapshotTs))) {
            Operation operation = mutation.operation();
            if (mutation.collectionId() == collectionId && isPartitionSelected.test(operation.getPartition())) {
                StoredDocument absent = StoredDocument.newBuilder()
                        .setId(operation.getId())
                        .setIsDeleted(true)
                        .build();
                String id = operation.getId().toStringUtf8();
                documents.put(id, applyMutation(documents.getOrDefault(id, absent), mutation));
            }
        }
        return documents.values().stream()
                .filter(document -> !document.getIsDeleted() || document.hasVersion())
                .toList();
    }

    private static StoredDocument applyMutation(StoredDocument previous, Mutation mutation) {
        Operation operation = mutation.operation();
        StoredDocument.Builder document = previous.toBuilder();
        if (operation.getIsPatch()) {
            return previous.getIsDeleted()
                    ? previous
                    : document.setCommitTs(mutation.commitTs()).build();
        }
        if (operation.hasVersion()) {
            if (previous.hasVersion()
                    && operation.getVersion() < previous.getVersion() + (operation.getIsDelete() ? 0 : 1)) {
                return previous;
            }
            document.setVersion(operation.getVersion());
        }
        return document.setIsDeleted(operation.getIsDelete())
                .setCommitTs(operation.getIsDelete() ? 0 : mutation.commitTs())
                .setText(operation.getText())
                .build();
    }
}
