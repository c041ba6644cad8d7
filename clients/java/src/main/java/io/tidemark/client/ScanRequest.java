package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/** A read of a whole collection at one snapshot. Null fields take the server's defaults. */
public record ScanRequest(
        @Nullable Long minTs,
        @Nullable Long snapshotTs,
        @Nullable Integer limit,
        @Nullable Integer timeoutMs,
        @Nullable String cursor) {
    public static final ScanRequest DEFAULT = new ScanRequest(null, null, null, null, null);

    public ScanRequest withMinTs(long minTs) {
        return new ScanRequest(minTs, snapshotTs, limit, timeoutMs, cursor);
    }

    public ScanRequest withSnapshotTs(long snapshotTs) {
        return new ScanRequest(minTs, snapshotTs, limit, timeoutMs, cursor);
    }

    public ScanRequest withLimit(int limit) {
        return new ScanRequest(minTs, snapshotTs, limit, timeoutMs, cursor);
    }

    public ScanRequest withTimeoutMs(int timeoutMs) {
        return new ScanRequest(minTs, snapshotTs, limit, timeoutMs, cursor);
    }

    public ScanRequest withCursor(@Nullable String cursor) {
        return new ScanRequest(minTs, snapshotTs, limit, timeoutMs, cursor);
    }
}
