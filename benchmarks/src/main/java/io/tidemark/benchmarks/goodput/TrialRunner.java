package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a warm-up and a measured period at one rate, without a pause between them, and then checks the samples. */
public record TrialRunner(
        SearchEngine engine,
        Replayer replayer,
        Supplier<ClusterStatus> statusSource,
        ReferenceMirror mirror,
        CpuMonitor cpuMonitor,
        TimeSeries timeSeries,
        int samplesPerClass) {
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    public TrialReport runTrial(double rate, Duration warmUp, Duration duration) {
        // Collects the garbage of the load and of earlier checks now: a pause in the trial would count as latency.
        System.gc();
        long startNanos = System.nanoTime() + warmUp.toNanos();
        long endNanos = startNanos + duration.toNanos();
        LatencyRecorder recorder = new LatencyRecorder(new StalenessTracker(), startNanos);
        AnswerSampler sampler = new AnswerSampler(engine, startNanos, duration, samplesPerClass);
        CompletableFuture<List<ClusterStatus>> statuses;
        CompletableFuture<Map<String, Double>> cpuSeconds;
        try (ExecutorService monitors = Executors.newVirtualThreadPerTaskExecutor()) {
            statuses = CompletableFuture.supplyAsync(() -> sampleStatus(rate, startNanos, endNanos), monitors);
            cpuSeconds = CompletableFuture.supplyAsync(() -> measureCpuSeconds(startNanos, endNanos), monitors);
            replayer.replayWorkload(rate, warmUp.plus(duration), List.of(recorder, timeSeries, mirror, sampler));
        }
        mirror.applyRecordedWrites();
        return recorder.createReport(
                rate,
                duration,
                sampler.checkSamples(mirror),
                TrialReport.Backlog.of(statuses.join(), duration),
                cpuSeconds.join(),
                replayer.getPassCount());
    }

    private List<ClusterStatus> sampleStatus(double rate, long startNanos, long endNanos) {
        List<ClusterStatus> samples = new ArrayList<>();
        for (long dueNanos = System.nanoTime() + STATUS_INTERVAL_NANOS;
                dueNanos - endNanos < STATUS_INTERVAL_NANOS / 2;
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

    private Map<String, Double> measureCpuSeconds(long startNanos, long endNanos) {
        Replayer.waitUntil(startNanos);
        Map<Long, Duration> startTimes = cpuMonitor.readCpuTimes();
        Replayer.waitUntil(endNanos);
        return cpuMonitor.computeSecondsByRole(startTimes);
    }
}
