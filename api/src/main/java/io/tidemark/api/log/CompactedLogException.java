package io.tidemark.api.log;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;

/**
 * Every member of a shard has compacted entries that the controllers retain. This happens if the members kept their disks
 * through a return to a backup.
 */
public final class CompactedLogException extends TidemarkException {
    private static final long serialVersionUID = 1;

    private final long firstCommitTs;

    public CompactedLogException(int shardId, long firstCommitTs) {
        super(
                ErrorCode.UNAVAILABLE,
                "Cannot read log shard " + shardId + ": all members have compacted its records from commit_ts "
                        + firstCommitTs);
        this.firstCommitTs = firstCommitTs;
    }

    /** Returns the first timestamp of the shard's range in the cut that has the compacted entry. */
    public long getFirstCommitTs() {
        return firstCommitTs;
    }
}
