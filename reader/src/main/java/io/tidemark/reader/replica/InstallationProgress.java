package io.tidemark.reader.replica;

import java.util.OptionalLong;

/** Measures for how long one replica has been unable to install a manifest. Thread-safe. */
final class InstallationProgress {
    // Guarded by this. Retries belong to the pending installation.
    private boolean isPending;
    private long startNanos;
    private long startVersion;
    private OptionalLong firstFailureNanos = OptionalLong.empty();
    private long lastFailureNanos;
    private boolean isStalled;
    private boolean isStallOngoing;

    synchronized void recordStart(long manifestVersion, long nowNanos) {
        if (!isPending) {
            isPending = true;
            startNanos = nowNanos;
            startVersion = manifestVersion;
        }
    }

    synchronized void recordFailure(long nowNanos) {
        lastFailureNanos = nowNanos;
        if (firstFailureNanos.isEmpty()) {
            firstFailureNanos = OptionalLong.of(nowNanos);
        }
    }

    synchronized void recordEnd() {
        isPending = false;
        isStalled = false;
        firstFailureNanos = OptionalLong.empty();
    }

    /**
     * Marks an installation that has failed, or has been blocked, since before {@code expiryNanos}.
     *
     * @param activityNanos when any installation of the process was last active; this one may be queued behind it
     */
    synchronized void detectStall(long activityNanos, long expiryNanos) {
        boolean isBlocked = startNanos - expiryNanos < 0 && activityNanos - expiryNanos < 0;
        isStalled |= isPending && (isBlocked || firstFailureNanos.orElse(expiryNanos) - expiryNanos < 0);
        isStallOngoing =
                isStalled && (isBlocked || (firstFailureNanos.isPresent() && lastFailureNanos - expiryNanos >= 0));
    }

    synchronized boolean isProgressing() {
        return isPending && !isStalled;
    }

    /** Returns false for a long download that has resumed after a failure. */
    synchronized boolean isStallOngoing() {
        return isStallOngoing;
    }

    /** A newer manifest shows that the store works for others. A full delta refuses the writes that would cause one. */
    synchronized boolean needsReplacement(long manifestVersion, boolean isDeltaFull) {
        return isStalled && (manifestVersion > startVersion || isDeltaFull);
    }
}
