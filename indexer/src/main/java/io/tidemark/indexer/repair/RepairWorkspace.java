package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.flush.LogRangeReader;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.DamagedObjectException;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The local files of one repair attempt. The segments that it writes stay local until {@link #uploadSegments}, and the
 * coordinator deletes the rest when the task ends. Not thread-safe.
 */
final class RepairWorkspace implements AutoCloseable {
    private final PartitionRepairer context;
    private final BackupSource backup;
    private final SegmentCache cache;
    private final String taskName;
    private final int partition;
    private final List<Segment> openSegments = new ArrayList<>();
    private final Set<SegmentObject> readObjects = new HashSet<>();
    private int nameCount;

    RepairWorkspace(PartitionRepairer context, BackupSource backup, String taskName, int partition) {
        this.backup = backup;
        this.context = context;
        this.cache = context.builder().getCache();
        this.taskName = taskName;
        this.partition = partition;
    }

    Retention getRetention() {
        return context.builder().getRetention();
    }

    void readLog(long afterTs, long throughTs, IOConsumer<LogBuffer.Slice> consumer) throws IOException {
        if (afterTs < throughTs) {
            new LogRangeReader(partition, afterTs, throughTs, context.maxPartBytes(), consumer)
                    .readRange(context.log());
        }
    }

    /** Returns false if neither the store nor the backup has a valid rows file, or a valid file of {@code components}. */
    private boolean tryFetchFiles(SegmentInfo segment, List<IndexComponent<?>> components) throws IOException {
        boolean isComplete = true;
        for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, components)) {
            isComplete &= tryFetchObject(new SegmentObject(partition, segment.getName(), file));
        }
        return isComplete;
    }

    private boolean tryFetchObject(SegmentObject object) throws IOException {
        try {
            context.store().fetchObject(object, getDirectory(), false);
            return true;
        } catch (DamagedObjectException _) {
            return backup.fetchObject(object, getDirectory());
        }
    }

    /** Puts verified files of a segment of any partition into {@link #getDirectory}, or throws. */
    void fetchRowsAndText(int segmentPartition, SegmentInfo segment) throws IOException {
        for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, SegmentCache.TEXT_COMPONENTS)) {
            SegmentObject object = new SegmentObject(segmentPartition, segment.getName(), file);
            if (!tryFetchObject(object)) {
                throw new DamagedObjectException(object.getKey(), "neither the store nor the backup has it");
            }
            VerifiedStore.verifyCopy(object, getDirectory());
        }
    }

    /**
     * Returns the segment that a bulk load has copied to the backup, with an empty range at {@code boundTs}, after {@link
     * #fetchRowsAndText}. Returns null if there is no complete copy.
     */
    @Nullable
    List<SegmentInfo> fetchLoadCopy(Collection collection, int segmentPartition, long boundTs) throws IOException {
        for (SegmentInfo segment : backup.listLoadedSegments(collection, segmentPartition)) {
            try {
                fetchRowsAndText(segmentPartition, segment);
                return List.of(segment.toBuilder()
                        .setAfterTs(boundTs)
                        .setThroughTs(boundTs)
                        .build());
            } catch (DamagedObjectException _) {
                // Its worker may have been lost, and another has then built the partition.
            }
        }
        return null;
    }

    /** Frees the space of a segment, unless it is of this partition, whose replay may read it. */
    void deleteIfForeign(int segmentPartition, SegmentInfo segment) throws IOException {
        if (segmentPartition != partition) {
            SegmentFiles.deleteFiles(getDirectory(), segment);
        }
    }

    Path getDirectory() {
        return cache.getDirectory(partition);
    }

    /**
     * Returns the segment, or at most one local copy if it is a legacy segment or has a damaged index file.
     *
     * @param components all, or none if only the rows file is needed
     */
    List<SegmentInfo> loadSegment(SegmentInfo segment, List<IndexComponent<?>> components) throws IOException {
        if (tryFetchFiles(segment, components) && !LegacySegments.isLegacy(segment)) {
            return List.of(segment);
        }
        return rebuildSegment(
                new MergePolicy.Merge(List.of(segment), false),
                components.isEmpty() ? components : SegmentCache.TEXT_COMPONENTS);
    }

    /** See {@link SegmentPublisher#rebuildLocally}. */
    List<SegmentInfo> rebuildSegment(MergePolicy.Merge original, List<IndexComponent<?>> components)
            throws IOException {
        return context.builder().rebuildLocally(createName(), partition, original, components);
    }

    /** Opens the result of {@link #loadSegment}, which stays open until this workspace closes. */
    List<Segment> openSegment(SegmentInfo segment, List<IndexComponent<?>> components) throws IOException {
        int startIndex = openSegments.size();
        for (SegmentInfo loaded : loadSegment(segment, components)) {
            openSegments.add(cache.openSegment(partition, loaded, components));
            recordRead(loaded, components);
        }
        return List.copyOf(openSegments.subList(startIndex, openSegments.size()));
    }

    /** Returns the retention that also discards the collections that {@code isDiscarded} accepts. */
    Retention getRetention(LongPredicate isDiscarded) {
        Retention retention = getRetention();
        return new Retention(
                retention.gcHorizonTs(), retention.isCollectionDropped().or(isDiscarded));
    }

    /** Writes at most one ordinary segment, because a history segment would not be adjacent to the other parts. */
    List<SegmentInfo> flushSlice(LogBuffer.Slice slice, List<Segment> newestFirst, Retention retention)
            throws IOException {
        return new SegmentWriter(getDirectory(), SegmentCache.COMPONENTS, Integer.MAX_VALUE)
                .flushMutations(
                        createName(), slice.mutations(), slice.afterTs(), slice.throughTs(), retention, newestFirst);
    }

    /** Merges loaded segments. */
    List<SegmentInfo> mergeSegments(MergePolicy.Merge merge) throws IOException {
        return mergeSegments(merge, new SegmentWriter(getDirectory(), SegmentCache.COMPONENTS), getRetention());
    }

    /** Rewrites at most one loaded segment with only the selected collections. The result has the same kind and range. */
    List<SegmentInfo> filterSegments(List<SegmentInfo> loaded, LongPredicate isSelected) throws IOException {
        return mergeSegments(
                new MergePolicy.Merge(loaded, false),
                new SegmentWriter(getDirectory(), SegmentCache.COMPONENTS, Integer.MAX_VALUE),
                getRetention(isSelected.negate()));
    }

    private List<SegmentInfo> mergeSegments(MergePolicy.Merge merge, SegmentWriter writer, Retention retention)
            throws IOException {
        if (merge.inputs().isEmpty()) {
            return List.of();
        }
        List<IndexComponent<?>> components = SegmentCache.COMPONENTS;
        merge.inputs().forEach(input -> recordRead(input, components));
        return cache.readSegments(
                partition, merge.inputs(), components, () -> writer.mergeSegments(createName(), merge, retention));
    }

    /** Verifies every file that was read, and uploads {@code segments}, which this workspace wrote. */
    List<SegmentInfo> uploadSegments(List<SegmentInfo> segments) throws IOException {
        cache.verifyCopies(List.copyOf(readObjects));
        return context.builder().uploadSegments(partition, segments);
    }

    private void recordRead(SegmentInfo segment, List<IndexComponent<?>> components) {
        SegmentFiles.listRequiredFiles(segment, components)
                .forEach(file -> readObjects.add(new SegmentObject(partition, segment.getName(), file)));
    }

    String createName() {
        return taskName + "-" + nameCount++;
    }

    @Override
    public void close() {
        openSegments.forEach(Segment::close);
    }
}
