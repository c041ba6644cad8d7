package io.tidemark.indexer.repair;

import com.google.common.collect.Maps;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.DocumentKey;
import io.tidemark.index.segment.MergeFilter;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.indexer.repair.RebuildPlanner.Step;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes exactly the retained rows of one segment again, from its ancestors and the log, so that no other segment changes.
 *
 * @param otherSegments the rest of the manifest
 * @param mutationListener gets each mutation before it is replayed
 */
record LineageRebuild(
        RepairWorkspace workspace,
        RebuildPlanner planner,
        List<SegmentInfo> otherSegments,
        IOConsumer<Mutation> mutationListener) {
    /** @param olderSegments the manifest's ordinary segments before the rebuilt one */
    List<SegmentInfo> writeOrdinarySegment(List<Step> steps, List<SegmentInfo> olderSegments) throws IOException {
        Step step = steps.getFirst();
        List<SegmentInfo> parts =
                new SegmentRebuild(workspace, () -> olderSegments, mutationListener).writeParts(step.sources);
        // History inputs merge only into a history segment. The planner relies on that one having all ended rows.
        List<SegmentInfo> outputs = workspace.mergeSegments(
                new MergePolicy.Merge(parts, olderSegments.isEmpty()),
                SegmentCache.COMPONENTS,
                new MergeFilter(createRowPredicate(step), (_, version) -> version),
                steps.size() > 1);
        List<SegmentInfo> segments = new ArrayList<>(MergePolicy.listOrdinarySegments(outputs));
        segments.addAll(
                writeHistorySegment(steps.subList(1, steps.size()), outputs.subList(segments.size(), outputs.size())));
        return segments;
    }

    /** Merges the ended rows of {@code steps} and {@code localHistory}. */
    List<SegmentInfo> writeHistorySegment(List<Step> steps, List<SegmentInfo> localHistory) throws IOException {
        List<SegmentInfo> history = new ArrayList<>(localHistory);
        for (Step step : steps) {
            List<SegmentInfo> parts = new SegmentRebuild(
                            workspace, () -> writeOlderParts(step.olderSegments), mutationListener)
                    .writeParts(step.sources);
            MergeFilter.RowPredicate rows = createRowPredicate(step);
            history.addAll(mergeHistory(
                    parts, (key, commitTs, endTs) -> endTs != Long.MAX_VALUE && rows.keepsRow(key, commitTs, endTs)));
        }
        return history.size() > 1 ? mergeHistory(history, new DistinctRowPredicate()) : history;
    }

    /** Operation timestamps and client versions stay in the ordinary segments. */
    private List<SegmentInfo> mergeHistory(List<SegmentInfo> inputs, MergeFilter.RowPredicate rows) throws IOException {
        return workspace.mergeSegments(
                new MergePolicy.Merge(inputs, true),
                SegmentCache.COMPONENTS,
                new MergeFilter(rows, (_, _) -> RowSource.NO_VERSION),
                true);
    }

    /** The manifest's segments may have been merged across the start of the step, so they are rebuilt as they were. */
    List<SegmentInfo> writeOlderParts(@Nullable List<SegmentInfo> olderSegments) throws IOException {
        if (olderSegments != null) {
            // Those that the manifest still has may be lost, and are then needed only for their own collections.
            Map<String, SegmentInfo> segmentsByName = Maps.uniqueIndex(otherSegments, SegmentInfo::getName);
            List<SegmentInfo> unchanged = olderSegments.stream()
                    .map(older -> segmentsByName.get(older.getName()))
                    .takeWhile(Objects::nonNull)
                    .toList();
            for (List<SegmentInfo> prefix : List.of(List.<SegmentInfo>of(), unchanged)) {
                Step older = planner.planLiveRows(olderSegments.subList(prefix.size(), olderSegments.size()));
                if (older != null) {
                    List<SegmentInfo> parts = new ArrayList<>(prefix);
                    parts.addAll(
                            new SegmentRebuild(workspace, () -> prefix, mutationListener).writeParts(older.sources));
                    return parts;
                }
            }
        }
        throw new UnresolvableMutationException("the segments that preceded it are gone");
    }

    private MergeFilter.RowPredicate createRowPredicate(Step step) throws IOException {
        List<Segment> overlapping = workspace.openSegments(
                step.unrecordedRanges.stream()
                        .flatMap(range -> listOverlappingSegments(otherSegments, range).stream())
                        .distinct()
                        .toList(),
                List.of());
        return (key, commitTs, endTs) -> endTs == Long.MAX_VALUE
                || (step.excludedRanges.stream()
                                .noneMatch(range -> range.getAfterTs() < commitTs && endTs <= range.getThroughTs())
                        && step.endedRowPredicate.keepsRow(key, commitTs, endTs)
                        && overlapping.stream().noneMatch(segment -> hasRow(segment, key, commitTs)));
    }

    /** An earlier row is visible at {@code commitTs} too if only a newer segment has the operation that ended it. */
    private static boolean hasRow(Segment segment, DocumentKey key, long commitTs) {
        int row = segment.findVisibleRow(key, commitTs);
        return row >= 0 && segment.getRows().getCommitTs(row) == commitTs;
    }

    static List<SegmentInfo> listOverlappingSegments(List<SegmentInfo> segments, SegmentInfo range) {
        return segments.stream()
                .filter(segment ->
                        segment.getAfterTs() < range.getThroughTs() && segment.getThroughTs() > range.getAfterTs())
                .toList();
    }

    /** An unrecorded range can repeat the rows of another step. A merge passes equal rows consecutively. */
    private static final class DistinctRowPredicate implements MergeFilter.RowPredicate {
        private @Nullable DocumentKey previousKey;
        private long previousCommitTs;

        @Override
        public boolean keepsRow(DocumentKey key, long commitTs, long endTs) {
            boolean isRepeated = commitTs == previousCommitTs && Objects.equals(key, previousKey);
            previousKey = key;
            previousCommitTs = commitTs;
            return !isRepeated;
        }
    }
}
