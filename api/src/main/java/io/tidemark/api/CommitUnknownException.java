package io.tidemark.api;

/** The write commits at or before {@link #getCommitDeadlineTs()}, or never. */
public final class CommitUnknownException extends TidemarkException {
    private static final long serialVersionUID = 1;

    private final long commitDeadlineTs;

    public CommitUnknownException(String message, long commitDeadlineTs) {
        super(ErrorCode.COMMIT_UNKNOWN, message);
        this.commitDeadlineTs = commitDeadlineTs;
    }

    public long getCommitDeadlineTs() {
        return commitDeadlineTs;
    }
}
