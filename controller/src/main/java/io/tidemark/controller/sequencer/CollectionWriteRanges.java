package io.tidemark.controller.sequencer;

import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.proto.WriteRanges;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets a change feed pass a truncated part of the log that held only other collections' records. The invariant: every record
 * of a live collection above {@link #unlistedTs} lies in one of its ranges. See journal/bugs/k57-other-writes-end-pinned-feed.md.
 */
public final class CollectionWriteRanges {
    private static final int MAX_RANGE_COUNT = 4;

    private final Map<Long, WriteRanges> rangesByCollection = new HashMap<>();
    /** The last cut with records of unknown collections. */
    private long unlistedTs;

    public CollectionWriteRanges(StateSnapshot snapshot) {
        unlistedTs = snapshot.getUnlistedWriteTs();
        WriteRanges unknown = createRanges(snapshot.getView().getCut().getTs());
        for (Collection collection : snapshot.getView().getCollectionsList()) {
            rangesByCollection.put(collection.getId(), snapshot.getWriteRangesOrDefault(collection.getId(), unknown));
        }
    }

    /** @param changes has the effects of the commands of {@code cut}, which sequences {@code reports} */
    public void recordCut(Cut cut, List<ShardReport> reports, ViewUpdate.Builder changes, long truncatedTs) {
        for (ShardRange range : cut.getRangesList()) {
            ShardReport report = CutLog.getReport(range, reports);
            if (report.getAfterIndex() <= range.getAfterIndex() && report.getNextSequenceByCollectionCount() > 0) {
                report.getNextSequenceByCollectionMap()
                        .forEach((id, nextSequence) -> addRange(id, range, nextSequence, truncatedTs));
            } else if (range.getRecordCount() > 0) {
                unlistedTs = cut.getTs();
            }
        }
        // A published collection is listed again, and keeps its ranges.
        changes.getCollectionsList()
                .forEach(created -> rangesByCollection.putIfAbsent(created.getId(), createRanges(cut.getTs())));
        changes.getDropsList().forEach(drop -> rangesByCollection.remove(drop.getCollectionId()));
    }

    /** Returns a timestamp of at least {@code afterTs}, such that the collection has no record in (afterTs, result]. */
    public long findIdleThroughTs(long collectionId, long afterTs, long latestTs) {
        WriteRanges ranges = rangesByCollection.get(collectionId);
        if (ranges == null || afterTs < unlistedTs) {
            return afterTs;
        }
        return Math.max(
                afterTs,
                ranges.getRangesList().stream()
                        .filter(range -> range.getThroughTs() > afterTs)
                        .mapToLong(WriteRanges.Range::getAfterTs)
                        .findFirst()
                        .orElse(latestTs));
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.putAllWriteRanges(rangesByCollection).setUnlistedWriteTs(unlistedTs);
    }

    private void addRange(long collectionId, ShardRange range, long nextSequence, long truncatedTs) {
        WriteRanges known = rangesByCollection.get(collectionId);
        if (known == null || nextSequence <= range.getFirstSequence()) {
            return;
        }
        long afterTs = range.getFirstCommitTs() - 1;
        WriteRanges.Builder ranges =
                known.toBuilder().addRanges(createRange(afterTs, afterTs + nextSequence - range.getFirstSequence()));
        if (ranges.getRangesCount() > MAX_RANGE_COUNT) {
            int index = selectMergeIndex(ranges.getRangesList(), truncatedTs);
            ranges.setRanges(
                            index,
                            createRange(
                                    ranges.getRanges(index).getAfterTs(),
                                    ranges.getRanges(index + 1).getThroughTs()))
                    .removeRanges(index + 1);
        }
        rangesByCollection.put(collectionId, ranges.build());
    }

    /** Returns the range to merge with its successor. A gap before a truncated range is useless; else the shortest goes. */
    private static int selectMergeIndex(List<WriteRanges.Range> ranges, long truncatedTs) {
        return ranges.get(1).getAfterTs() < truncatedTs
                ? 0
                : IntStream.range(0, ranges.size() - 1)
                        .boxed()
                        .min(Comparator.comparingLong(
                                index -> ranges.get(index + 1).getAfterTs()
                                        - ranges.get(index).getThroughTs()))
                        .orElseThrow();
    }

    private static WriteRanges createRanges(long throughTs) {
        return WriteRanges.newBuilder().addRanges(createRange(0, throughTs)).build();
    }

    private static WriteRanges.Range createRange(long afterTs, long throughTs) {
        return WriteRanges.Range.newBuilder()
                .setAfterTs(afterTs)
                .setThroughTs(throughTs)
                .build();
    }
}
