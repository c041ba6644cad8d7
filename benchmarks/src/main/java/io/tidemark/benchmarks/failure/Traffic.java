package io.tidemark.benchmarks.failure;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.benchmarks.goodput.AnswerSampler;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencyRecorder;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.goodput.StalenessTracker;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Replays the workload in the background and records it by phase. A request belongs to the phase in which it ends. Writes
 * {@code series.csv}, one row a second, and {@code phases.csv}.
 */
final class Traffic implements ReplayListener {
    private static final int SAMPLES_PER_CLASS = 40;
    private static final double MAX_STALENESS_MS = 2000;
    private static final Duration MAX_DURATION = Duration.ofDays(1);
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(5);

    private record Phase(
            String name,
            Set<Gate> gates,
            Duration duration,
            LatencyRecorder recorder,
            LatencyDistribution independentStaleness,
            List<ClusterStatus> statuses,
            Map<String, Double> cpuSeconds) {}

    private record PhaseFigures(
            double seconds,
            LatencySummary queries,
            LatencySummary writes,
            LatencySummary staleness,
            Map<String, Double> cpuSeconds) {}

    private final Testbed testbed;
    private final Verdict verdict;
    private final double queryRate;
    private final long startNanos = System.nanoTime();
    private final StalenessTracker stalenessTracker = new StalenessTracker();
    /** Includes the excluded queries, and those that end between phases. */
    private final LatencyDistribution overallStaleness = new LatencyDistribution();

    private final AnswerSampler sampler;
    private final TimeSeries series;
    private final List<Phase> phases = new ArrayList<>();
    private final List<String> phaseRows = new ArrayList<>(List.of("name,start_s,end_s"));
    private final List<ClusterStatus> statuses = new CopyOnWriteArrayList<>();
    private final BoundedExecutor background = new BoundedExecutor(Integer.MAX_VALUE);
    private volatile LatencyRecorder recorder = new LatencyRecorder(stalenessTracker, startNanos);
    private volatile Predicate<QueryLabels> isExcluded = _ -> false;
    private volatile Predicate<QueryLabels> isDependent = _ -> false;
    private volatile LatencyDistribution independentStaleness = new LatencyDistribution();
    private volatile boolean isStopped;
    private List<ReplayListener> allListeners = List.of();

    /** Ends the arrivals of the current replay, without waiting for its requests. */
    private Runnable arrivalStopper = () -> {};

    /** @param expectedDuration the time over which the checked answers are spread */
    Traffic(Testbed testbed, Verdict verdict, double queryRate, Duration expectedDuration) throws IOException {
        this(testbed, verdict, queryRate, expectedDuration, testbed.engine);
    }

    /** @param probeEngine sends the recall probes, which are not part of the load */
    Traffic(Testbed testbed, Verdict verdict, double queryRate, Duration expectedDuration, SearchEngine probeEngine)
            throws IOException {
        this.testbed = testbed;
        this.verdict = verdict;
        this.queryRate = queryRate;
        sampler = new AnswerSampler(probeEngine, startNanos, expectedDuration, SAMPLES_PER_CLASS);
        series = new TimeSeries(Files.newBufferedWriter(testbed.outputDirectory.resolve("series.csv")));
        verdict.putFigure("rate", queryRate);
    }

    /** @param ownQueryRate the part of the query rate that the scenario sends itself */
    void startReplay(double ownQueryRate, List<ReplayListener> listeners) {
        allListeners = Stream.concat(Stream.of(this, testbed.mirrorListener), listeners.stream())
                .toList();
        startArrivals(queryRate - ownQueryRate, testbed.replayer.computeWriteRate(queryRate));
        background.submitTask(this::sampleStatus);
        Testbed.waitFor(SETTLE_DURATION);
    }

    /** Continues the replay at {@code newQueryRate} without a gap. */
    void changeRate(double newQueryRate) {
        arrivalStopper.run();
        startArrivals(newQueryRate, testbed.replayer.computeWriteRate(newQueryRate));
    }

    private void startArrivals(double replayedQueryRate, double writeRate) {
        AtomicBoolean isReplaced = new AtomicBoolean();
        // The queries and the writes.
        CountDownLatch runningStreams = new CountDownLatch(2);
        arrivalStopper = () -> {
            isReplaced.set(true);
            Uninterruptibles.awaitUninterruptibly(runningStreams);
        };
        background.submitTask(() ->
                testbed.replayer.replayWorkload(replayedQueryRate, writeRate, MAX_DURATION, allListeners, () -> {
                    boolean hasEnded = isStopped || isReplaced.get();
                    if (hasEnded) {
                        runningStreams.countDown();
                    }
                    return hasEnded;
                }));
    }

    /** Leaves the matching queries out of the phases' figures. Their answers and the 2 s staleness gate are still checked. */
    void excludeQueries(Predicate<QueryLabels> condition) {
        isExcluded = condition;
    }

    /** Marks the queries that cannot avoid the slow part. They still count in every gate of {@link #runPhase}. */
    void markDependentQueries(Predicate<QueryLabels> condition) {
        isDependent = condition;
    }

    /** Returns, by phase, the staleness of the queries that were neither excluded nor dependent. */
    Map<String, LatencySummary> summarizeIndependentStaleness() {
        Map<String, LatencySummary> summaries = new LinkedHashMap<>();
        phases.forEach(phase ->
                summaries.put(phase.name(), phase.independentStaleness().summarizeLatencies()));
        return summaries;
    }

