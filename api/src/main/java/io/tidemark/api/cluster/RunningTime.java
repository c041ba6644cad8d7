package io.tidemark.api.cluster;

import io.tidemark.api.proto.TimestampRange;
import java.util.List;

/**
 * Converts between timestamps and durations. A difference of timestamps includes their skips, which a wrong wall clock can
 * make arbitrarily long, so every age that makes data expire is computed here.
 *
 * @param skips as in {@code EpochHistory.skips}
 */
public record RunningTime(List<TimestampRange> skips) {
    public static RunningTime fromView(ClusterView view) {
        return new RunningTime(view.getEpochHistory().getSkipsList());
    }

    /** Returns {@code ts} less the skipped time below it. */
    public long toRunningMicros(long ts) {
        long runningMicros = ts;
        for (TimestampRange skip : skips) {
            runningMicros -= Math.clamp(ts, skip.getAfterTs(), skip.getBeforeTs()) - skip.getAfterTs();
        }
        return runningMicros;
    }

    public long computeAgeMicros(long earlierTs, long ts) {
        return toRunningMicros(ts) - toRunningMicros(earlierTs);
    }

    /** Returns the latest timestamp that is at least {@code ageMicros} old at {@code ts}, and not above it. */
    public long subtractAge(long ts, long ageMicros) {
        long limitTs = ts - ageMicros;
        for (TimestampRange skip : skips.reversed()) {
            long endTs = Math.min(ts, skip.getBeforeTs());
            if (limitTs >= endTs) {
                break;
            }
            limitTs -= Math.max(0, endTs - skip.getAfterTs());
        }
        return limitTs;
    }
}
