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
import java.util.function.BooleanSupplier;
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
    private static final long STOP_POLL_NANOS = 100_000_000;

    /** A trial whose report lacks the answers, because its samples are not yet checked. */
    public record SampledTrial(TrialReport report, AnswerSampler sampler) {}

    private record CpuUsage(Duration duration, Map<String, Double> secondsByRole) {}

    public TrialReport runTrial(double rate, Duration warmUp, Duration duration) {
        return measureTrial(rate, warmUp, duration, false);
    }

    /** Ends the trial as soon as it has failed the latency gate. The report then covers the time until then. */
    public TrialReport runTrialUntilFailure(double rate, Duration warmUp, Duration duration) {
        return measureTrial(rate, warmUp, duration, true);
    }

    public TrialRunner withSamplesPerClass(int sampleCount) {
        return new TrialRunner(engine, replayer, statusSource, mirror, cpuMonitor, timeSeries, sampleCount);
    }

    /** Measures only what {@link Gate#REQUEST_GATES} need, so it returns as soon as the last request has ended. */
    public TrialReport runUncheckedTrial(double rate, Duration warmUp, Duration duration) {
        LatencyRecorder recorder = new LatencyRecorder(new StalenessTracker(), System.nanoTime() + warmUp.toNanos());
        replayer.replayWorkload(rate, warmUp.plus(duration), List.of(recorder, mirror));
        return recorder.createRequestReport(rate, duration, replayer.getPassCount());
    }

    private TrialReport measureTrial(double rate, Duration warmUp, Duration duration, boolean stopsAtFailure) {
        // Collects the garbage of the load and of earlier checks now: a pause in the trial would count as latency.
        System.gc();
        TrialReport report =
                checkAnswers(sampleTrial(rate, warmUp, duration, stopsAtFailure, () -> {}), Integer.MAX_VALUE);
        mirror.discardHistory();
        return report;
    }

    /** @param boundaryListener runs at the start and at the end of the measured period */
    public SampledTrial sampleTrial(
            double rate, Duration warmUp, Duration duration, boolean stopsAtFailure, Runnable boundaryListener) {
        long startNanos = System.nanoTime() + warmUp.toNanos();
        long endNanos = startNanos + duration.toNanos();
        LatencyRecorder recorder = new LatencyRecorder(new StalenessTracker(), startNanos);
        AnswerSampler sampler = new AnswerSampler(engine, startNanos, duration, samplesPerClass);
        LatenessLimit lateness = new LatenessLimit(startNanos, rate * duration.toMillis() / 1000);
        BooleanSupplier isStopped = () -> stopsAtFailure && lateness.isExceeded();
        CompletableFuture<List<ClusterStatus>> statuses;
        CompletableFuture<CpuUsage> cpuUsage;
        try (ExecutorService monitors = Executors.newVirtualThreadPerTaskExecutor()) {
            statuses = CompletableFuture.supplyAsync(
                    () -> new StatusSampler(statusSource, timeSeries)
                            .sampleStatus(rate, startNanos, endNanos, isStopped),
                    monitors);
            cpuUsage = CompletableFuture.supplyAsync(
                    () -> measureCpuUsage(startNanos, duration, isStopped, boundaryListener), monitors);
            replayer.replayWorkload(
                    rate,
                    replayer.computeWriteRate(rate),
                    warmUp.plus(duration),
                    List.of(recorder, lateness, timeSeries, mirror, sampler),
                    isStopped);
        }
        mirror.applyRecordedWrites();
        CpuUsage usage = cpuUsage.join();
        TrialReport report = recorder.createReport(
                rate,
                usage.duration(),
                TrialReport.Answers.NONE,
                TrialReport.Backlog.of(statuses.join(), usage.duration()),
                usage.secondsByRole(),
                replayer.getPassCount());
        return new SampledTrial(report, sampler);
    }

    /** Returns the complete report, from at most {@code maxSampleCount} samples. The mirror must still hold their snapshots. */
    public TrialReport checkAnswers(SampledTrial trial, int maxSampleCount) {
        return trial.report().withAnswers(trial.sampler().checkSamples(mirror, maxSampleCount));
    }

    private CpuUsage measureCpuUsage(
            long startNanos, Duration duration, BooleanSupplier isStopped, Runnable boundaryListener) {
        Replayer.waitUntil(startNanos);
        Map<Long, Duration> startTimes = cpuMonitor.readCpuTimes();
        boundaryListener.run();
        long elapsedNanos = 0;
        do {
            elapsedNanos = Math.min(duration.toNanos(), elapsedNanos + STOP_POLL_NANOS);
            Replayer.waitUntil(startNanos + elapsedNanos);
        } while (elapsedNanos < duration.toNanos() && !isStopped.getAsBoolean());
        CpuUsage usage = new CpuUsage(Duration.ofNanos(elapsedNanos), cpuMonitor.computeSecondsByRole(startTimes));
        boundaryListener.run();
        return usage;
    }
}
