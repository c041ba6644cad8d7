package io.tidemark.broker.snapshot;

import java.util.OptionalLong;

/**
 * A read's constraints on its snapshot.
 *
 * @param minTs the lowest acceptable timestamp; 0 accepts any fresh one
 * @param exactTs the required timestamp, which is exempt from the staleness bound
 */
public record SnapshotRequest(long minTs, OptionalLong exactTs) {
    public static SnapshotRequest createFresh(long minTs) {
        return new SnapshotRequest(minTs, OptionalLong.empty());
    }

    public static SnapshotRequest createExact(long snapshotTs) {
        return new SnapshotRequest(0, OptionalLong.of(snapshotTs));
    }
}
