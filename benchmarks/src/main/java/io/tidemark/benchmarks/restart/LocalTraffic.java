package io.tidemark.benchmarks.restart;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Sends the whole-corpus workload to one start of a local cluster. */
final class LocalTraffic implements AutoCloseable {
    private static final int LOAD_PARALLELISM = 8;
    private static final int BATCH_DOCUMENT_COUNT = 1000;
    private static final int INTERVAL_SECONDS = 5;
    private static final Duration REJOIN_TIMEOUT = Duration.ofMinutes(5);

    private final TidemarkClient retryingClient;
    private final TidemarkClient measuredClient;
    private final StreamedWorkload workload;
    private final Replayer replayer;

    LocalTraffic(List<URI> brokers, long corpusSeed, int documentCount, long trafficSeed) {
        retryingClient = new TidemarkClient(brokers);
        measuredClient = new TidemarkClient(brokers, ClientOptions.NO_RETRIES);
        workload = new StreamedWorkload(
                new StreamedWorkload.Corpus(corpusSeed, documentCount, 1, 1), new Shard(0, 1), trafficSeed);
        replayer = new Replayer(createEngine(measuredClient), workload);
    }

    private static TidemarkEngine createEngine(TidemarkClient client) {
        return new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION);
    }

    /** Returns at the last acknowledgment, without waiting for flushes or merges. */
    void loadDocuments() {
        TidemarkEngine engine = createEngine(retryingClient);
        workload.listCollections().forEach(engine::createCollection);
        Loader loader = new Loader(engine, new ReplayListener() {}, LOAD_PARALLELISM);
        try (BoundedExecutor executor = new BoundedExecutor(LOAD_PARALLELISM)) {
            for (var batch : workload.listLoadBatches(BATCH_DOCUMENT_COUNT)) {
                executor.submitTask(() -> loader.writeBatch(
                        batch.tenant().getName(), batch.tenant().generateInitialTickets(batch.start(), batch.end())));
            }
        }
    }

    Phase replayPhase(double rate, Duration duration) {
        Phase.Recorder recorder = new Phase.Recorder();
        replayer.replayWorkload(rate, duration, List.of(recorder));
        return recorder.endPhase(Math.round(rate) + " queries/s");
    }

    /** Replays without a pause, and returns one phase for each {@link #INTERVAL_SECONDS}. */
    List<Phase> replayIntervals(double rate, Duration duration) {
        Phase.Recorder recorder = new Phase.Recorder();
        List<Phase> phases = new ArrayList<>();
        long startNanos = System.nanoTime();
        try (BoundedExecutor executor = new BoundedExecutor(1)) {
            executor.submitTask(() -> replayer.replayWorkload(rate, duration, List.of(recorder)));
            for (int second = INTERVAL_SECONDS; second < duration.toSeconds(); second += INTERVAL_SECONDS) {
                Replayer.waitUntil(startNanos + Duration.ofSeconds(second).toNanos());
                phases.add(recorder.endPhase("until second " + second));
            }
        }
        phases.add(recorder.endPhase("until the end"));
        return phases;
    }

    /** Returns the time from the reader's start until it serves every partition at a snapshot from after its kill. */
    double measureRejoinSeconds(ManagedCluster cluster, String name) {
        cluster.killNode(name);
        long killTs = retryingClient.getStatusJson().required("latest_ts").longValue();
        long startNanos = System.nanoTime();
        cluster.restartNode(name);
        ManagedCluster.waitUntil("the rejoin of " + name, REJOIN_TIMEOUT, () -> {
            JsonNode status = retryingClient.getStatusJson();
            return status.required("nodes")
                    .valueStream()
                    .anyMatch(node -> node.required("name").stringValue().equals(name)
                            && node.required("served_partition_count").equals(status.required("partition_count"))
                            && node.required("applied_ts").longValue() > killTs);
        });
        return (System.nanoTime() - startNanos) / 1e9;
    }

    @Override
    public void close() {
        replayer.close();
        measuredClient.close();
        retryingClient.close();
    }
}
