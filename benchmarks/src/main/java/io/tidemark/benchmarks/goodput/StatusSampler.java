package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.TidemarkClientException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the cluster's status and writes a row of the time series once a second. */
public record StatusSampler(Supplier<? extends @Nullable ClusterStatus> statusSource, TimeSeries timeSeries) {
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Blocks until {@code endNanos}, and returns the samples from {@code startNanos} on. */
    public List<ClusterStatus> sampleStatus(double rate, long startNanos, long endNanos) {
        return sampleStatus(rate, startNanos, endNanos, () -> false);
    }

    List<ClusterStatus> sampleStatus(double rate, long startNanos, long endNanos, BooleanSupplier isStopped) {
        List<ClusterStatus> samples = new ArrayList<>();
        for (long dueNanos = System.nanoTime() + STATUS_INTERVAL_NANOS;
                dueNanos - endNanos < STATUS_INTERVAL_NANOS / 2 && !isStopped.getAsBoolean();
                dueNanos = Math.max(dueNanos + STATUS_INTERVAL_NANOS, System.nanoTime())) {
            Replayer.waitUntil(dueNanos);
            ClusterStatus status = readStatus();
            timeSeries.writeRow(rate, status);
            if (status != null && dueNanos - startNanos >= 0) {
                samples.add(status);
            }
        }
        return samples;
    }

    private @Nullable ClusterStatus readStatus() {
        try {
            return statusSource.get();
        } catch (TidemarkClientException e) {
            // An overloaded or failed broker costs one sample; the latency gates report the failure itself.
            return null;
        }
    }
}
