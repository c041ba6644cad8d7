package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes one CSV row for each call of {@link #writeRow}, covering the requests that ended since the last row. */
public final class TimeSeries implements ReplayListener, AutoCloseable {
    private final Writer output;
    private final long startNanos = System.nanoTime();
    private final StalenessTracker stalenessTracker = new StalenessTracker();
    private volatile LatencyRecorder interval = new LatencyRecorder(stalenessTracker, startNanos);

    public TimeSeries(Writer output) throws IOException {
        this.output = output;
        output.write("elapsed_s,rate,query_count,query_refusal_count,query_p50_ms,query_p99_ms,write_count,"
                + "write_refusal_count,write_p99_ms,staleness_max_ms,delta_row_count,segment_count,merge_count\n");
    }

    /** Leaves the last three columns empty if {@code status} is null. */
    public void writeRow(double rate, @Nullable ClusterStatus status) {
        LatencyRecorder ended = interval;
        interval = new LatencyRecorder(stalenessTracker, startNanos);
        LatencySummary queries = ended.queries.summarizeLatencies();
        LatencySummary writes = ended.writes.summarizeLatencies();
        try {
            output.write(String.format(
                    Locale.ROOT,
                    "%.1f,%.0f,%d,%d,%.1f,%.1f,%d,%d,%.1f,%.1f,%s\n",
                    (System.nanoTime() - startNanos) / 1e9,
                    rate,
                    queries.count(),
                    queries.countRefusals(),
                    queries.p50Ms(),
                    queries.p99Ms(),
                    writes.count(),
                    writes.countRefusals(),
                    writes.p99Ms(),
                    ended.staleness.summarizeLatencies().maxMs(),
                    status == null
                            ? ",,"
                            : status.deltaRowCount() + "," + status.segmentCount() + "," + status.mergeCount()));
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the time series: " + e, e);
        }
    }

    @Override
    public void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {
        interval.onWriteCommitted(collection, request, commitTs, timing);
    }

    @Override
    public void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {
        interval.onWriteFailed(collection, failure, timing);
    }

    @Override
    public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
        interval.onPageAnswered(labels, request, response, timing);
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        interval.onPageRefused(labels, failure, timing);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
