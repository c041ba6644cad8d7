package io.tidemark.indexer.repair;

import com.google.common.collect.Maps;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergeFilter;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored ancestors and the log ranges that have a segment's rows. They also have ended rows that the merges in
 * between moved to other history segments. Such a merge moves all ended rows of its range, so timestamps identify them.
 */
final class RebuildPlanner {
    private final RepairWorkspace workspace;
    private final Map<String, MergeRecord> recordsByOutput;
    private final long gcHorizonTs;
    private final LossOutputWriter lossOutputWriter;

    /** See {@link LossRepeater#writeOutput}. */
    interface LossOutputWriter {
        @Nullable
        List<SegmentInfo> writeOutput(RebuildPlanner planner, MergeRecord record) throws IOException;
    }

    /** One merge, whose result is a part of the segment. */
    static final class Step {
        /** Adjacent ordinary segments and log ranges, oldest first, or one history segment. */
        final List<SegmentInfo> sources = new ArrayList<>();

        /** As {@link #sources}, with the output of a loss in place of its local copy. */
        final List<SegmentInfo> ancestors = new ArrayList<>();
        /** The ancestors without ended rows. A row that began and ended within one is not in the segment. */
        final List<SegmentInfo> excludedRanges = new ArrayList<>();
        /** The ancestors without a record. Other segments of the manifest may have some of their ended rows. */
        final List<SegmentInfo> unrecordedRanges = new ArrayList<>();
        /** The history segments that the ancestors have absorbed. */
        final List<SegmentInfo> historyInputs = new ArrayList<>();
        /** For a history segment: the ordinary segments that preceded the sources, or null if they are unknown. */
        @Nullable
        List<SegmentInfo> olderSegments;

        MergeFilter.RowPredicate endedRowPredicate = (_, _, _) -> true;
    }

    private record Ancestor(SegmentInfo segment, boolean needsEndedRows) {}

    RebuildPlanner(
            RepairWorkspace workspace, List<MergeRecord> lineage, long gcHorizonTs, LossOutputWriter lossOutputWriter) {
        this.lossOutputWriter = lossOutputWriter;
        this.workspace = workspace;
        this.recordsByOutput = Maps.uniqueIndex(lineage, MergeRecord::getOutputName);
        this.gcHorizonTs = gcHorizonTs;
    }

    /** Returns a source without files. */
    static SegmentInfo createLogRange(long afterTs, long throughTs) {
        return SegmentInfo.newBuilder()
                .setAfterTs(afterTs)
                .setThroughTs(throughTs)
                .build();
    }

    static boolean isLogRange(SegmentInfo source) {
        return source.getFilesCount() == 0;
    }

    /** Returns the step of {@code segment} and then one for each history input, or null if a source is missing. */
    @Nullable
    List<Step> planSegment(SegmentInfo segment) throws IOException {
        List<Step> steps = new ArrayList<>();
        Deque<SegmentInfo> pending = new ArrayDeque<>(List.of(segment));
        while (!pending.isEmpty()) {
            SegmentInfo output = pending.remove();
            Step step = planStep(List.of(output), true);
            if (step == null) {
                return null;
            }
            MergeRecord record = recordsByOutput.get(output.getName());
            step.olderSegments = record == null ? null : record.getOlderSegmentsList();
            steps.add(step);
            pending.addAll(step.historyInputs);
        }
        return steps;
    }

    /** Returns the step that has the live rows of adjacent ordinary {@code segments}, or null if a source is missing. */
    @Nullable
    Step planLiveRows(List<SegmentInfo> segments) throws IOException {
        return planStep(segments, false);
    }

    /** Iterative, because each flush that merges adds a generation. */
    private @Nullable Step planStep(List<SegmentInfo> outputs, boolean needsEndedRows) throws IOException {
        Step step = new Step();
        Deque<Ancestor> pending = new ArrayDeque<>();
        outputs.forEach(output -> pending.add(new Ancestor(output, needsEndedRows)));
        while (!pending.isEmpty()) {
            Ancestor ancestor = pending.removeFirst();
            SegmentInfo segment = ancestor.segment();
            boolean hasEndedRows = ancestor.needsEndedRows()
                    && segment.getMinEndTs() != Long.MAX_VALUE
                    && segment.getThroughTs() > gcHorizonTs;
            if (ancestor.needsEndedRows() && !hasEndedRows) {
                step.excludedRanges.add(segment);
            }
            MergeRecord record = recordsByOutput.get(segment.getName());
            // A stored ancestor is preferred, because a replay of patches and versions depends on older segments.
            if (!isLogRange(segment) && workspace.tryFetchFiles(segment, SegmentCache.TEXT_COMPONENTS)) {
                step.sources.add(segment);
                step.ancestors.add(segment);
            } else if (record != null && record.hasLossFilter()) {
                List<SegmentInfo> local = lossOutputWriter.writeOutput(this, record);
                if (local == null) {
                    return null;
                }
                if (hasEndedRows && !tryInheritEndedRows(step, record)) {
                    return null;
                }
                step.sources.addAll(local);
                step.ancestors.add(segment);
            } else if (record != null) {
                for (SegmentInfo input : record.getInputsList().reversed()) {
                    if (input.getExpiresTs() == 0) {
                        pending.addFirst(new Ancestor(input, hasEndedRows));
                    } else if (hasEndedRows && !MergePolicy.isExpired(input, gcHorizonTs)) {
                        step.historyInputs.add(input);
                    }
                }
            } else if (workspace.isInLog(segment)) {
                addLogRange(step.sources, segment);
                addLogRange(step.ancestors, segment);
                if (hasEndedRows && !isLogRange(segment)) {
                    step.unrecordedRanges.add(segment);
                }
            } else {
                return null;
            }
        }
        return step;
    }

    /** The output of a loss has the ended rows of its input, except those of snapshots that the loss has ended. */
    private boolean tryInheritEndedRows(Step step, MergeRecord lossRecord) throws IOException {
        Step input = planStep(lossRecord.getInputsList(), true);
        if (input == null) {
            return false;
        }
        step.excludedRanges.addAll(input.excludedRanges);
        step.unrecordedRanges.addAll(input.unrecordedRanges);
        step.historyInputs.addAll(input.historyInputs);
        return true;
    }

    private static void addLogRange(List<SegmentInfo> sources, SegmentInfo range) {
        SegmentInfo first = !sources.isEmpty() && isLogRange(sources.getLast()) ? sources.removeLast() : range;
        sources.add(createLogRange(first.getAfterTs(), range.getThroughTs()));
    }
}
