package io.tidemark.controller.retention;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.controller.catalog.Manifests;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.LogRetentionSnapshot;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.sequencer.CutLog;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides what may leave the log. The invariant: the log completes every copy of the store that was taken after {@link
 * #restorableTs}. Only an inventory of the store advances that timestamp, to {@code log_retention} before it began, so
 * the passage of time alone discards nothing. See {@code journal/bugs/recent-backup-after-backlog.md}.
 */
public final class LogRetention {
    /** A store that accepts no uploads may be replaced by a copy from before that failure. */
    private static final long MAX_FLUSH_AGE_MICROS = TimeUnit.MINUTES.toMicros(1);
    /** For this long, a lost segment holds the whole log, and afterwards only the records of its own range. */
    private static final long LOST_SEGMENT_HOLD_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Manifests manifests;
    private final CutLog cutLog;
    private final HistoryRetention history;
    /** From a retained cut to the last timestamp at which it was the oldest that the store lacked. Values ascend too. */
    private final NavigableMap<Long, Long> unstoredTsByCutTs;

    private boolean hasStoreHistory;
    private long restorableTs;
    private long releasedDamageTs;

    public LogRetention(StateSnapshot snapshot, Manifests manifests, CutLog cutLog, HistoryRetention history) {
        this.manifests = manifests;
        this.cutLog = cutLog;
        this.history = history;
        LogRetentionSnapshot stored = snapshot.getLogRetention();
        unstoredTsByCutTs = new TreeMap<>(stored.getUnstoredTsByCutTsMap());
        hasStoreHistory = stored.getHasStoreHistory();
        restorableTs = stored.getRestorableTs();
        releasedDamageTs = stored.getReleasedDamageTs();
    }

    /** Records what the store has lacked until {@code ts}. Must precede the commands of each cut. */
    public void recordStoreState(long ts) {
        // After an upgrade, it is unknown when the retained cuts were flushed.
        long storedTs = hasStoreHistory ? manifests.computeMinimumFlushedTs() : 0;
        hasStoreHistory = true;
        for (DamagedSegment segment : manifests.listDamagedSegments()) {
            // The patches of a history segment's range were resolved against older versions, which a rebuild needs too.
            long afterTs = segment.isHistory() ? 0 : segment.info().getAfterTs();
            if (cutLog.hasRecords(afterTs, segment.info().getThroughTs())) {
                storedTs = Math.min(storedTs, afterTs);
            }
        }
        Long cutTs = cutLog.findNextCutTs(storedTs);
        if (cutTs != null) {
            unstoredTsByCutTs.tailMap(cutTs, false).clear();
            unstoredTsByCutTs.put(cutTs, ts);
        }
    }

    /** Records that, after {@code startTs}, the store had every object whose damage is not recorded. */
    public void recordInventory(long startTs, Entry entry) {
        // Flushes that wait for the log's disk space would otherwise hold that space for ever.
        long verifiedTs = entry.getAreFlushesOutOfSpace()
                ? startTs
                : Math.min(startTs, manifests.computeMinimumFlushedTs() + MAX_FLUSH_AGE_MICROS);
        if (history.getSkips().isBeforeSummedSkip(verifiedTs)) {
            return;
        }
        releasedDamageTs =
                Math.max(releasedDamageTs, history.computeRetentionLimit(verifiedTs, LOST_SEGMENT_HOLD_MICROS));
        if (!isHeldByDamage()) {
            restorableTs =
                    Math.max(restorableTs, history.computeRetentionLimit(verifiedTs, entry.getLogRetentionMicros()));
            unstoredTsByCutTs.values().removeIf(unstoredTs -> unstoredTs <= restorableTs);
        }
    }

    /** Returns a timestamp through which the store has had every record since {@link #restorableTs}. */
    public long computeTruncationLimit() {
        return unstoredTsByCutTs.isEmpty() ? restorableTs : Math.min(restorableTs, unstoredTsByCutTs.firstKey() - 1);
    }

    public boolean isHeldByDamage() {
        return hasHoldingDamage(releasedDamageTs);
    }

    /** The rule under which a {@linkplain StoredFormat#isLegacy legacy} entry at {@code ts} was first applied. */
    public boolean isHeldInLegacyEntry(long ts) {
        return hasHoldingDamage(ts - LOST_SEGMENT_HOLD_MICROS);
    }

    private boolean hasHoldingDamage(long releasedTs) {
        return manifests.listDamagedSegments().stream()
                .anyMatch(segment -> !segment.isLost() || segment.damage().getDetectedTs() > releasedTs);
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.setLogRetention(LogRetentionSnapshot.newBuilder()
                .putAllUnstoredTsByCutTs(unstoredTsByCutTs)
                .setHasStoreHistory(hasStoreHistory)
                .setRestorableTs(restorableTs)
                .setReleasedDamageTs(releasedDamageTs));
    }
}
