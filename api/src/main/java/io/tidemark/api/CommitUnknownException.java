package io.tidemark.api;

import java.util.concurrent.CompletableFuture;

/** The write commits at or before {@link #getCommitDeadlineTs()}, or never. */
public final class CommitUnknownException extends TidemarkException {
    private static final long serialVersionUID = 1;

    private final long commitDeadlineTs;
    private final transient CompletableFuture<Long> settledTs;

    public CommitUnknownException(String message, long commitDeadlineTs) {
        this(message, commitDeadlineTs, CompletableFuture.completedFuture(commitDeadlineTs));
    }

    public CommitUnknownException(String message, long commitDeadlineTs, CompletableFuture<Long> settledTs) {
        super(ErrorCode.COMMIT_UNKNOWN, message);
        this.commitDeadlineTs = commitDeadlineTs;
        this.settledTs = settledTs;
    }

    /** Completes with a timestamp above which the write does not commit. That is often long before the deadline. */
    public CompletableFuture<Long> getSettledTs() {
        return settledTs;
    }

    public long getCommitDeadlineTs() {
        return commitDeadlineTs;
    }
}
