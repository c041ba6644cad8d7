package io.tidemark.index.segment;

import io.tidemark.api.proto.SegmentInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Selects merges for a manifest or for the runs of a delta. Each segment is kept more than twice as large as all newer
 * ones together, so their number is logarithmic in the partition's size and small enough for queries, which pay for
 * every source. See journal/multi-version-segments.md.
 */
public final class MergePolicy {
    private static final int SIZE_RATIO = 2;
    /** Any key of a newer segment may replace a row of the oldest one, so this bounds its garbage at a third. */
    private static final int OLDEST_SIZE_RATIO = 3;
    /** Below this size, the fixed cost of a source outweighs the cost of rewriting it. */
    private static final int MINIMUM_SIZE = 512;

    private static final int MAX_HISTORY_SEGMENT_COUNT = 8;
    private static final int HISTORY_MERGE_WIDTH = 4;

    private MergePolicy() {}

    /**
     * @param inputs either adjacent ordinary segments, oldest first, or history segments
     * @param includesOldest true if no older segment exists, so that tombstones can be discarded
     */
    public record Merge(List<SegmentInfo> inputs, boolean includesOldest) {
        public Merge {
            inputs = List.copyOf(inputs);
        }
    }

    /** Returns the next merge for all {@code segments} of a manifest, in any order. Call it again after each edit. */
    public static Optional<Merge> selectMerge(List<SegmentInfo> segments, long gcHorizonTs) {
        return selectTieredMerge(segments).or(() -> selectHistoryMerge(segments, gcHorizonTs));
    }

    /** Returns the history segments that no readable snapshot needs. An edit removes them and adds nothing. */
    public static List<SegmentInfo> listExpiredSegments(List<SegmentInfo> segments, long gcHorizonTs) {
        return segments.stream()
                .filter(segment -> isExpired(segment, gcHorizonTs))
                .toList();
    }

    /** Returns true for a history segment that has no row visible at or above {@code snapshotTs}. */
    public static boolean isExpired(SegmentInfo segment, long snapshotTs) {
        return segment.getExpiresTs() != 0 && segment.getExpiresTs() <= snapshotTs;
    }

    /** Returns the number of entries that a merge reads: rows, or keys where tombstones dominate. */
    public static long getSize(SegmentInfo segment) {
        return Math.max(MINIMUM_SIZE, Math.max(segment.getRowCount(), segment.getKeyCount()));
    }

    private static Optional<Merge> selectTieredMerge(List<SegmentInfo> segments) {
        List<SegmentInfo> ordinary = segments.stream()
                .filter(segment -> segment.getExpiresTs() == 0)
                .sorted(Comparator.comparingLong(SegmentInfo::getThroughTs))
                .toList();
        long newerSize = sumSizes(ordinary);
        for (int index = 0; index < ordinary.size() - 1; index++) {
            long size = getSize(ordinary.get(index));
            newerSize -= size;
            if (size <= (index == 0 ? OLDEST_SIZE_RATIO : SIZE_RATIO) * newerSize) {
                return Optional.of(new Merge(ordinary.subList(index, ordinary.size()), index == 0));
            }
        }
        return Optional.empty();
    }

    private static Optional<Merge> selectHistoryMerge(List<SegmentInfo> segments, long gcHorizonTs) {
        List<SegmentInfo> history = segments.stream()
                .filter(segment -> segment.getExpiresTs() > gcHorizonTs)
                .sorted(Comparator.comparingLong(SegmentInfo::getExpiresTs))
                .toList();
        if (history.size() <= MAX_HISTORY_SEGMENT_COUNT) {
            return Optional.empty();
        }
        List<SegmentInfo> cheapest = history.subList(0, HISTORY_MERGE_WIDTH);
        for (int start = 1; start + HISTORY_MERGE_WIDTH <= history.size(); start++) {
            List<SegmentInfo> window = history.subList(start, start + HISTORY_MERGE_WIDTH);
            if (sumSizes(window) < sumSizes(cheapest)) {
                cheapest = window;
            }
        }
        return Optional.of(new Merge(cheapest, false));
    }

    private static long sumSizes(List<SegmentInfo> segments) {
        return segments.stream().mapToLong(MergePolicy::getSize).sum();
    }
}
