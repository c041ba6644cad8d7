package io.tidemark.api.cluster;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.ObservedHistory;
import io.tidemark.api.proto.TimestampRange;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the controllers' history from one that a rollback has abandoned. See {@code journal/bugs/k14-controller-rollback.md}. */
public final class Epochs {
    /** A node records its latest cut without fsync, so a power loss can leave an older one. */
    private static final long UNRECORDED_CUT_MICROS = 60_000_000;

    private Epochs() {}

    /** Returns the id of the epoch that assigned {@code ts}, or 0 if that epoch is not recorded. */
    public static long findEpochId(EpochHistory history, long ts) {
        for (Epoch epoch : history.getEpochsList().reversed()) {
            if (epoch.getAfterTs() < ts) {
                return epoch.getId();
            }
        }
        return 0;
    }

    public static HistoryPosition getPosition(EpochHistory history, long ts) {
        return HistoryPosition.newBuilder()
                .setTs(ts)
                .setEpochId(findEpochId(history, ts))
                .build();
    }

    /**
     * Throws {@code snapshot_expired} if a restart skipped {@code ts}. Restored controllers cannot tell a restart from
     * a restore of their disks, after which {@code ts} names a state that they lack.
     */
    public static void checkNotSkipped(EpochHistory history, String fieldName, long ts) {
        TimestampRange skip = findSkip(history, ts);
        if (skip != null) {
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    fieldName + " " + ts + " is not in the cluster's history, which skips from "
                            + skip.getAfterTs() + " to " + skip.getBeforeTs()
                            + " because of a restart or a restore of the disks; start again from a new snapshot");
        }
    }

    /**
     * Throws {@code snapshot_expired} unless {@code history} continues what a feed consumer has read. The position's epoch is
     * that of a page's end, so its timestamp may lie in an earlier one. Without an epoch, only a skip reveals a rollback.
     *
     * @param history must be up to date
     */
    public static void checkFeedPosition(EpochHistory history, HistoryPosition position) {
        checkNotSkipped(history, "after_ts", position.getTs());
        if (position.getEpochId() == 0) {
            return;
        }
        for (Epoch epoch : history.getEpochsList().reversed()) {
            if (epoch.getId() == position.getEpochId()) {
                return;
            } else if (epoch.getAfterTs() < position.getTs()) {
                break;
            }
        }
        throw new TidemarkException(
                ErrorCode.SNAPSHOT_EXPIRED,
                "after_ts " + position.getTs() + " with epoch_id "
                        + HexFormat.of().toHexDigits(position.getEpochId())
                        + " is not in the cluster's history, so it is from another cluster or from before a restore of"
                        + " the disks; start again from a new snapshot");
    }

    /** Returns the first timestamp at or above {@code ts} that passes {@link #checkNotSkipped}. */
    public static long findUnskippedTs(EpochHistory history, long ts) {
        TimestampRange skip = findSkip(history, ts);
        return skip == null ? ts : findUnskippedTs(history, skip.getBeforeTs());
    }

    /** Returns the timestamp from which every later one passes {@link #checkNotSkipped}, or 0 if none was skipped. */
    public static long findLastSkipEndTs(EpochHistory history) {
        return Stream.concat(
                        history.getEpochsList().stream().map(Epoch::getResumedTs),
                        history.getAbandonedRangesList().stream().map(TimestampRange::getBeforeTs))
                .filter(endTs -> findSkip(history, endTs - 1) != null)
                .max(Long::compare)
                .orElse(0L);
    }

    private static @Nullable TimestampRange findSkip(EpochHistory history, long ts) {
        for (Epoch epoch : history.getEpochsList()) {
            if (epoch.getAfterTs() < ts && ts < epoch.getResumedTs()) {
                return createRange(epoch.getAfterTs(), epoch.getResumedTs());
            }
        }
        for (TimestampRange range : history.getAbandonedRangesList()) {
            if (range.getAfterTs() < ts && ts < range.getBeforeTs()) {
                return range;
            }
        }
        return null;
    }

    /**
     * Returns the timestamps of {@code observed} since it diverged from {@code history}, unless that has skipped them.
     *
     * @param history must be up to date
     */
    public static Optional<TimestampRange> findAbandonedRange(EpochHistory history, ObservedHistory observed) {
        long latestTs = observed.getLatestTs();
        if (findSkip(history, latestTs) != null) {
            return Optional.empty();
        }
        return Stream.concat(history.getEpochsList().stream(), observed.getHistory().getEpochsList().stream())
                .map(Epoch::getAfterTs)
                .filter(ts -> ts < latestTs && lacksPosition(history, getPosition(observed.getHistory(), ts + 1)))
                .min(Long::compare)
                .map(ts -> createRange(ts, latestTs + UNRECORDED_CUT_MICROS));
    }

    private static TimestampRange createRange(long afterTs, long beforeTs) {
        return TimestampRange.newBuilder()
                .setAfterTs(afterTs)
                .setBeforeTs(beforeTs)
                .build();
    }

    /** Returns true if {@code history} has another epoch at the position: it has diverged, or is not up to date. */
    public static boolean lacksPosition(EpochHistory history, HistoryPosition position) {
        long epochId = findEpochId(history, position.getTs());
        return epochId != 0 && position.getEpochId() != 0 && epochId != position.getEpochId();
    }
}
