package io.tidemark.broker.fanout;

import io.tidemark.api.proto.ReaderResponse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node in a round's tree of attempts. Its partitions are answered by its own response or by all of its replacements
 * together, never by a mixture. The root has no reader, so its replacements are the first attempts.
 */
final class Call {
    final @Nullable Call parent;
    final @Nullable ReaderConnection reader;
    final BitSet partitions;
    final long startNanos;
    final List<Call> replacements = new ArrayList<>();

    long callId;
    boolean isCancelled;
    boolean isBackingOff;
    /** When the round next considers replacing this call. */
    long reviewNanos;

    /** The only field that another thread writes. */
    volatile @Nullable ReaderResponse response;

    Call(@Nullable Call parent, @Nullable ReaderConnection reader, BitSet partitions, long startNanos) {
        this.parent = parent;
        this.reader = reader;
        this.partitions = partitions;
        this.startNanos = startNanos;
        this.reviewNanos = startNanos;
    }

    boolean isPending() {
        return reader != null && response == null && !isCancelled;
    }

    boolean hasSucceeded() {
        ReaderResponse received = response;
        return received != null && !received.hasFailure();
    }

    void recordLatency(long nowNanos) {
        if (reader != null) {
            reader.getLatency().recordLatency(nowNanos - startNanos, nowNanos);
        }
    }

    int getDepth() {
        return parent == null ? 0 : parent.getDepth() + 1;
    }

    /** Returns true if this call or an ancestor went to {@code candidate}. */
    boolean hasTried(ReaderConnection candidate) {
        return candidate.equals(reader) || (parent != null && parent.hasTried(candidate));
    }

    /** Returns true if this call or an ancestor still waits for {@code candidate}. */
    boolean isWaitingFor(ReaderConnection candidate) {
        return (candidate.equals(reader) && isPending()) || (parent != null && parent.isWaitingFor(candidate));
    }
}
