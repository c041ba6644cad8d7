package io.tidemark.controller.leader;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Continues the timestamps by the time that a monotonic clock has measured since one of the latest cuts. Any further
 * step towards Unix time is a skip, which counts against no pin, cursor or retention. An offset is a timestamp less the
 * reading of this process's monotonic clock. See {@code journal/bugs/clock-jump-after-controller-outage.md}.
 */
final class ClusterClock {
    /** Leaves over a century below 2^53, however wrong the wall clock is. */
    private static final long MAX_WALL_CLOCK_MICROS = 1L << 52;
    /** A running cluster skips no shorter lag, so that pending commit deadlines survive a change of leader. */
    private static final long MIN_SKIP_MICROS = TimeUnit.MINUTES.toMicros(1);
    /** Bounds the drift that a new leader adds, and covers the cut that the latest heartbeat names. */
    private static final long OBSERVATION_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** How long most wall clocks must stay ahead before a leader skips within its term. A briefly wrong clock then has no effect. */
    private static final long LAG_CONFIRMATION_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long MIN_WALL_CLOCK_STEP_MICROS = TimeUnit.SECONDS.toMicros(1);
    /** Keeps an erratic wall clock from displacing the recorded epochs. */
    private static final long STEP_REPORT_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final long NO_OFFSET = Long.MIN_VALUE;

    private final MemberEnvironment environment;
    /** The recent cuts of {@link #term}. A cut is observed after it was stamped, so the largest offset is the best. */
    private final NavigableMap<Long, Long> offsetMicrosByTs = new TreeMap<>();

    private long term;
    /** The latest cut that a heartbeat has named, and the offset that follows from its age. */
    private long reportedTs;

    private long reportedOffsetMicros = NO_OFFSET;
    /** The largest offset that any running process has had. Timestamps skip no further, whatever the wall clock says. */
    private long survivorOffsetMicros = NO_OFFSET;

    private boolean hasSequencedCut;
    /** The monotonic time since which {@link #findCatchUpTs} has seen a lag. */
    private OptionalLong lagStartMicros = OptionalLong.empty();

    /** The wall clock less the monotonic one, at the latest call of {@link #takeWallClockStep}. */
    private long wallClockOffsetMicros = NO_OFFSET;

    private boolean hasUnreportedStep;
    private long nextStepReportMicros = Long.MIN_VALUE;

    ClusterClock(MemberEnvironment environment) {
        this.environment = environment;
    }

    /** @param observedMicros the monotonic time at which {@code ts} was stamped, or a later one */
    void observeCut(long cutTerm, long ts, long observedMicros) {
        // A new leader may have lost time, which an offset of an earlier term would add back later.
        offsetMicrosByTs
                .headMap(cutTerm == term ? ts - OBSERVATION_WINDOW_MICROS : ts)
                .clear();
        offsetMicrosByTs.put(ts, ts - observedMicros);
        term = cutTerm;
    }

    /** Records that another process received the cut at {@code knownTs} at least {@code ageMicros} ago. */
    void observeHeartbeat(long knownTs, long ageMicros) {
        long nowMicros = environment.readMonotonicMicros();
        survivorOffsetMicros = Math.max(survivorOffsetMicros, knownTs + ageMicros - nowMicros);
        if (knownTs >= reportedTs) {
            // The wall clock limits the effect of a node whose clock is too fast.
            long offsetMicros = Math.min(knownTs + ageMicros, readWallClock()) - nowMicros;
            reportedOffsetMicros = Math.max(offsetMicros, knownTs == reportedTs ? reportedOffsetMicros : NO_OFFSET);
            reportedTs = knownTs;
        }
    }

    /** Call it before the first cut of a leadership: a member that has restarted did not measure the outage itself. */
    void adoptReportedOffset() {
        offsetMicrosByTs.computeIfPresent(
                reportedTs, (_, offsetMicros) -> Math.max(offsetMicros, reportedOffsetMicros));
    }

