package io.tidemark.broker.http;

import com.google.common.base.Ticker;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Sums the time for which this process did not run. Requests wait in its sockets meanwhile, and nothing in them shows that.
 * The monotonic clock stops while the machine is suspended, so a step of the wall clock counts too. Thread-safe.
 */
final class PauseDetector {
    /** Shorter intervals between ticks are ordinary scheduling delays. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(4 * ConnectionMonitor.CHECK_INTERVAL_MS);
    /** The event loops have this many ticks without a pause, consecutive or not, to read the requests that have waited. */
    private static final int DRAIN_TICK_COUNT = 3;

    private record State(long tickNanos, long tickWallMs, long pausedNanos, long drainedPausedNanos) {}

    /** The sums of the pauses at the latest ticks without a pause, oldest first. Confined to the ticking thread. */
    private final Queue<Long> undrainedSums = new ArrayDeque<>();

    private final Ticker ticker;
    private final InstantSource wallClock;
    private volatile State state;

    PauseDetector(Ticker ticker, InstantSource wallClock) {
        this.ticker = ticker;
        this.wallClock = wallClock;
        state = new State(ticker.read(), wallClock.millis(), 0, 0);
    }

    /** One thread calls this every {@link ConnectionMonitor#CHECK_INTERVAL_MS}. */
    void recordTick() {
        State last = state;
        long nowNanos = ticker.read();
        long nowWallMs = wallClock.millis();
        long pausedNanos = sumPauses(last, nowNanos, nowWallMs);
        long drainedPausedNanos = last.drainedPausedNanos();
        if (pausedNanos == last.pausedNanos()) {
            undrainedSums.add(pausedNanos);
            if (undrainedSums.size() == DRAIN_TICK_COUNT) {
                drainedPausedNanos = undrainedSums.remove();
            }
        }
        state = new State(nowNanos, nowWallMs, pausedNanos, drainedPausedNanos);
    }

    /** Returns the sum of the pauses that preceded all unread input of a socket that is polled continuously. */
    long getBaselineNanos() {
        return state.drainedPausedNanos();
    }

    /** Returns the pauses after an earlier {@link #getBaselineNanos}, including one that no tick has followed yet. */
    long sumPausesSince(long baselineNanos) {
        return sumPauses(state, ticker.read(), wallClock.millis()) - baselineNanos;
    }

    private static long sumPauses(State last, long nowNanos, long nowWallMs) {
        long gapNanos =
                Math.max(nowNanos - last.tickNanos(), TimeUnit.MILLISECONDS.toNanos(nowWallMs - last.tickWallMs()));
        return last.pausedNanos() + (gapNanos < MIN_PAUSE_NANOS ? 0 : gapNanos);
    }
}
