package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.TrialOptions;
import io.tidemark.benchmarks.failure.FailoverEngine;
import io.tidemark.benchmarks.goodput.LatencyRecorder;
import io.tidemark.benchmarks.goodput.StalenessTracker;
import io.tidemark.benchmarks.goodput.StatusSampler;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "replay",
        description = "Sends this client's share of each rate open-loop, and appends its histograms to a file.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ReplayCommand implements Callable<Integer> {
    /** Lets the last pages of one trial end before the next trial starts. */
    private static final Duration TRIAL_GAP = Duration.ofSeconds(2);

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private WorkloadOptions options;

    @Option(
            names = "--rate",
            required = true,
            split = ",",
            paramLabel = "N",
            description = "Queries a second from all clients together; several run in turn.")
    private List<Double> rates;

    @Option(
            names = "--change-rate",
            paramLabel = "N",
            description = "Document changes a second from all clients together. Default: two a query.")
    private @Nullable Double changeRate;

    @Option(
            names = "--start-time",
            required = true,
            paramLabel = "SECONDS",
            description = "When the first trial starts, in epoch seconds. It also seeds the requests.")
    private long startTime;

    @Mixin
    private TrialOptions trialOptions;

    @Option(names = "--fail-over", description = "Sends a request to another broker if its broker is down.")
    private boolean failsOver;

    @Option(names = "--result-file", required = true, paramLabel = "FILE", description = "Gets one line a trial.")
    private Path resultFile;

    @Option(names = "--time-series", paramLabel = "FILE", description = "Writes one CSV row a second.")
    private @Nullable Path timeSeriesFile;

    @Override
    public Integer call() throws IOException {
        if (rates.stream().anyMatch(rate -> !(rate > 0)) || (changeRate != null && !(changeRate >= 0))) {
            throw new IllegalArgumentException("--rate must be positive, and --change-rate not negative");
        }
        try (TidemarkClient client = brokers.createClient(ClientOptions.NO_RETRIES);
                TimeSeries timeSeries = new TimeSeries(
                        timeSeriesFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timeSeriesFile))) {
            SearchEngine engine = new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION);
            StatusSampler sampler =
                    new StatusSampler(options.getShard().index() == 0 ? client::getStatus : () -> null, timeSeries);
            try (Replayer replayer =
                    new Replayer(failsOver ? new FailoverEngine(engine) : engine, options.createWorkload(startTime))) {
                Instant trialStart = Instant.ofEpochSecond(startTime);
                for (double rate : rates) {
                    ClientTrial trial = runTrial(replayer, sampler, rate, trialStart);
                    Files.writeString(
                            resultFile,
                            Json.MAPPER.writeValueAsString(trial) + "\n",
                            StandardOpenOption.CREATE,
                            StandardOpenOption.APPEND);
                    spec.commandLine()
                            .getOut()
                            .println("This client's share of "
                                    + ClientTrial.mergeTrials(List.of(trial)).formatSummary());
                    trialStart = trialStart
                            .plus(trialOptions.getWarmUp())
                            .plus(trialOptions.getDuration())
                            .plus(TRIAL_GAP);
                }
            }
        }
        return 0;
    }

    /** A client that is late shortens its warm-up, so that all clients measure the same period. */
    private ClientTrial runTrial(Replayer replayer, StatusSampler sampler, double rate, Instant trialStart) {
        Instant measuredStart = trialStart.plus(trialOptions.getWarmUp());
        long startNanos = System.nanoTime()
                + Duration.between(Instant.now(), measuredStart).toNanos();
        long endNanos = startNanos + trialOptions.getDuration().toNanos();
        if (System.nanoTime() - startNanos > 0) {
            throw new IllegalStateException("the trial at rate " + rate + " had to start by " + measuredStart
                    + "; pass a later --start-time or a longer --warm-up");
        }
        Replayer.waitUntil(startNanos - trialOptions.getWarmUp().toNanos());
        Shard shard = options.getShard();
        double writeRate =
                changeRate == null ? replayer.computeWriteRate(rate) : changeRate / StreamedWorkload.CHANGES_PER_WRITE;
        LatencyRecorder recorder = new LatencyRecorder(new StalenessTracker(), startNanos);
        CompletableFuture<List<ClusterStatus>> statuses = CompletableFuture.supplyAsync(
                () -> sampler.sampleStatus(rate, startNanos, endNanos), Thread::startVirtualThread);
        replayer.replayWorkload(
                rate / shard.count(),
                writeRate / shard.count(),
                Duration.ofNanos(endNanos - System.nanoTime()),
                List.of(recorder, sampler.timeSeries()),
                () -> false);
        return new ClientTrial(
                measuredStart.getEpochSecond(),
                shard.index(),
                shard.count(),
                rate,
                trialOptions.getDuration().toMillis(),
                recorder.encodeLatencies(),
                TrialReport.Backlog.of(statuses.join(), trialOptions.getDuration()));
    }
}
