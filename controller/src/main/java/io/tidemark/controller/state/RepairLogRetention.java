package io.tidemark.controller.state;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps the log beyond {@code log_retention} while a repair may need it. See {@code journal/object-integrity.md}. */
final class RepairLogRetention {
    private static final long MAX_FLUSH_AGE_MICROS = TimeUnit.MINUTES.toMicros(1);
    /** Time for an operator to restore a copy of the store. Without a bound, one lost segment would fill the log's disks. */
    private static final long LOST_SEGMENT_HOLD_MICROS = TimeUnit.HOURS.toMicros(1);

    private RepairLogRetention() {}

    /**
     * The log stops aging a minute after flushes stop. A copy of the store then needs the same part of the log,
     * however long it takes to restore.
     */
    static long computeExtensionMicros(long latestTs, long minimumFlushedTs) {
        return minimumFlushedTs == 0 ? 0 : Math.max(0, latestTs - minimumFlushedTs - MAX_FLUSH_AGE_MICROS);
    }

    static boolean isLogHeld(List<PartitionManifest> manifests, long ts) {
        for (PartitionManifest manifest : manifests) {
            for (SegmentDamage damage : manifest.getDamageList()) {
                if (damage.getState() == SegmentDamage.State.REPAIRING
                        || ts - damage.getDetectedTs() < LOST_SEGMENT_HOLD_MICROS) {
                    return true;
                }
            }
        }
        return false;
    }
}
