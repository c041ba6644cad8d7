package io.tidemark.benchmarks.fanout;

import com.google.common.io.Closer;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.cluster.Signals;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "fan-out",
        description = "Measures real brokers' CPU time a query, with two simulated readers for each partition.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FanOutCommand implements Callable<Integer> {
    /** Only the queries' identifiers and date filters depend on it. */
    private static final int WORKLOAD_DOCUMENT_COUNT = 1_000_000_000;

    /** The warm-up's rate rises in steps, because code that is not yet compiled cannot carry the full rate. */
    private static final double[] WARM_UP_RATE_FRACTIONS = {0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1, 1};

    @Spec
    private CommandSpec spec;

    @Option(names = "--brokers", paramLabel = "N", defaultValue = "10", description = "Broker processes.")
    private int brokerCount;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            defaultValue = "200",
            description = "The collection's partitions.")
    private int partitionCount;

    @Option(
            names = "--rate",
            paramLabel = "N",
            split = ",",
            defaultValue = "500,4000",
            description = "Queries a second, one trial for each.")
    private List<Integer> rates;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            defaultValue = "60s",
            converter = DurationConverter.class,
            description = "The time before the first trial.")
    private Duration warmUp;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "10s",
            converter = DurationConverter.class,
            description = "The length of each trial.")
    private Duration duration;

    @Option(
            names = "--pause",
            paramLabel = "DURATION",
            defaultValue = "0s",
            converter = DurationConverter.class,
            description = "Stops all brokers for this long at the start of each trial.")
    private Duration pause;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The workload's seed.")
    private long seed;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the brokers.")
    private Map<String, String> settings = new HashMap<>();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option of the brokers' JVMs.")
    private List<String> jvmOptions = new ArrayList<>();

    private final List<BrokerProcess> brokers = new ArrayList<>();

    /** Figures are for each answered query. The later pages that 2% of the queries read add to their cost. */
    private record TrialResult(
            int rate,
            LatencySummary pages,
            double lastRefusalSeconds,
            double candidatesPerQuery,
            double readerMessagesPerQuery,
            double brokerCoreMs) {}

    private static final class TrialRecorder implements ReplayListener {
        final LatencyDistribution latencies = new LatencyDistribution();
        final LongAdder answeredQueryCount = new LongAdder();
        final long startNanos = System.nanoTime();

        /** The scheduled time of the last refused page, relative to {@link #startNanos}. */
        final LongAccumulator lastRefusalNanos = new LongAccumulator(Math::max, 0);

        @Override
        public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
            latencies.recordNanos(timing.endNanos() - timing.scheduledNanos());
        }

        @Override
        public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
            latencies.recordRefusal(failure.getCode());
            lastRefusalNanos.accumulate(timing.scheduledNanos() - startNanos);
        }

        @Override
        public void onQueryFinished(
                String collection, QueryLabels labels, SearchRequest request, List<SearchResponse> pages) {
            answeredQueryCount.increment();
        }

        double divideByQueryCount(double total) {
            return Math.rint(100 * total / answeredQueryCount.sum()) / 100;
        }
    }

    @Override
    public Integer call() throws IOException {
        if (brokerCount < 1 || Collections.min(rates) < 1 || duration.isZero() || partitionCount < 3) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--brokers, --rate and --duration must be positive, and --partitions at least 3");
        }
        SimulatedSearch search = new SimulatedSearch(partitionCount, seed);
        StreamedWorkload workload = new StreamedWorkload(
                new StreamedWorkload.Corpus(seed, WORKLOAD_DOCUMENT_COUNT, 1, 1), new Shard(0, 1), seed);
        try (SimulatedReaders readers = new SimulatedReaders(partitionCount, search);
                TidemarkClient client =
                        new TidemarkClient(startBrokers(readers.getAssignments()), ClientOptions.NO_RETRIES);
                Replayer replayer = new Replayer(
                        new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION), workload)) {
            for (double fraction : WARM_UP_RATE_FRACTIONS) {
                sendQueries(
                        replayer, fraction * Collections.max(rates), warmUp.dividedBy(WARM_UP_RATE_FRACTIONS.length));
            }
            for (int rate : rates) {
                spec.commandLine()
                        .getOut()
                        .println(Json.MAPPER.writeValueAsString(runTrial(replayer, rate, readers, search)));
            }
        } finally {
            brokers.forEach(BrokerProcess::close);
        }
        return 0;
    }

    private List<URI> startBrokers(List<Assignment> readerAssignments) throws IOException {
        List<Assignment> assignments = new ArrayList<>();
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < brokerCount; index++) {
                ServerSocket socket =
                        sockets.register(new ServerSocket(0, 1, InetAddress.ofLiteral(SimulatedReaders.HOST)));
                assignments.add(SimulatedReaders.createAssignment(Role.BROKER, index, socket.getLocalPort())
                        .build());
            }
        }
        assignments.addAll(readerAssignments);
        for (int index = 0; index < brokerCount; index++) {
            brokers.add(BrokerProcess.startBroker(
                    new SimulatedView(partitionCount, assignments), index, jvmOptions, settings));
        }
        return brokers.stream().map(BrokerProcess::awaitUrl).toList();
    }

    private TrialResult runTrial(Replayer replayer, int rate, SimulatedReaders readers, SimulatedSearch search) {
        long startCandidateCount = search.getCandidateCount();
        long startMessageCount = readers.getMessageCount();
        long startCpuNanos = readBrokerCpuNanos();
        CompletableFuture<Void> resumption = pauseBrokers();
        TrialRecorder recorder = sendQueries(replayer, rate, duration);
        resumption.join();
        long cpuNanos = readBrokerCpuNanos() - startCpuNanos;
        return new TrialResult(
                rate,
                recorder.latencies.summarizeLatencies(),
                Math.rint(recorder.lastRefusalNanos.get() / 1e7) / 100,
                recorder.divideByQueryCount((double) (search.getCandidateCount() - startCandidateCount)),
                recorder.divideByQueryCount((double) (readers.getMessageCount() - startMessageCount)),
                recorder.divideByQueryCount(cpuNanos / 1e6));
    }

    /** The result completes when the brokers run again. */
    private CompletableFuture<Void> pauseBrokers() {
        if (pause.isZero()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Long> pids = brokers.stream().map(broker -> broker.process().pid()).toList();
        Signals.sendSignal("STOP", pids);
        return CompletableFuture.runAsync(
                () -> Signals.sendSignal("CONT", pids),
                CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS));
    }

    private static TrialRecorder sendQueries(Replayer replayer, double rate, Duration duration) {
        TrialRecorder recorder = new TrialRecorder();
        replayer.replayWorkload(rate, /* writeRate= */ 0, duration, List.of(recorder), () -> false);
        return recorder;
    }

    private long readBrokerCpuNanos() {
        return brokers.stream().mapToLong(BrokerProcess::readCpuNanos).sum();
    }
}
