package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.cluster.ClusterNode;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.goodput.TrialRunner;
import io.tidemark.benchmarks.replay.HttpEngine;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.RevisingSource;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The clients, the replayer and the reference of a cluster that holds a workload's documents. */
final class LoadedCluster implements AutoCloseable {
    private static final int LOAD_PARALLELISM = 8;
    /** Most tenants need one small batch, so latency bounds their load. */
    private static final int TENANT_LOAD_PARALLELISM = 32;

    private static final Duration MAX_WARM_UP_EXTENSION = Duration.ofMinutes(1);

    private final ManagedCluster cluster;
    private final List<String> cpus;
    private final TidemarkClient retryingClient;
    private final TidemarkClient statusClient;
    private final HttpEngine engine;
    private final ReferenceUpdater referenceUpdater;
    private final Loader.Result load;
    private final TrialRunner runner;

    /** Loads {@code workload} into collections with the server's default analyzer. */
    LoadedCluster(
            ManagedCluster cluster,
            List<String> cpus,
            Workload workload,
            Row row,
            boolean usesBatches,
            TimeSeries timeSeries) {
        this.cluster = cluster;
        this.cpus = cpus;
        retryingClient = new TidemarkClient(cluster.getBrokers());
        statusClient = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES);
        engine = new HttpEngine(cluster.getBrokers(), row.getDocumentsPerPartition(), usesBatches);
        CompletableFuture<RevisingSource> source = CompletableFuture.supplyAsync(() -> new RevisingSource(workload));
        ReferenceMirror mirror = new ReferenceMirror(retryingClient, null);
        referenceUpdater = new ReferenceUpdater(mirror);
        load = new Loader(engine, mirror, row == Row.TENANTS ? TENANT_LOAD_PARALLELISM : LOAD_PARALLELISM)
                .loadWorkload(workload);
        // A broker loads classes at its first scrape, which must not delay a trial.
        StageCounters.scrapeBrokers(cluster.getBrokers());
        runner = new TrialRunner(
                engine,
                new Replayer(engine, source.join()),
                statusClient::getStatus,
                mirror,
                new CpuMonitor(cluster.getDescriptorFile()),
                timeSeries,
                1);
    }

    Loader.Result getLoad() {
        return load;
    }

    /** Replays for {@code minDuration}, and then until the reference has caught up with the load. */
    void warmUp(double rate, Duration minDuration) {
        long endNanos = System.nanoTime() + minDuration.toNanos();
        Replayer replayer = runner.replayer();
        replayer.replayWorkload(
                rate,
                replayer.computeWriteRate(rate),
                minDuration.plus(MAX_WARM_UP_EXTENSION),
                List.of(runner.mirror()),
                () -> System.nanoTime() - endNanos > 0 && !runner.mirror().hasUnappliedWrites());
        runner.mirror().applyRecordedWrites();
    }

    TrialReport runUncheckedTrial(double rate, Duration warmUp, Duration duration) {
        TrialReport report = runner.runUncheckedTrial(rate, warmUp, duration);
        runner.mirror().applyRecordedWrites();
        return report;
    }

    Measurement measureTrial(
            double rate, Duration warmUp, Duration duration, int samplesPerClass, boolean stopsAtFailure) {
        List<Long> pids = cluster.listNodes().stream().map(ClusterNode::pid).toList();
        List<HostCounters> host = new ArrayList<>();
        List<StageCounters> stages = new ArrayList<>();
        TrialRunner.SampledTrial trial = runner.withSamplesPerClass(samplesPerClass)
                .sampleTrial(rate, warmUp, duration, stopsAtFailure, () -> {
                    stages.add(StageCounters.scrapeBrokers(cluster.getBrokers()));
                    host.add(HostCounters.readCounters(cpus, pids));
                });
        return new Measurement(
                trial.report(),
                trial.sampler(),
                stages.getLast().subtractCounters(stages.getFirst()),
                host.getLast().computeStealPercent(host.getFirst()),
                host.getLast().computeCompilerSeconds(host.getFirst()));
    }

    Measurement checkAnswers(Measurement measurement, int maxSampleCount) {
        referenceUpdater.rethrowFailure();
        return measurement.withReport(runner.checkAnswers(
                new TrialRunner.SampledTrial(measurement.report(), measurement.sampler()), maxSampleCount));
    }

    /** Sends nothing for twice {@code duration}, and returns the CPU seconds of each role in the second half. */
    Map<String, Double> measureIdleSeconds(Duration duration) {
        Replayer.waitUntil(System.nanoTime() + duration.toNanos());
        Map<Long, Duration> startTimes = runner.cpuMonitor().readCpuTimes();
        Replayer.waitUntil(System.nanoTime() + duration.toNanos());
        return runner.cpuMonitor().computeSecondsByRole(startTimes);
    }

    @Override
    public void close() {
        runner.replayer().close();
        referenceUpdater.close();
        engine.close();
        statusClient.close();
        retryingClient.close();
    }
}