    /** Runs {@code action} as a phase that must pass {@code gates}. */
    void runPhase(String name, Set<Gate> gates, Runnable action) {
        verdict.printProgress("phase " + name);
        CpuMonitor cpuMonitor = new CpuMonitor(testbed.cluster.getDescriptorFile());
        Map<Long, Duration> cpuTimes = cpuMonitor.readCpuTimes();
        int firstStatusIndex = statuses.size();
        long phaseStartNanos = System.nanoTime();
        LatencyRecorder phaseRecorder = new LatencyRecorder(stalenessTracker, startNanos);
        LatencyDistribution phaseStaleness = new LatencyDistribution();
        recorder = phaseRecorder;
        independentStaleness = phaseStaleness;
        action.run();
        independentStaleness = new LatencyDistribution();
        recorder = new LatencyRecorder(stalenessTracker, startNanos);
        phases.add(new Phase(
                name,
                gates,
                Duration.ofNanos(System.nanoTime() - phaseStartNanos),
                phaseRecorder,
                phaseStaleness,
                statuses.stream().skip(firstStatusIndex).toList(),
                cpuMonitor.computeSecondsByRole(cpuTimes)));
        phaseRows.add(String.format(
                Locale.ROOT, "%s,%.1f,%.1f", name, (phaseStartNanos - startNanos) / 1e9, getElapsedSeconds()));
    }

    double getElapsedSeconds() {
        return Testbed.computeSecondsSince(startNanos);
    }

    /** Returns when every request has ended. */
    void stopReplay() {
        isStopped = true;
        background.close();
    }

    /** Stops the replay, checks the sampled answers and each phase's gates, and returns the reports by phase. */
    Map<String, TrialReport> finishReplay() throws IOException {
        stopReplay();
        series.close();
        Files.write(testbed.outputDirectory.resolve("phases.csv"), phaseRows);
        testbed.mirror.applyRecordedWrites();
        TrialReport.Answers answers = sampler.checkSamples(testbed.mirror);
        Map<String, TrialReport> reports = new LinkedHashMap<>();
        phases.forEach(phase -> reports.put(phase.name(), checkPhase(phase, answers)));
        List<Gate> failedGates =
                Gate.listFailedGates(reports.values().iterator().next());
        Stream.of(Gate.CORRECTNESS, Gate.VECTOR_RECALL)
                .forEach(gate -> verdict.checkGate(gate.toString(), !failedGates.contains(gate)));
        verdict.putFigure("answers", answers);
        double maxStalenessMs = overallStaleness.summarizeLatencies().maxMs();
        verdict.putFigure("max_staleness_ms", maxStalenessMs);
        verdict.checkGate("staleness", maxStalenessMs <= MAX_STALENESS_MS);
        return reports;
    }

    private TrialReport checkPhase(Phase phase, TrialReport.Answers answers) {
        TrialReport report = phase.recorder()
                .createReport(
                        queryRate,
                        phase.duration(),
                        answers,
                        TrialReport.Backlog.of(phase.statuses(), phase.duration()),
                        phase.cpuSeconds(),
                        testbed.replayer.getPassCount());
        verdict.putFigure(
                phase.name(),
                new PhaseFigures(
                        report.durationSeconds(),
                        report.queries(),
                        report.writes(),
                        report.staleness(),
                        report.cpuSeconds()));
        Gate.listFailedGates(report)
                .forEach(gate -> verdict.checkGate(
                        phase.name() + ":" + gate, !phase.gates().contains(gate)));
        return report;
    }

    private void sampleStatus() {
        for (long second = 1; !isStopped; second = Math.max(second, (long) getElapsedSeconds()) + 1) {
            Replayer.waitUntil(startNanos + TimeUnit.SECONDS.toNanos(second));
            ClusterStatus status = null;
            try {
                status = testbed.client.getStatus();
                statuses.add(status);
            } catch (TidemarkClientException e) {
                verdict.printProgress("no status: " + e.getMessage());
            }
            series.writeRow(queryRate, status);
        }
    }

    @Override
    public void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {
        recorder.onWriteCommitted(collection, request, commitTs, timing);
        series.onWriteCommitted(collection, request, commitTs, timing);
    }

    @Override
    public void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {
        recorder.onWriteFailed(collection, failure, timing);
        series.onWriteFailed(collection, failure, timing);
    }

    @Override
    public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
        if (!isExcluded.test(labels)) {
            recorder.onPageAnswered(labels, request, response, timing);
            series.onPageAnswered(labels, request, response, timing);
        }
        if (request.cursor() == null && request.snapshotTs() == null) {
            long stalenessNanos = stalenessTracker.computeStalenessNanos(response.snapshotTs(), timing.sentNanos());
            overallStaleness.recordNanos(stalenessNanos);
            if (!isExcluded.test(labels) && !isDependent.test(labels)) {
                independentStaleness.recordNanos(stalenessNanos);
            }
        }
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        if (!isExcluded.test(labels)) {
            recorder.onPageRefused(labels, failure, timing);
            series.onPageRefused(labels, failure, timing);
        }
    }

    @Override
    public void onQueryFinished(
            String collection, QueryLabels labels, SearchRequest request, List<SearchResponse> pages) {
        if (testbed.isMirrored.test(collection)) {
            sampler.onQueryFinished(collection, labels, request, pages);
        }
    }
}
