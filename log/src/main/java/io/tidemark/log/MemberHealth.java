package io.tidemark.log;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The log nodes that have delayed one scanner, by address. Its shard readers share it, because they run one after another
 * and would each wait for the same node. Confined to one thread.
 */
final class MemberHealth {
    /** Entries usually precede their cut, so a node that causes this much waiting in one scan is slow. */
    private static final long MAX_SCAN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);
    /** One large page, or one pause of this process, does not make a node slow. */
    private static final long MAX_COUNTED_WAIT_NANOS = MAX_SCAN_WAIT_NANOS / 2;

    private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LongSupplier clock;
    private final Map<String, Long> timeoutNanos = new HashMap<>();
    private final Map<String, Long> slowSinceNanos = new HashMap<>();
    private final Map<String, Long> scanWaitNanos = new HashMap<>();

    MemberHealth(LongSupplier clock) {
        this.clock = clock;
    }

    /** Until the next call, the scanner reads only entries whose cuts it already has. */
    void startScan() {
        scanWaitNanos.clear();
    }

    void recordTimeout(String member) {
        timeoutNanos.put(member, clock.getAsLong());
    }

    /** Not for a prefetched page, which may be older than the node's failure. */
    void recordAwaitedPage(String member, long waitNanos) {
        timeoutNanos.remove(member);
        long totalWaitNanos = scanWaitNanos.merge(member, Math.min(waitNanos, MAX_COUNTED_WAIT_NANOS), Long::sum);
        if (totalWaitNanos >= MAX_SCAN_WAIT_NANOS && !isSlow(member)) {
            slowSinceNanos.put(member, clock.getAsLong());
        }
    }

    /** Returns the time of the latest timeout, or null if {@code member} has delivered entries since. */
    @Nullable
    Long findTimeoutNanos(String member) {
        return timeoutNanos.get(member);
    }

    boolean isSlow(String member) {
        return isRecent(slowSinceNanos.get(member));
    }

    boolean isSuspected(String member) {
        return isSlow(member) || isRecent(timeoutNanos.get(member));
    }

    private boolean isRecent(@Nullable Long eventNanos) {
        return eventNanos != null && clock.getAsLong() - eventNanos < SUSPICION_NANOS;
    }
}
