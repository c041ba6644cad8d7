package io.tidemark.index.segment;

import com.google.common.collect.Iterables;
import io.tidemark.api.cluster.ErasurePlans;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Selects merges for a manifest or for the runs of a delta. Each segment is kept larger than all newer ones together by
 * a ratio, so their number is logarithmic in the partition's size. A higher ratio gives queries fewer sources and
 * rewrites each row more often. See journal/multi-version-segments.md.
 */
public final class MergePolicy {
    private static final double SIZE_RATIO = 2;
    /** Any key of a newer segment may replace a row of the oldest one, so this bounds its garbage at a third. */
    private static final double OLDEST_SIZE_RATIO = 3;
    /**
     * With this many rows for each collection of a segment, the fixed cost of a source is small beside a query's other work, and the bytes that
     * merges move through the object store matter more. See journal/cost-of-a-change.md.
     */
    private static final long LARGE_PARTITION_SIZE = 4_000_000;

    private static final double LARGE_PARTITION_SIZE_RATIO = 0.8;

    /** {@link #OLDEST_SIZE_RATIO} varies by this fraction among large partitions. */
    private static final double MAX_STAGGER_FRACTION = 0.1;

    /** In a large partition, a segment below the largest one's size divided by this has {@link #MINOR_SEGMENT_SIZE_RATIO}. */
    private static final int MINOR_SEGMENT_DIVISOR = 48;

    private static final double MINOR_SEGMENT_SIZE_RATIO = 0.28;

    /** Lower, because every replica in both lanes repeats the merge, and the next flush discards its result. */
    private static final double RUN_SIZE_RATIO = 1.25;
    /** While writes matter more than queries: about nine segments of one size are merged at a time. */
    private static final double LAZY_SIZE_RATIO = 1.0 / 8;

    /** In a bulk load, a flush normally replaces the runs before there are more, so merging them would be wasted. */
    private static final int MAX_UNMERGED_RUN_COUNT = 24;
    /**
     * Below this size, the fixed cost of a source outweighs the cost of rewriting it. Every flush rewrites a partition of
     * up to three times this size.
     */
    private static final int MINIMUM_SIZE = 64;

    /** A manifest keeps at most one segment this small after its oldest, because each costs every query the same lookups. */
    private static final int SMALL_SEGMENT_SIZE = 1024;

    private static final int ROWS_FILE_BYTES_PER_ENTRY = 256;

    /** A large document counts as many entries, so that a few small writes do not cause it to be rewritten. */
    private static final int OTHER_FILE_BYTES_PER_ENTRY = 2048;

    /** Fresh queries skip them, and at the default retention most expire before there are this many. */
    private static final int MAX_HISTORY_SEGMENT_COUNT = 32;

    private static final int HISTORY_MERGE_WIDTH = 4;

    /** A segment is rewritten by itself once one in this many of its rows is in a dropped collection. */
    private static final int DROPPED_FRACTION_DIVISOR = 8;

    private MergePolicy() {}

    /**
     * @param inputs either adjacent ordinary segments, oldest first, or history segments
     * @param includesOldest true if no older segment exists, so that tombstones can be discarded
     */
    public record Merge(List<SegmentInfo> inputs, boolean includesOldest) {
        public static final Merge NONE = new Merge(List.of(), false);

        public Merge {
            inputs = List.copyOf(inputs);
        }
    }

    /** Returns the next merge for all {@code segments} of a manifest, in any order. Call it again after each edit. */
    public static Optional<Merge> selectMerge(List<SegmentInfo> segments, Retention retention) {
        long largestSize = segments.stream()
                .filter(MergePolicy::hasLargeCollection)
                .mapToLong(SegmentInfo::getRowCount)
                .max()
                .orElse(0);
        return selectTieredMerge(
                        segments, OLDEST_SIZE_RATIO, size -> selectSizeRatio(size, largestSize), SMALL_SEGMENT_SIZE)
                .or(() -> selectHistoryMerge(segments, retention.gcHorizonTs()))
                .or(() -> selectRewrite(segments, retention))
                .or(() -> selectUnlistedSegment(segments, retention.gcHorizonTs()));
    }

