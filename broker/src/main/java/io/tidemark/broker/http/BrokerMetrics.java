package io.tidemark.broker.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Stage;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Lane;
import io.tidemark.broker.admission.AdmissionController;
import io.tidemark.broker.search.RoundCounters;
import io.tidemark.broker.snapshot.FreshnessProof;
import io.tidemark.query.DurationCounter;
import io.tidemark.query.route.HedgePolicy;
import io.tidemark.query.route.PartitionReplicas;
import io.tidemark.query.route.ReaderPool;
import io.tidemark.query.tree.QueryTree;
import io.tidemark.security.NodeCredentials;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The broker's Prometheus metrics; {@code docs/monitoring.md} lists them. */
public final class BrokerMetrics implements AutoCloseable {
    private static final double MICROS_PER_SECOND = 1e6;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<ErrorKey, Counter> errorCounters = new ConcurrentHashMap<>();
    private final StageMetrics stageMetrics = new StageMetrics(registry);
    private final ClusterMetrics clusterMetrics;
    private final ReaderPool readers;
    private final FreshnessProof freshness;

    // Guarded by this.
    private int lagGaugeCount;

    public BrokerMetrics(
            ControllerClient controller,
            QueryTree tree,
            RoundCounters rounds,
            AdmissionController admission,
            FreshnessProof freshness,
            @Nullable NodeCredentials credentials) {
        readers = tree.getReaders();
        this.freshness = freshness;
        FunctionCounter.builder("tidemark.merged.queries", tree, QueryTree::getMergedQueryCount)
                .description("Lane queries that this broker merged for other brokers")
                .register(registry);
        clusterMetrics = new ClusterMetrics(registry, controller, readers);
        double expirySeconds = credentials == null
                ? Double.POSITIVE_INFINITY
                : credentials.getEarliestExpiry().getEpochSecond();
        Gauge.builder("tidemark.certificate.expiry.timestamp.seconds", () -> expirySeconds)
                .description("When this broker's first certificate expires; +Inf without credentials")
                .register(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        Gauge.builder("tidemark.reads.running", admission::getRunningCount)
                .description("Reads that hold an admission permit")
                .register(registry);
        Gauge.builder("tidemark.reads.limit", admission::getLimit)
                .description("The lowest adaptive limit on the concurrent reads of a collection")
                .register(registry);
        Gauge.builder("tidemark.reads.waiting", admission::getWaitingCount)
                .description("Reads that wait for an admission permit")
                .register(registry);
        for (Lane lane : ReaderPool.LANES) {
            String laneName = PartitionReplicas.getLaneName(lane);
            FunctionCounter.builder("tidemark.lane.searches", rounds, counters -> counters.getSearchCount(lane))
                    .description("Rankings of one lane")
                    .tag("lane", laneName)
                    .register(registry);
            FunctionCounter.builder("tidemark.second.rounds", rounds, counters -> counters.getSecondRoundCount(lane))
                    .description("Further rounds to all partitions that those rankings needed")
                    .tag("lane", laneName)
                    .register(registry);
            HedgePolicy policy = readers.getHedgePolicy(lane);
            createTimer("tidemark.reader.call", policy.getReaderCalls())
                    .description("One reader's answer to a batch of searches")
                    .tag("lane", laneName)
                    .register(registry);
            createTimer("tidemark.merged.round", tree.getMergedRounds(lane))
                    .description("A merger's wait for the slowest reader of a search")
                    .tag("lane", laneName)
                    .register(registry);
            FunctionCounter.builder("tidemark.hedges", policy, HedgePolicy::getHedgeCount)
                    .description("Slow reader calls that were duplicated within the budget")
                    .tag("lane", laneName)
                    .register(registry);
            FunctionCounter.builder("tidemark.failovers", policy, HedgePolicy::getFailoverCount)
                    .description("Reader calls that were repeated after a failure or silence")
                    .tag("lane", laneName)
                    .register(registry);
        }
    }

    /** {@code set-partitions} can add partitions at any time. */
    private void registerLagGauges() {
        List<PartitionReplicas> allReplicas = readers.getAllReplicas();
        for (PartitionReplicas replicas : allReplicas.subList(lagGaugeCount, allReplicas.size())) {
            Gauge.builder("tidemark.partition.lag.seconds", () -> computeLagSeconds(replicas, freshness))
                    .description("The age of the best replica's newest snapshot; +Inf without a replica")
                    .tag("lane", PartitionReplicas.getLaneName(replicas.getLane()))
                    .tag("partition", Integer.toString(replicas.getPartition()))
                    .register(registry);
        }
        lagGaugeCount = allReplicas.size();
    }

    static Duration[] listLatencyBuckets() {
        return LongStream.of(1, 2, 5, 10, 15, 25, 35, 50, 75, 100, 150, 250, 500, 1_000, 5_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new);
    }

    public Stage.Listener getStageListener() {
        return stageMetrics;
    }

    Timer createRequestTimer(String operation) {
        return Timer.builder("tidemark.request.duration")
                .description("The latency of successful requests")
                .tag("operation", operation)
                .serviceLevelObjectives(listLatencyBuckets())
                .register(registry);
    }

    void countError(String operation, ErrorCode code) {
        errorCounters
                .computeIfAbsent(
                        new ErrorKey(operation, code),
                        key -> registry.counter(
                                "tidemark.request.errors",
                                "operation",
                                key.operation(),
                                "code",
                                key.code().getWireName()))
                .increment();
    }

    public ContentRoute createRoute() {
        return new ContentRoute("/metrics", "metrics", "text/plain; version=0.0.4; charset=utf-8", this::scrapeMetrics);
    }

    private synchronized byte[] scrapeMetrics() {
        clusterMetrics.refreshGauges();
        registerLagGauges();
        return registry.scrape().getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void close() {
        registry.close();
    }

    private static FunctionTimer.Builder<DurationCounter> createTimer(String name, DurationCounter counter) {
        return FunctionTimer.builder(
                name, counter, DurationCounter::getEventCount, DurationCounter::getTotalNanos, TimeUnit.NANOSECONDS);
    }

    private static double computeLagSeconds(PartitionReplicas replicas, FreshnessProof freshness) {
        long reportedTs = replicas.getReportedTs();
        return reportedTs == 0
                ? Double.POSITIVE_INFINITY
                : Math.max(0, freshness.estimateCurrentTs() - reportedTs) / MICROS_PER_SECOND;
    }

    private record ErrorKey(String operation, ErrorCode code) {}
}
