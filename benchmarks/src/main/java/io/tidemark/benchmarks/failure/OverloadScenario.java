package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.failure.OverloadOutcomes.Outcome;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Offers three times the goodput, in queries and in writes. */
@Command(name = "overload", description = "At three times the goodput, the excess must be refused quickly.")
final class OverloadScenario extends Scenario {
    private static final double OVERLOAD_FACTOR = 3;
    private static final double MAX_P99_MS = 150;
    /** Refusing everything would meet the latency gates too. */
    private static final double MIN_ANSWERED_SHARE = 0.5;

    private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(60);

    @Option(names = "--documents", paramLabel = "N", defaultValue = "1000000", description = "Documents to load.")
    private int documentCount;

    @Override
    Setup createSetup() {
        return new Setup(List.of(), new WorkloadGenerator(seed, documentCount, 1, 500_000, 2), 250_000);
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        double goodput = findGoodput(testbed, verdict, 400);
        // Otherwise the replayer grows its heap at the onset, and its page faults take cores from the cluster.
        System.gc();
        // Most requests are refused by design, so recall can only be measured by probes that retry.
        Traffic traffic =
                new Traffic(testbed, verdict, OVERLOAD_FACTOR * goodput, OVERLOAD_DURATION, testbed.retryingEngine);
        OverloadOutcomes outcomes = new OverloadOutcomes();
        traffic.startReplay(0, List.of(outcomes));
        traffic.runPhase("overload", Set.of(Gate.STALENESS), () -> Testbed.waitFor(OVERLOAD_DURATION));
        double seconds = traffic.getElapsedSeconds();
        traffic.stopReplay();

        outcomes.writeSeries(testbed.outputDirectory.resolve("outcomes.csv"));
        LatencySummary answers = outcomes.summarizeLatencies(Outcome.ANSWER);
        LatencySummary refusals = outcomes.summarizeLatencies(Outcome.REFUSAL);
        LatencySummary acknowledgments = outcomes.summarizeLatencies(Outcome.ACKNOWLEDGMENT);
        verdict.putFigure("answered_per_second", answers.count() / seconds);
        verdict.putFigure("answered", answers);
        verdict.putFigure("refused", refusals);
        verdict.putFigure("acknowledged", acknowledgments);
        TrialReport report = Objects.requireNonNull(traffic.finishReplay().get("overload"));
        verdict.putFigure("send_delay", report.sendDelay());
        verdict.checkGate("answered_rate", answers.count() / seconds >= MIN_ANSWERED_SHARE * goodput);
        verdict.checkGate("answered_latency", answers.p99Ms() <= MAX_P99_MS);
        verdict.checkGate("refusal_latency", refusals.p99Ms() <= MAX_P99_MS);
        verdict.checkGate("acknowledged_latency", acknowledgments.p99Ms() <= MAX_P99_MS);
        verdict.checkGate(
                "refusal_code",
                Set.of("overloaded").containsAll(report.queries().refusals().keySet()));
    }
}
