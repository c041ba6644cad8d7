package io.tidemark.indexer;

import com.google.common.collect.Comparators;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.node.Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** When each damaged segment of one partition gets its next repair attempt. Confined to the coordinator thread. */
final class RepairSchedule {
    /** Four heartbeats, in which nodes announce or upload their cached copies. */
    private static final Duration CACHE_REPAIR_DELAY = Duration.ofSeconds(2);

    private final Settings settings;
    /** A changed damage record is a new key, so it does not wait for the retry of its predecessor. */
    private final Map<SegmentDamage, Long> dueNanosByDamage = new HashMap<>();

    RepairSchedule(Settings settings) {
        this.settings = settings;
    }

    /** Returns the segment that has been due for the longest time, and of those the oldest. */
    Optional<DamagedSegment> selectDueSegment(PartitionManifest manifest, long nowNanos) {
        dueNanosByDamage.keySet().retainAll(manifest.getDamageList());
        List<DamagedSegment> segments = DamagedSegment.listSegments(manifest);
        return segments.stream()
                .filter(segment -> getWaitNanos(segment, nowNanos) <= 0)
                .min(Comparator.comparingLong(segment -> getWaitNanos(segment, nowNanos)));
    }

    /** An attempt reads the segment's objects, so the retries of a large one keep to the scrub's rate. */
    void recordAttempt(DamagedSegment segment, long nowNanos) {
        long sizeMib = segment.info().getFilesList().stream()
                        .mapToLong(SegmentFile::getSizeBytes)
                        .sum()
                >> 20;
        Duration delay = Comparators.max(
                segment.damage().getState() == SegmentDamage.State.LOST ? settings.scrubInterval() : CACHE_REPAIR_DELAY,
                Duration.ofSeconds(sizeMib / settings.scrubMibPerSecond()));
        dueNanosByDamage.put(segment.damage(), nowNanos + delay.toNanos());
    }

    private long getWaitNanos(DamagedSegment segment, long nowNanos) {
        return dueNanosByDamage.computeIfAbsent(segment.damage(), _ -> nowNanos + CACHE_REPAIR_DELAY.toNanos())
                - nowNanos;
    }
}
