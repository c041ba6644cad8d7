package io.tidemark.indexer;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.DocumentKey;
import io.tidemark.index.segment.MergeFilter;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Removes the documents of a lost ordinary segment. A document that this deletes also loses its client versions in every
 * segment, so that it can be sent again. All other keys keep theirs. Not thread-safe.
 */
final class LossRewrite {
    private final RepairWorkspace workspace;
    private final ClusterView view;
    private final PartitionManifest manifest;
    private final DamagedSegment target;
    private final Set<Long> collectionIds;
    private final List<SegmentInfo> olderSegments = new ArrayList<>();
    private final List<SegmentInfo> newerSegments = new ArrayList<>();
    private final List<SegmentInfo> removedSegments = new ArrayList<>();
    private final List<SegmentInfo> addedSegments = new ArrayList<>();

    /** @param collectionIds the live collections that {@code target} may have */
    LossRewrite(
            RepairWorkspace workspace,
            ClusterView view,
            PartitionManifest manifest,
            DamagedSegment target,
            Set<Long> collectionIds) {
        this.workspace = workspace;
        this.view = view;
        this.manifest = manifest;
        this.target = target;
        this.collectionIds = collectionIds;
        for (SegmentInfo segment : MergePolicy.listOrdinarySegments(manifest.getSegmentsList())) {
            if (!segment.equals(target.info()) && target.mayShareCollection(segment)) {
                (segment.getThroughTs() <= target.info().getAfterTs() ? olderSegments : newerSegments).add(segment);
            }
        }
        removedSegments.add(target.info());
    }

    List<SegmentInfo> getRemovedSegments() {
        return removedSegments;
    }

    /** Returns local segments. */
    List<SegmentInfo> getAddedSegments() {
        return addedSegments;
    }

    /** Replaces the segment with {@code replayed}, in which the patches of {@code patchedKeys} may have found no document. */
    void replaceSegment(List<SegmentInfo> replayed, Set<DocumentKey> patchedKeys) throws IOException {
        Predicate<DocumentKey> wasLive = hasRowsFile() ? selectLiveKeys(List.of(target.info())) : patchedKeys::contains;
        Predicate<DocumentKey> isDeleted =
                excludeSupersededKeys(wasLive.and(selectLiveKeys(replayed).negate()));
        addedSegments.addAll(replayed);
        rewriteOlderSegments(isDeleted, List.of());
    }

    /** Leaves the segment's operations as deletes if it has its rows file, and otherwise nothing. */
    void discardSegment() throws IOException {
        if (hasRowsFile()) {
            Predicate<DocumentKey> isDeleted = excludeSupersededKeys(selectLiveKeys(List.of(target.info())));
            rewriteOlderSegments(isDeleted, List.of());
            addFilteredCopy(target.info(), List.of(), new MergeFilter((_, _, _) -> false, isDeleted.negate()));
        } else if (!target.damage().getKeepsOlderDocuments()) {
            rewriteOlderSegments(excludeSupersededKeys(this::isAffected), target.listUnresolvedSegments(manifest));
        }
    }

    private boolean hasRowsFile() {
        return !target.isFileDamaged(SegmentObject.ROWS_EXTENSION);
    }

    private boolean isAffected(DocumentKey key) {
        return collectionIds.contains(key.getCollectionId());
    }

    private Predicate<DocumentKey> selectLiveKeys(List<SegmentInfo> segments) throws IOException {
        List<Segment> sources = workspace.openSegments(segments, List.of());
        return key -> sources.stream().anyMatch(source -> source.findVisibleRow(key, source.getThroughTs()) >= 0);
    }

    /**
     * Excludes the keys whose state a later operation decides. A conditional operation that only the log has does not
     * count, because it is resolved again after the loss.
     */
    private Predicate<DocumentKey> excludeSupersededKeys(Predicate<DocumentKey> isCandidate) throws IOException {
        List<Segment> newerSources = new ArrayList<>();
        List<SegmentInfo> logRanges = new ArrayList<>();
        for (SegmentInfo segment : newerSegments) {
            if (workspace.tryFetchFiles(segment, List.of())) {
                newerSources.addAll(workspace.openSegments(List.of(segment), List.of()));
            } else {
                logRanges.add(segment);
            }
        }
        // The rest of a partly truncated segment is lost with it.
        logRanges.removeIf(range -> range.getAfterTs() < view.getLogTruncatedTs());
        logRanges.add(RebuildPlanner.createLogRange(
                manifest.getFlushedTs(), view.getLatestCut().getTs()));
        Set<DocumentKey> loggedKeys = new HashSet<>();
        for (SegmentInfo range : logRanges) {
            workspace.readLog(
                    range.getAfterTs(),
                    range.getThroughTs(),
                    slice -> slice.mutations().stream()
                            .filter(mutation -> !ResolvedMutation.isConditional(mutation.operation()))
                            .map(ResolvedMutation::createKey)
                            .filter(isCandidate)
                            .forEach(loggedKeys::add));
        }
        return isCandidate.and(key ->
                !loggedKeys.contains(key) && newerSources.stream().noneMatch(source -> source.hasOperation(key)));
    }

    /** @param unresolved the segments that lose all rows of the affected collections */
    private void rewriteOlderSegments(Predicate<DocumentKey> isDeleted, List<SegmentInfo> unresolved)
            throws IOException {
        for (SegmentInfo segment : olderSegments) {
            boolean keepsRows = !unresolved.contains(segment);
            if (!keepsRows || hasClientVersion(segment, isDeleted)) {
                removedSegments.add(segment);
                addFilteredCopy(
                        segment,
                        SegmentCache.COMPONENTS,
                        new MergeFilter((key, _, _) -> keepsRows || !isAffected(key), isDeleted.negate()));
            }
        }
    }

    private boolean hasClientVersion(SegmentInfo segment, Predicate<DocumentKey> isSelected) throws IOException {
        List<Segment> sources = workspace.openSegments(List.of(segment), List.of());
        return sources.stream()
                .filter(Segment::hasVersions)
                .anyMatch(source -> collectionIds.stream()
                        .anyMatch(id -> Iterators.any(
                                source.iterateKeysAfter(new DocumentKey(id, ByteString.EMPTY)),
                                key -> isSelected.test(key)
                                        && RowSource.findVersion(sources, key, Long.MAX_VALUE)
                                                != RowSource.NO_VERSION)));
    }

    private void addFilteredCopy(SegmentInfo segment, List<IndexComponent<?>> components, MergeFilter filter)
            throws IOException {
        boolean isOldest = segment.equals(manifest.getSegments(0));
        addedSegments.addAll(workspace.mergeSegments(
                new MergePolicy.Merge(workspace.loadSegment(segment, components), isOldest),
                components,
                filter,
                false));
    }
}
