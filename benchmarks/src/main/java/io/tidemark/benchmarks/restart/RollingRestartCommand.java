package io.tidemark.benchmarks.restart;

import com.google.common.base.Stopwatch;
import io.tidemark.benchmarks.DurationConverter;
import io.tidemark.benchmarks.failure.FailoverEngine;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.scale.WorkloadOptions;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterHealth;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A phase starts when the cluster stops being healthy, and lasts until the next one starts. */
@Command(
        name = "rolling",
        description = "Replays a `bench scale` workload while you restart nodes, and judges each restart by itself.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RollingRestartCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    /** Below the 3 s for which {@code tidemark wait-healthy} waits. */
    private static final Duration MIN_PHASE_GAP = Duration.ofSeconds(2);

    private record Result(boolean passed, double rate, List<Phase> phases) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private WorkloadOptions options;

    @Option(
            names = "--rate",
            required = true,
            paramLabel = "N",
            description = "Queries a second from all clients together.")
    private double rate;

    @Option(
            names = "--warm-up",
            converter = DurationConverter.class,
            defaultValue = "60s",
            description = "Unjudged time before the first phase. Restart nothing in it.")
    private Duration warmUp;

    @Option(
            names = "--quiet-duration",
            converter = DurationConverter.class,
            defaultValue = "60s",
            description = "Ends the run once the cluster has been healthy for this long.")
    private Duration quietDuration;

    @Option(
            names = "--timeout",
            converter = DurationConverter.class,
            defaultValue = "120m",
            description = "Ends and fails the run.")
    private Duration timeout;

    private final Phase.Recorder recorder = new Phase.Recorder();
    private final List<Phase> phases = new ArrayList<>();
    private volatile boolean isStopped;

    @Override
    public Integer call() throws InterruptedException {
        if (!(rate > 0)) {
            throw new IllegalArgumentException("--rate must be positive, but is " + rate);
        }
        boolean endedHealthy;
        double clientRate = rate / options.getShard().count();
        try (TidemarkClient client = brokers.createClient(ClientOptions.NO_RETRIES);
                ClusterHealth health =
                        new ClusterHealth(brokers.getBrokers(), brokers.addCredentials(ClientOptions.DEFAULT));
                Replayer replayer = new Replayer(
                        new FailoverEngine(new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION)),
                        options.createWorkload(Instant.now().getEpochSecond()));
                BoundedExecutor executor = new BoundedExecutor(1)) {
            executor.submitTask(() -> replayer.replayWorkload(
                    clientRate,
                    replayer.computeWriteRate(clientRate),
                    warmUp.plus(timeout),
                    List.of(recorder),
                    () -> isStopped));
            try {
                Thread.sleep(warmUp);
                printPhase(recorder.endPhase("warm-up"));
                endedHealthy = recordPhases(health);
            } finally {
                isStopped = true;
            }
        }
        // The first phase has no restart.
        boolean passed = endedHealthy
                && phases.size() > 1
                && phases.stream().allMatch(phase -> phase.hasNoFailedQuery() && phase.meetsQueryLatencyGate());
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(new Result(passed, rate, phases)));
        return passed ? 0 : 1;
    }

    /** Returns false after a timeout. */
    private boolean recordPhases(ClusterHealth health) throws InterruptedException {
        Stopwatch totalTime = Stopwatch.createStarted();
        Stopwatch healthyTime = Stopwatch.createStarted();
        Set<String> phaseProblems = new LinkedHashSet<>();
        while (healthyTime.elapsed().compareTo(quietDuration) < 0
                && totalTime.elapsed().compareTo(timeout) < 0) {
            boolean hasRecovered = phases.isEmpty() || healthyTime.elapsed().compareTo(MIN_PHASE_GAP) > 0;
            List<String> problems = health.checkCluster().problems();
            if (!problems.isEmpty()) {
                if (hasRecovered) {
                    endPhase(phaseProblems);
                }
                phaseProblems.addAll(problems);
                healthyTime.reset().start();
            }
            Thread.sleep(POLL_INTERVAL);
        }
        endPhase(phaseProblems);
        return healthyTime.elapsed().compareTo(quietDuration) >= 0;
    }

    private void endPhase(Set<String> problems) {
        phases.add(recorder.endPhase(problems.isEmpty() ? "healthy" : String.join("; ", problems)));
        printPhase(phases.getLast());
        problems.clear();
    }

    private void printPhase(Phase phase) {
        spec.commandLine()
                .getOut()
                .println("Until " + Instant.now().truncatedTo(ChronoUnit.SECONDS) + ": " + phase.formatLine());
    }
}
