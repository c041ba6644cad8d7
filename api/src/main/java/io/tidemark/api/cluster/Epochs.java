package io.tidemark.api.cluster;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.HistoryPosition;

/** Tells the controllers' history from one that a rollback has abandoned. See {@code journal/k14-controller-rollback.md}. */
public final class Epochs {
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
                .setRestoreVersion(history.getRestoreVersion())
                .build();
    }

    /**
     * Throws {@code snapshot_expired} if a restart skipped {@code ts}. Restored controllers cannot tell a restart from
     * a return to a backup, after which {@code ts} names a state that they lack.
     */
    public static void checkNotSkipped(EpochHistory history, String fieldName, long ts) {
        for (Epoch epoch : history.getEpochsList()) {
            if (epoch.getAfterTs() < ts && ts < epoch.getResumedTs()) {
                throw new TidemarkException(
                        ErrorCode.SNAPSHOT_EXPIRED,
                        fieldName + " " + ts + " is not in the cluster's history, which skips from "
                                + epoch.getAfterTs() + " to " + epoch.getResumedTs()
                                + " because of a restart or a return to a backup; start again from a new snapshot");
            }
        }
    }

    /** Returns true if {@code history} has another epoch at the position: it has diverged, or is not up to date. */
    public static boolean lacksPosition(EpochHistory history, HistoryPosition position) {
        long epochId = findEpochId(history, position.getTs());
        return epochId != 0 && position.getEpochId() != 0 && epochId != position.getEpochId();
    }
}
