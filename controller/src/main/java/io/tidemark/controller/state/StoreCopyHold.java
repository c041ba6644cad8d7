package io.tidemark.controller.state;

import com.google.common.collect.Comparators;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.proto.Erasure;
import io.tidemark.node.Settings;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the replaced segments that a running copy of the store may have listed, and that the log cannot rebuild. Such a copy
 * lacks their replacements. See {@code journal/slow-store-copy.md}.
 */
record StoreCopyHold(MergeLineage lineage, Erasures erasures, HistoryRetention retention, Settings settings) {
    /** Bounds the store's size and the ledger under retentions of days. */
    private static final Duration MAX_DURATION = Duration.ofHours(1);

    /** When a copy is restored, the log still has this much from before its start. */
    private static final long LOGGED_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** The hold may take this fraction of the time that the retentions leave of {@code max_erasure_delay}. */
    private static final int ERASURE_TIME_DIVISOR = 10;

    Set<String> listHeldSegments(long latestTs, List<ClusterStatus.Node> nodes) {
        // snapshot_retention is the setting that bounds the space of replaced data. The defaults give log_retention.
        Duration duration = Collections.min(
                List.of(settings.logRetention(), settings.snapshotRetention().multipliedBy(2), MAX_DURATION));
        long releasedTs = Math.max(
                retention.computeRetentionLimit(latestTs, TimeUnit.MICROSECONDS.convert(duration)),
                findUrgentCleanupTs(duration));
        Map<String, Long> bytesByName = new HashMap<>();
        for (MergeRecord record : lineage.listRecordsAfter(releasedTs)) {
            for (SegmentInfo input : record.getInputsList()) {
                if (input.getAfterTs() < record.getTs() - LOGGED_MICROS) {
                    bytesByName.put(
                            input.getName(),
                            input.getFilesList().stream()
                                    .mapToLong(SegmentFile::getSizeBytes)
                                    .sum());
                }
            }
        }
        long heldBytes =
                bytesByName.values().stream().mapToLong(Long::longValue).sum();
        return hasSpace(nodes, heldBytes) ? bytesByName.keySet() : Set.of();
    }

    /** Returns the timestamp through which an erasure cannot wait for replaced objects. */
    private long findUrgentCleanupTs(Duration duration) {
        Duration available = settings.maxErasureDelay()
                .minus(Comparators.max(settings.snapshotRetention(), settings.logRetention()));
        boolean canScheduleWait = duration.compareTo(available.dividedBy(ERASURE_TIME_DIVISOR)) <= 0;
        return erasures.listPending().stream()
                .filter(erasure -> erasure.getIsPurge() || !canScheduleWait)
                .mapToLong(Erasure::getCleanupTs)
                .reduce(0, Math::max);
    }

    /** The hold ends long before it could make the disk of a local store low. */
    private static boolean hasSpace(List<ClusterStatus.Node> nodes, long heldBytes) {
        return nodes.stream()
                .filter(ClusterStatus.Node::getIsAlive)
                .flatMap(node -> node.getReport().getDisksList().stream())
                .filter(DiskReport::getIsObjectStore)
                .allMatch(disk -> !disk.getIsLow() && disk.getFreeBytes() >= heldBytes + 2 * disk.getMinFreeBytes());
    }
}
