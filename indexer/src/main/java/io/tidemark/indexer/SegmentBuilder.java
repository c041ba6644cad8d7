package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.storage.ObjectCache;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOSupplier;

/** Writes and uploads segments, and keeps them in a local cache for later merges. Thread-safe; every method blocks. */
final class SegmentBuilder {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);

    private final Path directory;
    private final ClusterView view;
    private final ObjectStore store;
    private final Consumer<List<String>> failedUploadConsumer;
    private final Map<Integer, OpenSegments> openSegments = new ConcurrentHashMap<>();

    SegmentBuilder(Path directory, ClusterView view, ObjectStore store, Consumer<List<String>> failedUploadConsumer) {
        this.directory = directory;
        this.view = view;
        this.store = store;
        this.failedUploadConsumer = failedUploadConsumer;
    }

    /** @param olderSegments newest first; what the slice's conditional mutations are resolved against */
    List<SegmentInfo> flushSlice(String name, LogBuffer.Slice slice, List<SegmentInfo> olderSegments)
            throws IOException {
        int partition = slice.partition();
        List<Segment> olderSources = new ArrayList<>();
        try {
            for (SegmentInfo info : olderSegments) {
                olderSources.add(getOpenSegments(partition)
                        .acquireSegment(
                                info,
                                () -> readSegments(
                                        partition,
                                        List.of(info),
                                        () -> Segment.openSegment(getDirectory(partition), info, COMPONENTS))));
            }
            return uploadSegments(
                    partition,
                    createWriter(partition)
                            .flushMutations(
                                    name,
                                    slice.mutations(),
                                    slice.afterTs(),
                                    slice.throughTs(),
                                    getRetention(),
                                    olderSources));
        } finally {
            olderSources.forEach(Segment::close);
        }
    }

    List<SegmentInfo> mergeSegments(String name, int partition, MergePolicy.Merge merge) throws IOException {
        return uploadSegments(
                partition,
                readSegments(
                        partition,
                        merge.inputs(),
                        () -> createWriter(partition).mergeSegments(name, merge, getRetention())));
    }

    /** Runs {@code reader} once the files of {@code segments} are in the local cache. */
    private <T> T readSegments(int partition, List<SegmentInfo> segments, IOSupplier<T> reader) throws IOException {
        ObjectCache cache = getCache(partition);
        for (String key : ObjectKeys.listKeys(segments)) {
            cache.fetchObject(key);
        }
        try {
            return reader.get();
        } catch (CorruptSegmentException e) {
            // The retry of the task downloads it again.
            Files.deleteIfExists(e.getFile());
            throw e;
        }
    }

    void retainFiles(int partition, Predicate<String> isKeyRetained) throws IOException {
        getCache(partition).retainObjects(isKeyRetained);
    }

    /** Closes the partition's other segments, once no flush reads them. */
    void retainOpenSegments(int partition, List<SegmentInfo> segments) {
        getOpenSegments(partition).retainSegments(segments);
    }

    boolean isOpen(int partition, SegmentInfo segment) {
        return getOpenSegments(partition).isOpen(segment);
    }

    void closeSegments() {
        openSegments.values().forEach(segments -> segments.retainSegments(List.of()));
    }

    private OpenSegments getOpenSegments(int partition) {
        return openSegments.computeIfAbsent(partition, _ -> new OpenSegments());
    }

    private List<SegmentInfo> uploadSegments(int partition, List<SegmentInfo> segments) throws IOException {
        List<String> keys = ObjectKeys.listKeys(segments);
        try {
            store.putObjects(keys.stream().collect(Collectors.toMap(key -> key, getDirectory(partition)::resolve)));
        } catch (IOException | RuntimeException e) {
            failedUploadConsumer.accept(keys);
            throw e;
        }
        return segments;
    }

    private SegmentWriter createWriter(int partition) throws IOException {
        return new SegmentWriter(Files.createDirectories(getDirectory(partition)), COMPONENTS);
    }

    private ObjectCache getCache(int partition) {
        return new ObjectCache(store, getDirectory(partition));
    }

    private Path getDirectory(int partition) {
        return directory.resolve(Integer.toString(partition));
    }

    Retention getRetention() {
        // A segment records that it omits the drops through its horizon. The view has only those through its cut.
        return new Retention(Math.min(view.getLatestCut().getTs(), view.getGcHorizonTs()), view::isCollectionDropped);
    }
}
