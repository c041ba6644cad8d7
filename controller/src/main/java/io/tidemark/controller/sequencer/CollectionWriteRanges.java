package io.tidemark.controller.sequencer;

import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.proto.WriteRanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a change feed pass a truncated part of the log that held only other collections' records. The invariant: every record
 * of a live collection above {@link #unlistedTs} lies in one of its ranges. See journal/bugs/k57-other-writes-end-pinned-feed.md.
 */
public final class CollectionWriteRanges {

    private final Map<Long, RangeList> rangesByCollection = new HashMap<>();
    /** The last cut with records of unknown collections. */
    private long unlistedTs;

    public CollectionWriteRanges(StateSnapshot snapshot) {
        unlistedTs = snapshot.getUnlistedWriteTs();
        WriteRanges unknown = new RangeList(snapshot.getView().getCut().getTs()).toMessage();
        for (Collection collection : snapshot.getView().getCollectionsList()) {
            rangesByCollection.put(
                    collection.getId(), new RangeList(snapshot.getWriteRangesOrDefault(collection.getId(), unknown)));
        }
    }

    /** @param changes has the effects of the commands of {@code cut}, which sequences {@code reports} */
    public void recordCut(Cut cut, List<ShardReport> reports, ViewUpdate.Builder changes, long truncatedTs) {
        for (ShardRange range : cut.getRangesList()) {
            ShardReport report = CutLog.getReport(range, reports);
            if (listsCollections(report, range)) {
                report.getNextSequenceByCollectionMap()
                        .forEach((id, nextSequence) -> addRange(id, range, nextSequence, truncatedTs));
            } else if (range.getRecordCount() > 0) {
                unlistedTs = cut.getTs();
            }
        }
        // A published collection is listed again, and keeps its ranges.
        changes.getCollectionsList()
                .forEach(created -> rangesByCollection.putIfAbsent(created.getId(), new RangeList(cut.getTs())));
        changes.getDropsList().forEach(drop -> rangesByCollection.remove(drop.getCollectionId()));
    }

    /** Returns a timestamp of at least {@code afterTs}, such that the collection has no record in (afterTs, result]. */
    public long findIdleThroughTs(long collectionId, long afterTs, long latestTs) {
        RangeList ranges = rangesByCollection.get(collectionId);
        if (ranges == null || afterTs < unlistedTs) {
            return afterTs;
        }
        return Math.max(
                afterTs,
                ranges.toMessage().getRangesList().stream()
                        .filter(range -> range.getThroughTs() > afterTs)
                        .mapToLong(WriteRanges.Range::getAfterTs)
                        .findFirst()
                        .orElse(latestTs));
    }

    /** Returns false only if the collection has no record above {@code afterTs}, also in the unrecorded {@code cut}. */
    public boolean mayHaveRecordAfter(long collectionId, long afterTs, Cut cut, List<ShardReport> reports) {
        for (ShardRange range : cut.getRangesList()) {
            ShardReport report = CutLog.getReport(range, reports);
            if (listsCollections(report, range)
                    ? report.getNextSequenceByCollectionOrDefault(collectionId, 0) > range.getFirstSequence()
                    : range.getRecordCount() > 0) {
                return true;
            }
        }
        return findIdleThroughTs(collectionId, afterTs, Long.MAX_VALUE) != Long.MAX_VALUE;
    }

    private static boolean listsCollections(ShardReport report, ShardRange range) {
        return report.getAfterIndex() <= range.getAfterIndex() && report.getNextSequenceByCollectionCount() > 0;
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        rangesByCollection.forEach((id, ranges) -> snapshot.putWriteRanges(id, ranges.toMessage()));
        snapshot.setUnlistedWriteTs(unlistedTs);
    }

    private void addRange(long collectionId, ShardRange range, long nextSequence, long truncatedTs) {
        RangeList known = rangesByCollection.get(collectionId);
        if (known == null || nextSequence <= range.getFirstSequence()) {
            return;
        }
        long afterTs = range.getFirstCommitTs() - 1;
        known.addRange(afterTs, afterTs + nextSequence - range.getFirstSequence(), truncatedTs);
    }

    /** The ranges of one collection, in order. A cut can update hundreds of them, so an update allocates nothing. */
    private static final class RangeList {
        private static final int MAX_RANGE_COUNT = 4;

        /** Range {@code i} is {@code (bounds[2 * i], bounds[2 * i + 1]]}. */
        private final long[] bounds = new long[2 * (MAX_RANGE_COUNT + 1)];

        private int boundCount;

        /** Null after an update, so that a snapshot converts only the collections that have changed. */
        private @Nullable WriteRanges message;

        RangeList(long throughTs) {
            addRange(0, throughTs, 0);
        }

        RangeList(WriteRanges stored) {
            stored.getRangesList().forEach(range -> addRange(range.getAfterTs(), range.getThroughTs(), 0));
        }

        void addRange(long afterTs, long throughTs, long truncatedTs) {
            message = null;
            bounds[boundCount++] = afterTs;
            bounds[boundCount++] = throughTs;
            if (boundCount == bounds.length) {
                int gapIndex = selectGap(truncatedTs);
                boundCount -= 2;
                System.arraycopy(bounds, gapIndex + 2, bounds, gapIndex, boundCount - gapIndex);
            }
        }

        /** Returns the index at which the gap to close starts: one before a truncated range, or else the shortest. */
        private int selectGap(long truncatedTs) {
            int gapIndex = 1;
            if (bounds[2] >= truncatedTs) {
                for (int index = 3; index < boundCount - 1; index += 2) {
                    if (bounds[index + 1] - bounds[index] < bounds[gapIndex + 1] - bounds[gapIndex]) {
                        gapIndex = index;
                    }
                }
            }
            return gapIndex;
        }

        WriteRanges toMessage() {
            if (message == null) {
                WriteRanges.Builder ranges = WriteRanges.newBuilder();
                for (int index = 0; index < boundCount; index += 2) {
                    ranges.addRangesBuilder().setAfterTs(bounds[index]).setThroughTs(bounds[index + 1]);
                }
                message = ranges.build();
            }
            return message;
        }
    }
}
