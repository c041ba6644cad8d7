package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.client.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs a warm-up and a measured period at one rate, without a pause between them, and then checks the samples. */
public record TrialRunner(
        SearchEngine engine,
        Replayer replayer,
        Supplier<ClusterStatus> statusSource,
        ReferenceMirror mirror,
        CpuMonitor cpuMonitor,
        TimeSeries timeSeries,
        int samplesPerClass) {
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
            statuses = CompletableFuture.supplyAsync(
                    () -> new StatusSampler(statusSource, timeSeries).sampleStatus(rate, startNanos, endNanos),
                    monitors);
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

    private Map<String, Double> measureCpuSeconds(long startNanos, long endNanos) {
        Replayer.waitUntil(startNanos);
        Map<Long, Duration> startTimes = cpuMonitor.readCpuTimes();
        Replayer.waitUntil(endNanos);
        return cpuMonitor.computeSecondsByRole(startTimes);
    }
}
