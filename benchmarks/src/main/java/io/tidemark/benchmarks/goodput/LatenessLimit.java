package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import java.util.concurrent.atomic.AtomicLong;

/** Detects a trial that can no longer pass {@link Gate#QUERY_LATENCY}, however fast its remaining queries are. */
final class LatenessLimit implements ReplayListener {
    /** The gate allows 1%. The rest covers the pages and {@code min_ts} queries that add to the scheduled count. */
    private static final double MAX_LATE_SHARE = 0.03;

    private static final int MIN_LATE_COUNT = 100;

    private final long startNanos;
    private final double maxLateCount;
    private final AtomicLong lateCount = new AtomicLong();

    LatenessLimit(long startNanos, double scheduledQueryCount) {
        this.startNanos = startNanos;
        maxLateCount = Math.max(MIN_LATE_COUNT, MAX_LATE_SHARE * scheduledQueryCount);
    }

    boolean isExceeded() {
        return lateCount.get() > maxLateCount;
    }

    @Override
    public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
        if ((timing.endNanos() - timing.scheduledNanos()) / 1e6 > Gate.MAX_P99_MS) {
            recordLateQuery(timing);
        }
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        recordLateQuery(timing);
    }

    private void recordLateQuery(Timing timing) {
        if (timing.scheduledNanos() - startNanos >= 0) {
            lateCount.incrementAndGet();
        }
    }
}
