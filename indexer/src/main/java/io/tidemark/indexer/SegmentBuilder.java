package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Writes and uploads segments, and keeps them in a local cache for later merges. Thread-safe; every method blocks. */
final class SegmentBuilder {
    /** A flush reads only a few rows of its older segments, so it leaves their larger files to the scrub. */
    private static final long MAX_VERIFIED_FLUSH_INPUT_BYTES = 8 << 20;

    private final SegmentCache cache;
    private final ClusterView view;
    private final VerifiedStore store;
    private final Consumer<List<String>> failedUploadConsumer;

    SegmentBuilder(
            SegmentCache cache, ClusterView view, VerifiedStore store, Consumer<List<String>> failedUploadConsumer) {
        this.cache = cache;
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
                olderSources.add(cache.acquireSegment(partition, info));
            }
            List<SegmentInfo> outputs = createWriter(partition)
                    .flushMutations(
                            name, slice.mutations(), slice.afterTs(), slice.throughTs(), getRetention(), olderSources);
            cache.verifyCopies(SegmentObject.listObjects(partition, olderSegments).stream()
                    .filter(object -> object.file().getSizeBytes() <= MAX_VERIFIED_FLUSH_INPUT_BYTES)
                    .toList());
            return uploadSegments(partition, outputs);
        } catch (RuntimeException | InternalError e) {
            // A mapped file may have been damaged. The retry opens and verifies it again.
            cache.retainOpenSegments(partition, List.of());
            throw e;
        } finally {
            olderSources.forEach(Segment::close);
        }
    }

    List<SegmentInfo> mergeSegments(String name, int partition, MergePolicy.Merge merge) throws IOException {
        return mergeSegments(name, partition, merge, getRetention());
    }

    List<SegmentInfo> mergeSegments(String name, int partition, MergePolicy.Merge merge, Retention retention)
            throws IOException {
        List<SegmentInfo> outputs = cache.readSegments(
                partition,
                merge.inputs(),
                SegmentCache.COMPONENTS,
                () -> createWriter(partition).mergeSegments(name, merge, retention));
        cache.verifyCopies(SegmentObject.listObjects(partition, merge.inputs()));
        return uploadSegments(partition, outputs);
    }

    /** Deletes uploaded segments that no edit will name. */
    void discardSegments(List<SegmentInfo> segments) {
        failedUploadConsumer.accept(ObjectKeys.listKeys(segments));
    }

    private List<SegmentInfo> uploadSegments(int partition, List<SegmentInfo> segments) throws IOException {
        try {
            store.uploadObjects(SegmentObject.listObjects(partition, segments), cache.getDirectory(partition));
        } catch (IOException | RuntimeException e) {
            discardSegments(segments);
            throw e;
        }
        return segments;
    }

    private SegmentWriter createWriter(int partition) throws IOException {
        return new SegmentWriter(Files.createDirectories(cache.getDirectory(partition)), SegmentCache.COMPONENTS);
    }

    SegmentCache getCache() {
        return cache;
    }

    Retention getRetention() {
        // A segment records that it omits the drops through its horizon. The view has only those through its cut.
        return new Retention(Math.min(view.getLatestCut().getTs(), view.getGcHorizonTs()), view::isCollectionDropped);
    }
}
