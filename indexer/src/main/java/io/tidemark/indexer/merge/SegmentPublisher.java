package io.tidemark.indexer.merge;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentDecoder;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.indexer.checkpoint.DroppedRows;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.indexer.store.UnreadableSegmentException;
import io.tidemark.indexer.task.TaskHeapBudget;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.platform.DiskFullException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and uploads segments, and keeps them in a local cache for later merges. Thread-safe; every method blocks. */
public final class SegmentPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPublisher.class);

    private final TaskHeapBudget heapBudget = TaskHeapBudget.PROCESS;
    private final SegmentCache cache;
    private final ClusterView view;
    private final VerifiedStore store;
    private final Consumer<List<String>> failedUploadConsumer;

    public SegmentPublisher(
            SegmentCache cache, ClusterView view, VerifiedStore store, Consumer<List<String>> failedUploadConsumer) {
        this.cache = cache;
        this.view = view;
        this.store = store;
        this.failedUploadConsumer = failedUploadConsumer;
    }

    /**
     * @param olderSegments newest first; what the slice's conditional mutations are resolved against
     * @param merge the newest segments, which the result replaces
     */
    public List<SegmentInfo> flushSlice(
            String name, LogBuffer.Slice slice, List<SegmentInfo> olderSegments, MergePolicy.Merge merge)
            throws IOException {
        int partition = slice.partition();
        List<Segment> olderSources = new ArrayList<>();
        try {
            Set<Long> conditionalIds = slice.listCollectionIds(ResolvedMutation::isConditional);
            Set<Long> patchedIds = slice.listCollectionIds(Operation::getIsPatch);
            for (SegmentInfo info : olderSegments) {
                if (mayHaveAnyCollection(info, conditionalIds)) {
                    // Versions are in the rows file. Only a patch copies a row's text and vector.
                    olderSources.add(acquireOlderSegment(
                            partition,
                            info,
                            mayHaveAnyCollection(info, patchedIds) ? SegmentCache.COMPONENTS : List.of()));
                }
            }
            List<SegmentInfo> outputs = cache.readSegments(
                    partition,
                    merge.inputs(),
                    SegmentCache.COMPONENTS,
                    () -> createWriter(partition)
                            .flushMutations(
                                    name,
                                    slice.mutations(),
                                    slice.afterTs(),
                                    slice.throughTs(),
                                    getRetention(),
                                    olderSources,
                                    merge));
            return uploadSegments(partition, outputs);
        } catch (RuntimeException | InternalError e) {
            // A mapped file may have been damaged. The retry opens and verifies it again.
            cache.retainOpenSegments(partition, List.of());
            throw e;
        } finally {
            olderSources.forEach(Segment::close);
        }
    }

    private static boolean mayHaveAnyCollection(SegmentInfo segment, Set<Long> collectionIds) {
        return collectionIds.stream()
                .anyMatch(id -> !SegmentCollections.hasIds(segment) || SegmentCollections.containsId(segment, id));
    }

    private Segment acquireOlderSegment(int partition, SegmentInfo info, List<IndexComponent<?>> components)
            throws IOException {
        try {
            return cache.acquireSegment(partition, info, components);
        } catch (IOException e) {
            throw e instanceof DiskFullException ? e : new UnreadableSegmentException(info.getName(), e);
        }
    }

    public List<SegmentInfo> mergeSegments(String name, int partition, MergePolicy.Merge merge) throws IOException {
        return mergeSegments(name, partition, merge, getRetention());
    }

    public List<SegmentInfo> mergeSegments(String name, int partition, MergePolicy.Merge merge, Retention retention)
            throws IOException {
        List<SegmentInfo> outputs = cache.readSegments(
                partition,
                merge.inputs(),
                SegmentCache.COMPONENTS,
                () -> heapBudget.runMerge(merge, () -> createWriter(partition).mergeSegments(name, merge, retention)));
        return uploadSegments(partition, outputs);
    }

    /**
     * Indexes the only input of {@code original} again, from its rows file and the files of {@code components}. The input
     * may be a legacy segment.
     *
     * @param components {@link SegmentCache#TEXT_COMPONENTS}, or none, which leaves the rows without content
     */
    public List<SegmentInfo> rebuildSegment(
            String name, int partition, MergePolicy.Merge original, List<IndexComponent<?>> components)
            throws IOException {
        return uploadSegments(partition, rebuildLocally(name, partition, original, components));
    }

    /** Returns the added segments of the edit that replaces a legacy segment. */
    public ManifestEdit migrateSegment(String name, int partition, MergePolicy.Merge legacy) throws IOException {
        SegmentInfo input = legacy.inputs().getFirst();
        LOG.info("Migrating segment {} with {} rows to the current format", input.getName(), input.getRowCount());
        return ManifestEdit.newBuilder()
                .addAllAddedSegments(rebuildSegment(name, partition, legacy, SegmentCache.TEXT_COMPONENTS))
                .build();
    }

    /** As {@link #rebuildSegment}, without the upload. */
    public List<SegmentInfo> rebuildLocally(
            String name, int partition, MergePolicy.Merge original, List<IndexComponent<?>> components)
            throws IOException {
        SegmentInfo input = Iterables.getOnlyElement(original.inputs());
        Path directory = cache.getDirectory(partition);
        Retention retention = getRetention();
        return cache.readSegments(partition, original.inputs(), components, () -> {
            try (Arena arena = Arena.ofConfined();
                    Segment segment =
                            LegacySegments.isLegacy(input) ? null : Segment.openSegment(directory, input, components)) {
                Iterator<Mutation> mutations = segment == null
                        ? LegacySegments.decodeMutations(directory, input, components, arena)
                        : SegmentDecoder.decodeMutations(segment);
                List<SegmentInfo> outputs =
                        createWriter(partition).rebuildSegment(name, original, applySettings(mutations), retention);
                // A bit that flipped meanwhile would be in the output, under a valid checksum.
                SegmentFiles.verifyFiles(directory, input, components);
                return outputs;
            }
        });
    }

    /** Adds the settings of each mutation's collection, and removes the mutations of dropped collections. */
    private Iterator<Mutation> applySettings(Iterator<Mutation> mutations) {
        Map<Long, Collection> collectionsById = Maps.uniqueIndex(view.listCollections(""), Collection::getId);
        Iterator<Mutation> retained = Iterators.filter(
                mutations,
                mutation -> collectionsById.containsKey(mutation.collectionId())
                        || !view.isCollectionDropped(mutation.collectionId()));
        return Iterators.transform(retained, mutation -> {
            Collection collection = collectionsById.get(mutation.collectionId());
            if (collection == null) {
                throw new IllegalStateException(
                        "Collection " + mutation.collectionId() + " is neither in the catalog nor dropped");
            }
            return new Mutation(
                    mutation.commitTs(),
                    mutation.collectionId(),
                    mutation.operation().toBuilder()
                            .setAnalyzer(collection.getAnalyzer())
                            .setVectorDimensionCount(collection.getVectorDimensionCount())
                            .build());
        });
    }

    /** Deletes uploaded segments that no edit will name. */
    public void discardSegments(List<SegmentInfo> segments) {
        failedUploadConsumer.accept(ObjectKeys.listKeys(segments));
    }

    public List<SegmentInfo> uploadSegments(int partition, List<SegmentInfo> segments) throws IOException {
        try {
            store.uploadObjects(SegmentObject.listObjects(partition, segments), cache.getDirectory(partition));
        } catch (IOException | RuntimeException e) {
            discardSegments(segments);
            throw e;
        }
        return segments;
    }

    private SegmentWriter createWriter(int partition) throws IOException {
        return new SegmentWriter(Files.createDirectories(cache.getDirectory(partition)), SegmentCache.COMPONENTS)
                .limitFlushHeap(heapBudget.getFlushHeapBytes());
    }

    public SegmentCache getCache() {
        return cache;
    }

    public Retention getRetention() {
        // A segment records that it omits the drops through its horizon. The view has only those through its cut.
        return new Retention(
                Math.min(view.getLatestCut().getTs(), view.getGcHorizonTs()), DroppedRows.selectDiscardableIds(view));
    }
}