    private static boolean hasLargeCollection(SegmentInfo segment) {
        return segment.getRowCount() >= LARGE_PARTITION_SIZE
                && segment.getRowCount()
                        >= LARGE_PARTITION_SIZE
                                * Set.copyOf(segment.getSampledCollectionIdsList())
                                        .size();
    }

    /** @param largestSize 0 unless the partition is large */
    private static double selectSizeRatio(long size, long largestSize) {
        if (largestSize == 0) {
            return SIZE_RATIO;
        }
        return size < largestSize / MINOR_SEGMENT_DIVISOR ? MINOR_SEGMENT_SIZE_RATIO : LARGE_PARTITION_SIZE_RATIO;
    }

    /** The loss of a segment without a list of its collections would refuse all collections. A rewrite adds the list. */
    private static Optional<Merge> selectUnlistedSegment(List<SegmentInfo> segments, long gcHorizonTs) {
        return segments.stream()
                .filter(segment -> segment.getFilesCount() > 0
                        && segment.getKeyCount() > SegmentCollections.MAX_LEGACY_ID_COUNT
                        && !SegmentCollections.hasIds(segment)
                        && !isExpired(segment, gcHorizonTs))
                .findFirst()
                .map(segment -> new Merge(List.of(segment), false));
    }

    /** As {@link #selectMerge}, but leaves more segments and rewrites rows less often. */
    public static Optional<Merge> selectLazyMerge(List<SegmentInfo> segments, Retention retention) {
        return selectTieredMerge(segments, LAZY_SIZE_RATIO, _ -> LAZY_SIZE_RATIO, 0)
                .or(() -> selectHistoryMerge(segments, retention.gcHorizonTs()))
                // The backlog may be waiting for the space that this frees.
                .or(() -> selectRewrite(segments, retention));
    }

    /** Returns the next merge that removes data which {@code target} covers. Its output is not selected again. */
    public static Optional<Merge> selectErasureMerge(PartitionManifest manifest, ErasurePlan.Target target) {
        List<SegmentInfo> inputs = manifest.getFlushedTs() < target.getErasureTs()
                ? List.of()
                : ErasurePlans.selectMergeInputs(manifest, target);
        return inputs.isEmpty()
                ? Optional.empty()
                : Optional.of(new Merge(
                        inputs, listOrdinarySegments(manifest.getSegmentsList()).indexOf(inputs.getFirst()) == 0));
    }

    /** Returns the inputs of the next merge among a delta's adjacent {@code runs}, or an empty list. */
    public static List<SegmentInfo> selectRunMerge(List<SegmentInfo> runs, long gcHorizonTs, boolean isLazy) {
        if (isLazy && runs.size() <= MAX_UNMERGED_RUN_COUNT) {
            return List.of();
        }
        double ratio = isLazy ? LAZY_SIZE_RATIO : RUN_SIZE_RATIO;
        return selectTieredMerge(runs, ratio, _ -> ratio, 0)
                .or(() -> selectHistoryMerge(runs, gcHorizonTs))
                .map(Merge::inputs)
                .orElse(List.of());
    }

    /** Returns true for a history segment that has no row visible at or above {@code snapshotTs}. */
    public static boolean isExpired(SegmentInfo segment, long snapshotTs) {
        return segment.getExpiresTs() != 0 && segment.getExpiresTs() <= snapshotTs;
    }

    /**
     * Returns the number of entries that a merge reads: rows, or keys where tombstones dominate. A few hot keys have many
     * timestamps instead, which only the size of the rows file shows.
     */
    public static long getSize(SegmentInfo segment) {
        long size = Math.max(MINIMUM_SIZE, Math.max(segment.getRowCount(), segment.getKeyCount()));
        for (SegmentFile file : segment.getFilesList()) {
            boolean isRowsFile = file.getExtension().equals(SegmentFiles.ROWS_EXTENSION);
            size = Math.max(
                    size, file.getSizeBytes() / (isRowsFile ? ROWS_FILE_BYTES_PER_ENTRY : OTHER_FILE_BYTES_PER_ENTRY));
        }
        return size;
    }

