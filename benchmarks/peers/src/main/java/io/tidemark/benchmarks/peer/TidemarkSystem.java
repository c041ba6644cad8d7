package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.GoodputOptions;
import io.tidemark.benchmarks.cluster.ClusterNode;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialRunner;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.RevisingSource;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;

/** A local Tidemark cluster that holds the workload's documents. */
final class TidemarkSystem implements MeasuredSystem {
    private static final int LOAD_PARALLELISM = 8;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private final ManagedCluster cluster;
    private final TidemarkClient retryingClient;
    private final TidemarkClient measuredClient;
    private final TrialRunner runner;

    /** Takes ownership of {@code cluster}, and loads it. */
    TidemarkSystem(String name, ManagedCluster cluster, GoodputOptions options, PrintWriter output) throws IOException {
        this.cluster = cluster;
        Workload workload = options.openWorkload();
        retryingClient = new TidemarkClient(cluster.getBrokers(), ClientOptions.DEFAULT);
        measuredClient = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES);
        ReferenceMirror mirror = options.createMirror(retryingClient);
        Loader loader = new Loader(options.createEngine(retryingClient), mirror, LOAD_PARALLELISM);
        output.println(name + ": loaded " + loader.loadWorkload(workload));
        mirror.applyRecordedWrites();
        SearchEngine engine = options.createEngine(measuredClient);
        runner = new TrialRunner(
                engine,
                new Replayer(engine, new RevisingSource(workload)),
                measuredClient::getStatus,
                mirror,
                new CpuMonitor(cluster.getDescriptorFile()),
                new TimeSeries(Writer.nullWriter()),
                options.getSamplesPerClass());
    }

    @Override
    public TrialRunner getTrialRunner() {
        return runner;
    }

    @Override
    public List<Long> listPids() {
        return cluster.listNodes().stream().map(ClusterNode::pid).toList();
    }

    @Override
    public void pauseServers() {
        cluster.pauseNodes(listNodeNames());
    }

    /** The pause has expired every lease, so this waits until the watermark advances again. */
    @Override
    public void resumeServers() {
        cluster.resumeNodes(listNodeNames());
        long resumedTs = System.currentTimeMillis() * 1000;
        ManagedCluster.waitUntil("a watermark above " + resumedTs, RECOVERY_TIMEOUT, () -> {
            try {
                return measuredClient.getStatus().watermarkTs() > resumedTs;
            } catch (TidemarkClientException _) {
                return false;
            }
        });
    }

    private List<String> listNodeNames() {
        return cluster.listNodes().stream().map(ClusterNode::name).toList();
    }

    @Override
    public void close() {
        runner.replayer().close();
        measuredClient.close();
        retryingClient.close();
        cluster.close();
    }
}
