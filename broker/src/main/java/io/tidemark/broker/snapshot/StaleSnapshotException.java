package io.tidemark.broker.snapshot;

/** The proof that a read's snapshot is fresh was revoked, so the read must start again. */
public final class StaleSnapshotException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    StaleSnapshotException() {
        super("The cluster's timestamps are over 2 s above the selected snapshot");
    }
}