    private static Optional<Merge> selectTieredMerge(
            List<SegmentInfo> segments, double oldestRatio, LongToDoubleFunction ratioBySize, int smallSize) {
        List<SegmentInfo> ordinary = listOrdinarySegments(segments);
        long newerSize = sumSizes(ordinary);
        for (int index = 0; index < ordinary.size() - 1; index++) {
            long size = getSize(ordinary.get(index));
            newerSize -= size;
            if (size
                    <= (index == 0
                            ? oldestRatio * computeStaggerFactor(ordinary.getFirst()) * newerSize
                            : Math.max(smallSize, ratioBySize.applyAsDouble(size) * newerSize))) {
                return Optional.of(new Merge(ordinary.subList(index, ordinary.size()), index == 0));
            }
        }
        return Optional.empty();
    }

    /**
     * Partitions have one size and one write rate, so their largest merges would all be due at once. Returns 1 to 2 for a bulk load's
     * segments, and about 1 for other large ones.
     */
    private static double computeStaggerFactor(SegmentInfo segment) {
        SplittableRandom random = new SplittableRandom(segment.getName().hashCode());
        if (segment.getLoadTs() != 0) {
            return random.nextDouble(1, 2);
        }
        return hasLargeCollection(segment) ? 1 + random.nextDouble(-MAX_STAGGER_FRACTION, MAX_STAGGER_FRACTION) : 1;
    }

    /** Frees the rows of dropped collections without waiting for writes. History segments expire instead. */
    public static Optional<Merge> selectRewrite(List<SegmentInfo> segments, Retention retention) {
        // An indexer calls this for every partition in every step, and nearly always finds nothing.
        if (!Iterables.any(segments, segment -> hasManyDroppedRows(segment, retention))) {
            return Optional.empty();
        }
        List<SegmentInfo> ordinary = listOrdinarySegments(segments);
        int index = Iterables.indexOf(ordinary, segment -> hasManyDroppedRows(segment, retention));
        return index < 0 ? Optional.empty() : Optional.of(new Merge(List.of(ordinary.get(index)), index == 0));
    }

    private static boolean hasManyDroppedRows(SegmentInfo segment, Retention retention) {
        int droppedCount = 0;
        boolean isDropped = false;
        for (int sample = 0; sample < segment.getSampledCollectionIdsCount(); sample++) {
            long collectionId = segment.getSampledCollectionIds(sample);
            if (sample == 0 || collectionId != segment.getSampledCollectionIds(sample - 1)) {
                isDropped = retention.isCollectionDropped().test(collectionId);
            }
            droppedCount += isDropped ? 1 : 0;
        }
        return droppedCount > 0 && droppedCount * DROPPED_FRACTION_DIVISOR >= segment.getSampledCollectionIdsCount();
    }

    /** Returns the segments that are not history segments, oldest first. */
    public static List<SegmentInfo> listOrdinarySegments(List<SegmentInfo> segments) {
        return segments.stream()
                .filter(segment -> segment.getExpiresTs() == 0)
                .sorted(Comparator.comparingLong(SegmentInfo::getThroughTs))
                .toList();
    }

    private static Optional<Merge> selectHistoryMerge(List<SegmentInfo> segments, long gcHorizonTs) {
        List<SegmentInfo> history = segments.stream()
                .filter(segment -> segment.getExpiresTs() > gcHorizonTs)
                .sorted(Comparator.comparingLong(SegmentInfo::getExpiresTs))
                .toList();
        if (history.size() <= MAX_HISTORY_SEGMENT_COUNT) {
            return Optional.empty();
        }
        return IntStream.rangeClosed(0, history.size() - HISTORY_MERGE_WIDTH)
                .mapToObj(start -> history.subList(start, start + HISTORY_MERGE_WIDTH))
                .filter(MergePolicy::isBalanced)
                .min(Comparator.comparingLong(MergePolicy::sumSizes))
                .map(window -> new Merge(window, false));
    }

    /** Returns true if the merge at least doubles each input, which bounds how often a row is rewritten. */
    private static boolean isBalanced(List<SegmentInfo> inputs) {
        long totalSize = sumSizes(inputs);
        return inputs.stream().allMatch(input -> 2 * getSize(input) <= totalSize);
    }

    private static long sumSizes(List<SegmentInfo> segments) {
        return segments.stream().mapToLong(MergePolicy::getSize).sum();
    }
}
