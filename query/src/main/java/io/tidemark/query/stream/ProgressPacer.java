package io.tidemark.query.stream;

import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one broker needs a message that has no response in it. Progress otherwise travels with responses, so a
 * broker of hundreds of readers is not woken by each of them after each cut. Not thread-safe.
 */
public final class ProgressPacer {
    /** With a check every 50 ms, a stream is never silent for 200 ms. */
    private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

    private ReaderProgress latest = ReaderProgress.getDefaultInstance();
    private boolean isSent;
    private long sentAppliedTs;
    private long progressNanos;
    private long messageNanos;
    private long intervalNanos;
    private long awaitedTs;

    public ProgressPacer(long nowNanos) {
        progressNanos = nowNanos;
        messageNanos = nowNanos;
    }

    public void setProgress(ReaderProgress progress) {
        isSent &= progress.equals(latest);
        latest = progress;
    }

    public void setDemand(int intervalMs, long awaitedTs) {
        this.intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
        this.awaitedTs = Math.max(this.awaitedTs, awaitedTs);
    }

    public boolean isMessageDue(long nowNanos) {
        boolean isSubscribed = intervalNanos >= 0;
        return (!isSent && sentAppliedTs < awaitedTs)
                || (isSubscribed
                        && (nowNanos - messageNanos >= HEARTBEAT_INTERVAL_NANOS
                                || (!isSent && nowNanos - progressNanos >= intervalNanos)));
    }

    /** Records that a message leaves, and returns the progress to add to it, or null if the broker has it. */
    public @Nullable ReaderProgress takeProgress(long nowNanos) {
        messageNanos = nowNanos;
        if (isSent) {
            return null;
        }
        isSent = true;
        progressNanos = nowNanos;
        sentAppliedTs = latest.getPartitionsList().stream()
                .mapToLong(PartitionProgress::getAppliedTs)
                .min()
                .orElse(0);
        return latest;
    }
}
