package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.TrialOptions;
import io.tidemark.benchmarks.failure.CursorPool;
import io.tidemark.benchmarks.failure.FailoverEngine;
import io.tidemark.benchmarks.goodput.AnswerSampler;
import io.tidemark.benchmarks.goodput.LatencyRecorder;
import io.tidemark.benchmarks.goodput.StalenessTracker;
import io.tidemark.benchmarks.goodput.StatusSampler;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.ReplayListener;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);
    private static final int FEED_PAGE_SIZE = 1000;

    /** @param commits null for several tenants, whose answers are not checked */
    private record Client(
            SearchEngine engine,
            Replayer replayer,
            StatusSampler statusSampler,
            BoundedExecutor cursorPools,
            @Nullable CommitRecorder commits) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private WorkloadOptions options;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "N",
            description = "Queries a second from all clients together; several run in turn.")
    private List<Double> rates = new ArrayList<>();

    @Option(
            names = "--phase",
            split = ",",
            paramLabel = Phase.FORMAT,
            converter = Phase.Converter.class,
            description = "In place of --rate: trials with their own durations, samples a class and open cursors.")
    private List<Phase> explicitPhases = new ArrayList<>();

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

    @Option(
            names = "--samples-per-class",
            paramLabel = "N",
            description =
                    "Answers that all clients together record in each query class and trial of a whole-corpus replay.")
    private int samplesPerClass = 100;

    private volatile boolean isStopped;
    private volatile boolean hasShiftedPage;

    @Override
    public Integer call() throws IOException {
        List<Phase> phases = listPhases();
        // After SIGTERM, the commit record must still be written, or no later answer could be checked.
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            isStopped = true;
            completion
                    .completeOnTimeout(false, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }));
        CommitRecord.Replay replay = options.describeReplay(startTime);
        try (TidemarkClient client = brokers.createClient(ClientOptions.NO_RETRIES);
                TidemarkClient retryingClient = brokers.createClient(ClientOptions.DEFAULT);
                TimeSeries timeSeries = new TimeSeries(
                        timeSeriesFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timeSeriesFile))) {
            SearchEngine directEngine = new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION);
            SearchEngine engine = failsOver ? new FailoverEngine(directEngine) : directEngine;
            StatusSampler sampler =
                    new StatusSampler(options.getShard().index() == 0 ? client::getStatus : () -> null, timeSeries);
            CommitRecorder commits = replay.corpus().tenantCount() == 1
                    ? new CommitRecorder(replay, retryingClient.getStatus().watermarkTs())
                    : null;
            StreamedWorkload workload = replay.createWorkload();
            try (Replayer replayer = new Replayer(engine, workload);
                    BoundedExecutor cursorPools = new BoundedExecutor(phases.size())) {
                runTrials(new Client(engine, replayer, sampler, cursorPools, commits), phases);
            } finally {
                if (commits != null) {
                    String collection = workload.listCollections().getFirst().collection();
                    commits.finishRecord(afterTs -> retryingClient.getChanges(collection, afterTs, FEED_PAGE_SIZE))
                            .writeFile(resultFile.resolveSibling("."));
                }
            }
        } finally {
            completion.complete(true);
        }
        return hasShiftedPage ? 1 : 0;
    }

    private List<Phase> listPhases() {
        if (rates.isEmpty() == explicitPhases.isEmpty()) {
            throw new IllegalArgumentException("pass either --rate or --phase");
        }
        return rates.isEmpty()
                ? explicitPhases
                : rates.stream()
                        .map(rate -> new Phase(
                                rate,
                                Objects.requireNonNullElse(changeRate, rate * StreamedWorkload.CHANGES_PER_QUERY),
                                trialOptions.getDuration(),
                                samplesPerClass,
                                0))
                        .toList();
    }

    private void runTrials(Client client, List<Phase> phases) throws IOException {
        Instant trialStart = Instant.ofEpochSecond(startTime);
        for (Phase phase : phases) {
            Duration startCpuTime = readCpuTime();
            ClientTrial trial = runTrial(client, phase, trialStart);
            if (trial == null) {
                return;
            }
            Duration trialTime = trialOptions.getWarmUp().plus(phase.duration());
            double coreCount = (double) readCpuTime().minus(startCpuTime).toMillis() / trialTime.toMillis();
            Files.writeString(
                    resultFile,
                    Json.MAPPER.writeValueAsString(trial) + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            "This client's share, on %.2f cores, of %s%n",
                            coreCount,
                            ClientTrial.mergeTrials(List.of(trial), null).formatSummary());
            trialStart = trialStart.plus(trialTime).plus(TRIAL_GAP);
        }
    }

    /** Opens cursors until the trial ends. Their later pages overlap the next trial, whose latencies omit them. */
    private void runCursors(SearchEngine engine, ReplayListener listener, Phase phase, Instant trialStart) {
        CursorPool cursors = new CursorPool(
                engine,
                listener,
                options.createWorkload(-trialStart.getEpochSecond())::readQuery,
                Math.ceilDiv(phase.cursorCount(), options.getShard().count()));
        cursors.runCursors(trialOptions.getWarmUp().plus(phase.duration()));
        CursorPool.Outcome outcome = cursors.getOutcome();
        if (outcome.shiftedCount() > 0) {
            hasShiftedPage = true;
        }
        spec.commandLine().getOut().println("This client's cursors: " + Json.MAPPER.writeValueAsString(outcome));
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    /** A client that is late shortens its warm-up, so that all clients measure the same period. Returns null if stopped. */
    private @Nullable ClientTrial runTrial(Client client, Phase phase, Instant trialStart) {
        Instant measuredStart = trialStart.plus(trialOptions.getWarmUp());
        long startNanos = System.nanoTime()
                + Duration.between(Instant.now(), measuredStart).toNanos();
        long endNanos = startNanos + phase.duration().toNanos();
        if (System.nanoTime() - startNanos > 0) {
            throw new IllegalStateException("the trial at rate " + phase.rate() + " had to start by " + measuredStart
                    + "; pass a later --start-time or a longer --warm-up");
        }
        Replayer.waitUntil(startNanos - trialOptions.getWarmUp().toNanos());
        Shard shard = options.getShard();
        double rate = phase.rate();
        double writeRate = phase.changeRate() / StreamedWorkload.CHANGES_PER_WRITE;
        LatencyRecorder recorder = new LatencyRecorder(new StalenessTracker(), startNanos);
        CompletableFuture<List<ClusterStatus>> statuses = CompletableFuture.supplyAsync(
                () -> client.statusSampler().sampleStatus(rate, startNanos, endNanos), Thread::startVirtualThread);
        int sampleCount = Math.max(1, Math.ceilDiv(phase.samplesPerClass(), shard.count()));
        // The clients take their samples in turn.
        long sampleOffsetNanos = (endNanos - startNanos) / sampleCount * shard.index() / shard.count();
        AnswerSampler answers =
                new AnswerSampler(client.engine(), startNanos + sampleOffsetNanos, phase.duration(), sampleCount);
        List<ReplayListener> listeners =
                new ArrayList<>(List.of(recorder, client.statusSampler().timeSeries()));
        if (client.commits() != null) {
            listeners.add(client.commits());
            if (shard.index() < phase.samplesPerClass()) {
                listeners.add(answers);
            }
        }
        if (phase.cursorCount() > 0) {
            client.cursorPools().submitTask(() -> runCursors(client.engine(), recorder, phase, trialStart));
        }
        client.replayer()
                .replayWorkload(
                        rate / shard.count(),
                        writeRate / shard.count(),
                        Duration.ofNanos(endNanos - System.nanoTime()),
                        listeners,
                        () -> isStopped);
        if (isStopped) {
            return null;
        }
        return new ClientTrial(
                measuredStart.getEpochSecond(),
                shard.index(),
                shard.count(),
                rate,
                phase.duration().toMillis(),
                recorder.encodeLatencies(),
                TrialReport.Backlog.of(statuses.join(), trialOptions.getDuration()),
                answers.listSamples(),
                answers.getRefusedProbeCount());
    }
}
