package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.cluster.ClusterNode;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.goodput.TrialRunner;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.PlainHttpEngine;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.RevisingSource;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.replay.TidemarkEngine;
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

    private final ManagedCluster cluster;
    private final List<String> cpus;
    private final TidemarkClient retryingClient;
    private final TidemarkClient batchingClient;
    private final PlainHttpEngine plainEngine;
    private final Loader.Result load;
    private final TrialRunner runner;

    /** Loads {@code workload} into collections with the server's default analyzer. */
    LoadedCluster(
            ManagedCluster cluster,
            List<String> cpus,
            Workload workload,
            Row row,
            boolean isPlainHttp,
            TimeSeries timeSeries) {
        this.cluster = cluster;
        this.cpus = cpus;
        int documentsPerPartition = row.getDocumentsPerPartition();
        retryingClient = new TidemarkClient(cluster.getBrokers());
        batchingClient = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES);
        plainEngine = new PlainHttpEngine(cluster.getBrokers(), documentsPerPartition);
        CompletableFuture<RevisingSource> source = CompletableFuture.supplyAsync(() -> new RevisingSource(workload));
        ReferenceMirror mirror = new ReferenceMirror(retryingClient, null);
        load = new Loader(new TidemarkEngine(retryingClient, documentsPerPartition, null), mirror, LOAD_PARALLELISM)
                .loadWorkload(workload);
        // A broker loads classes at its first scrape, which must not delay a trial.
        StageCounters.scrapeBrokers(cluster.getBrokers());
        mirror.applyRecordedWrites();
        SearchEngine engine =
                isPlainHttp ? plainEngine : new TidemarkEngine(batchingClient, documentsPerPartition, null);
        runner = new TrialRunner(
                engine,
                new Replayer(engine, source.join()),
                batchingClient::getStatus,
                mirror,
                new CpuMonitor(cluster.getDescriptorFile()),
                timeSeries,
                1);
    }

    Loader.Result getLoad() {
        return load;
    }

    TrialReport runUncheckedTrial(double rate, Duration warmUp, Duration duration) {
        return runner.runUncheckedTrial(rate, warmUp, duration);
    }

    Measurement measureTrial(
            double rate, Duration warmUp, Duration duration, int samplesPerClass, boolean stopsAtFailure) {
        List<Long> pids = cluster.listNodes().stream().map(ClusterNode::pid).toList();
        List<HostCounters> host = new ArrayList<>();
        List<StageCounters> stages = new ArrayList<>();
        TrialReport report = runner.withSamplesPerClass(samplesPerClass)
                .measureTrial(rate, warmUp, duration, stopsAtFailure, () -> {
                    stages.add(StageCounters.scrapeBrokers(cluster.getBrokers()));
                    host.add(HostCounters.readCounters(cpus, pids));
                });
        return new Measurement(
                report,
                stages.getLast().subtractCounters(stages.getFirst()),
                host.getLast().computeStealPercent(host.getFirst()),
                host.getLast().computeCompilerSeconds(host.getFirst()));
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
        plainEngine.close();
        batchingClient.close();
        retryingClient.close();
    }
}