    /** Records that this process has sequenced a cut, which rules out a restart of the whole cluster. */
    void markClusterRunning() {
        hasSequencedCut = true;
        lagStartMicros = OptionalLong.empty();
        survivorOffsetMicros = Math.max(survivorOffsetMicros, Collections.max(offsetMicrosByTs.values()));
    }

    /** Returns true if a skip to {@code resumeTs} is long, and only the wall clock supports it. */
    boolean isUnboundedSkip(long resumeTs, long nowMicros) {
        return !isClusterRunning() && resumeTs - computeTimestamp(nowMicros) > MIN_SKIP_MICROS;
    }

    private boolean isClusterRunning() {
        return survivorOffsetMicros != NO_OFFSET;
    }

    long computeTimestamp(long nowMicros) {
        return offsetMicrosByTs.isEmpty() ? readWallClock() : nowMicros + Collections.max(offsetMicrosByTs.values());
    }

    /**
     * Returns the timestamp to skip to, or 0. Unless a running process has seen this history's latest cuts, the state may
     * be a backup, and any lag may hold timestamps that were issued already.
     */
    long findResumeTs(long nowMicros) {
        // The uptime covers the abandoned history of a restored disk, even if the wall clock has returned with that
        // disk.
        long resumeTs = isClusterRunning()
                ? Math.min(readWallClock(), nowMicros + survivorOffsetMicros)
                : Math.max(readWallClock(), environment.extrapolateCut().getTs());
        boolean mayBeRestored =
                !hasSequencedCut && !offsetMicrosByTs.isEmpty() && !offsetMicrosByTs.containsKey(reportedTs);
        return resumeTs - computeTimestamp(nowMicros) > (mayBeRestored ? 0 : MIN_SKIP_MICROS) ? resumeTs : 0;
    }

    /**
     * Returns the timestamp to which a running leader skips, or 0. A suspension stops all monotonic clocks, so only the wall
     * clocks of a majority of the controllers show it.
     *
     * @param peerWallClocks the latest reading of each other controller, or 0 where it is unknown
     */
    long findCatchUpTs(long nowMicros, Supplier<LongStream> peerWallClocks) {
        long laggingTs = computeTimestamp(nowMicros) + MIN_SKIP_MICROS;
        long majorityTs = 0;
        if (readWallClock() > laggingTs) {
            long[] readings = LongStream.concat(LongStream.of(readWallClock()), peerWallClocks.get())
                    .sorted()
                    .toArray();
            majorityTs = Math.min(readings[(readings.length - 1) / 2], readWallClock());
        }
        if (majorityTs <= laggingTs) {
            lagStartMicros = OptionalLong.empty();
            return 0;
        }
        lagStartMicros = OptionalLong.of(lagStartMicros.orElse(nowMicros));
        return nowMicros - lagStartMicros.getAsLong() >= LAG_CONFIRMATION_MICROS ? majorityTs : 0;
    }

    /**
     * Returns true once after the wall clock has stepped forward. That is the only sign that this machine was reverted with its
     * memory, and now repeats the timestamps of its term.
     */
    boolean takeWallClockStep() {
        long nowMicros = environment.readMonotonicMicros();
        long offsetMicros = readWallClock() - nowMicros;
        hasUnreportedStep |=
                wallClockOffsetMicros != NO_OFFSET && offsetMicros - wallClockOffsetMicros > MIN_WALL_CLOCK_STEP_MICROS;
        wallClockOffsetMicros = offsetMicros;
        if (!hasUnreportedStep || nowMicros < nextStepReportMicros) {
            return false;
        }
        hasUnreportedStep = false;
        nextStepReportMicros = nowMicros + STEP_REPORT_INTERVAL_MICROS;
        return true;
    }

    private long readWallClock() {
        return Math.clamp(environment.readWallClockMicros(), 1, MAX_WALL_CLOCK_MICROS);
    }
}
