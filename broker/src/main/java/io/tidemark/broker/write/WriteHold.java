package io.tidemark.broker.write;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Delays the writes of a collection while a reindex switches it. A write that cannot wait proceeds, and the switch is repeated. */
final class WriteHold {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** A write waits only while its remaining time exceeds its elapsed time by this factor. */
    private static final int REMAINING_TIME_FACTOR = 2;

    private WriteHold() {}

    /** Returns true if the collection has changed during the delay, so that its name must be resolved again. */
    static boolean delayIfHeld(Collection collection, ClusterView view, WriteRequest request, Deadline deadline) {
        while (collection.getWriteHoldEndTs() != 0
                && canWait(collection, view.getLatestCut().getTs(), request, deadline)) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            if (!collection.equals(view.findCollection(collection.getName()))) {
                return true;
            }
        }
        return false;
    }

    private static boolean canWait(Collection collection, long latestTs, WriteRequest request, Deadline deadline) {
        long elapsedNanos = System.nanoTime() - deadline.arrivalNanos() + POLL_INTERVAL.toNanos();
        long remainingNanos = Math.min(
                deadline.getRemainingNanos(),
                TimeUnit.MICROSECONDS.toNanos(request.commitDeadlineTs().orElse(Long.MAX_VALUE) - latestTs));
        return latestTs < collection.getWriteHoldEndTs() && remainingNanos > REMAINING_TIME_FACTOR * elapsedNanos;
    }
}
