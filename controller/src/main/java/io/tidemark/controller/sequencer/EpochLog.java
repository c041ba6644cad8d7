package io.tidemark.controller.sequencer;

import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.List;

/** The epochs and the last write, by which nodes recognize controllers that run on old copies of their disks. */
public final class EpochLog {
    private static final int MAX_EPOCH_COUNT = 1024;
    /** The records of a cut take the timestamps directly below it. */
    private static final long RECORD_MARGIN_MICROS = 1_000_000;

    private EpochHistory history;
    private long lastWriteTs;

    public EpochLog(ViewUpdate view) {
        history = view.getEpochHistory();
        lastWriteTs = view.getLastWriteTs();
    }

    /** @param changes has the effects of the entry's commands */
    public void recordCut(Entry entry, boolean isNewTerm, Cut cut, ViewUpdate.Builder changes) {
        // Members replay legacy entries from different snapshots.
        if (StoredFormat.isLegacy(entry)) {
            return;
        }
        if (isNewTerm || entry.getStartsEpoch()) {
            EpochHistory.Builder extended = history.toBuilder()
                    .addEpochs(Epoch.newBuilder()
                            .setId(entry.getProposalId())
                            .setAfterTs(cut.getPreviousTs())
                            .setResumedTs(entry.getResumeTs() == 0 ? 0 : computeStartTs(cut)));
            history = (extended.getEpochsCount() > MAX_EPOCH_COUNT ? extended.removeEpochs(0) : extended).build();
            changes.setEpochHistory(history);
        }
        if (changes.getCollectionsCount() + changes.getDropsCount() > 0
                || changesLogMembers(entry)
                || cut.getRangesList().stream().anyMatch(range -> range.getRecordCount() > 0)) {
            lastWriteTs = cut.getTs();
        }
    }

    /** A reader's snapshot can lie directly below a record. The first cut of a term has none. */
    private static long computeStartTs(Cut cut) {
        return cut.getRangesCount() == 0 ? cut.getTs() : cut.getRanges(0).getFirstCommitTs() - 1;
    }

    /** Such a change counts as a write, because the log nodes store it. */
    private static boolean changesLogMembers(Entry entry) {
        return entry.getNewLogShardsCount() > 0
                || entry.getMembershipsList().stream()
                        .anyMatch(membership -> Memberships.getRole(membership) == Role.LOG);
    }

    public void addAbandonedRange(TimestampRange range, ViewUpdate.Builder changes) {
        EpochHistory.Builder extended = history.toBuilder().addAbandonedRanges(range);
        history = (extended.getAbandonedRangesCount() > MAX_EPOCH_COUNT ? extended.removeAbandonedRanges(0) : extended)
                .build();
        changes.setEpochHistory(history);
    }

    public void setSkips(List<TimestampRange> skips, ViewUpdate.Builder changes) {
        if (!skips.equals(history.getSkipsList())) {
            history = history.toBuilder().clearSkips().addAllSkips(skips).build();
            changes.setEpochHistory(history);
        }
    }

    /** Returns the least timestamp of a new cut, or 0. */
    public long computeResumeTs() {
        long resumeTs = 0;
        for (TimestampRange range : history.getAbandonedRangesList()) {
            resumeTs = Math.max(resumeTs, range.getBeforeTs() + RECORD_MARGIN_MICROS);
        }
        return resumeTs;
    }

    public EpochHistory getHistory() {
        return history;
    }

    public long getLastWriteTs() {
        return lastWriteTs;
    }
}
