package io.tidemark.indexer.repair;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The keys whose documents an accepted loss deletes. They lose their client versions in every segment, so that the
 * documents can be sent again. Not thread-safe.
 */
final class LostKeys {
    private final RepairWorkspace workspace;
    private final Set<Long> collectionIds;
    private final List<Segment> newerSegments = new ArrayList<>();
    private final Set<DocumentKey> loggedKeys = new HashSet<>();
    /** The highest version among the upserts that are resolved after the loss. */
    private final Map<DocumentKey, Long> loggedVersionsByKey = new HashMap<>();

    private Predicate<DocumentKey> isCandidate = this::isAffected;

    /** Starts with all keys of the collections that {@code lost} may have. */
    LostKeys(RepairWorkspace workspace, ClusterView view, DamagedSegment lost) {
        this.workspace = workspace;
        this.collectionIds = lost.streamCollections(view).map(Collection::getId).collect(Collectors.toSet());
    }

    /** Selects the keys with a live row at the end of {@code segments}, which are ordinary and oldest first. */
    Predicate<DocumentKey> selectLiveKeys(List<SegmentInfo> segments) throws IOException {
        List<Segment> sources = workspace.openSegments(segments, List.of());
        return key -> {
            for (Segment source : sources.reversed()) {
                boolean isLive = source.findVisibleRow(key, source.getThroughTs()) >= 0;
                if (isLive || source.hasOperation(key)) {
                    return isLive;
                }
            }
            return false;
        };
    }

    /** Returns the commit timestamp of the last patch of one of the keys in {@code (afterTs, throughTs]}, or 0. */
    long findLastPatchTs(long afterTs, long throughTs) throws IOException {
        LongAccumulator lastTs = new LongAccumulator(Math::max, 0);
        workspace.readLog(
                afterTs,
                throughTs,
                slice -> slice.mutations().stream()
                        .filter(mutation ->
                                mutation.operation().getIsPatch() && containsKey(ResolvedMutation.createKey(mutation)))
                        .forEach(mutation -> lastTs.accumulate(mutation.commitTs())));
        return lastTs.get();
    }

    /** Retains the keys that a log range among {@code sources} patches, and that have no live row in their {@code replay}. */
    void retainUnresolvedPatches(List<SegmentInfo> sources, List<SegmentInfo> replay) throws IOException {
        Set<DocumentKey> patchedKeys = new HashSet<>();
        for (SegmentInfo source : sources) {
            if (RebuildPlanner.isLogRange(source)) {
                workspace.readLog(
                        source.getAfterTs(),
                        source.getThroughTs(),
                        slice -> slice.mutations().stream()
                                .filter(mutation -> mutation.operation().getIsPatch())
                                .map(ResolvedMutation::createKey)
                                .forEach(patchedKeys::add));
            }
        }
        retainKeys(selectLiveKeys(replay).negate().and(patchedKeys::contains));
    }

    void retainKeys(Predicate<DocumentKey> isRetained) {
        isCandidate = isCandidate.and(isRetained);
    }

    /**
     * Removes the keys whose state an operation of a newer segment or log range decides. A versioned operation in the log
     * never counts, because it records its own version if it applies.
     *
     * @param countsPatches false for a log range whose patches are resolved after the loss, and so find no document
     */
    void removeSupersededKeys(SegmentInfo source, boolean countsPatches) throws IOException {
        if (!RebuildPlanner.isLogRange(source)) {
            newerSegments.addAll(workspace.openSegments(List.of(source), List.of()));
            return;
        }
        workspace.readLog(source.getAfterTs(), source.getThroughTs(), slice -> {
            if (!countsPatches) {
                recordLoggedVersions(slice.mutations());
            }
            slice.mutations().stream()
                    .filter(mutation -> mutation.operation().getIsPatch()
                            ? countsPatches
                            : !mutation.operation().hasVersion())
                    .map(ResolvedMutation::createKey)
                    .filter(isCandidate)
                    .forEach(loggedKeys::add);
        });
    }

    /** Records the versioned upserts of a log range that is resolved after the loss. Those that were void must stay so. */
    private void recordLoggedVersions(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            DocumentKey key = ResolvedMutation.createKey(mutation);
            if (mutation.operation().hasVersion() && !mutation.operation().getIsDelete() && isCandidate.test(key)) {
                loggedVersionsByKey.merge(key, mutation.operation().getVersion(), Math::max);
            }
        }
    }

    /** A version above all logged ones is only lowered to them, so they stay void and the document can be sent again. */
    private long mapVersion(DocumentKey key, long version) {
        if (!containsKey(key)) {
            return version;
        }
        long loggedVersion = loggedVersionsByKey.getOrDefault(key, RowSource.NO_VERSION);
        return loggedVersion < version ? loggedVersion : RowSource.NO_VERSION;
    }

    boolean hasClientVersion(SegmentInfo segment) throws IOException {
        List<Segment> sources = workspace.openSegments(List.of(segment), List.of());
        return sources.stream()
                .filter(Segment::hasVersions)
                .anyMatch(source -> collectionIds.stream()
                        .anyMatch(id -> Iterators.any(
                                source.iterateKeysAfter(new DocumentKey(id, ByteString.EMPTY)),
                                key -> containsKey(key)
                                        && RowSource.findVersion(sources, key, Long.MAX_VALUE)
                                                != RowSource.NO_VERSION)));
    }

    /**
     * Writes what the loss leaves of {@code segment} as at most one local segment. Its operations stay, as deletes.
     *
     * @param components none for the lost segment, which keeps no row
     */
    List<SegmentInfo> filterSegment(SegmentInfo segment, List<IndexComponent<?>> components, boolean removesRows)
            throws IOException {
        return workspace.mergeSegments(
                new MergePolicy.Merge(workspace.loadSegment(segment, components), false),
                components,
                new MergeFilter(
                        (key, _, _) -> !components.isEmpty() && !(removesRows && isAffected(key)), this::mapVersion),
                false);
    }

    private boolean containsKey(DocumentKey key) {
        return isCandidate.test(key)
                && !loggedKeys.contains(key)
                && newerSegments.stream().noneMatch(segment -> segment.hasOperation(key));
    }

    private boolean isAffected(DocumentKey key) {
        return collectionIds.contains(key.getCollectionId());
    }
}
