package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.cluster.ClusterNode;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** At 85% of the goodput, pauses every node for 1 s, and later offers three times the goodput for 10 s. */
@Command(name = "surge", description = "At 85%% of the goodput, refusals must end within 2 s of a pause or a surge.")
final class SurgeScenario extends Scenario {
    private static final double NORMAL_LOAD_SHARE = 0.85;
    private static final double SURGE_FACTOR = 3;
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(1);
    private static final Duration SURGE_DURATION = Duration.ofSeconds(10);
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(2);
    private static final Duration PHASE_DURATION = Duration.ofSeconds(15);

    @Option(names = "--documents", paramLabel = "N", defaultValue = "1000000", description = "Documents to load.")
    private int documentCount;

    @Override
    Setup createSetup() {
        return new Setup(List.of(), new WorkloadGenerator(seed, documentCount, 1, 500_000, 2), 500_000);
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        double goodput = findGoodput(testbed, verdict, 1000);
        Traffic traffic = new Traffic(
                testbed, verdict, NORMAL_LOAD_SHARE * goodput, PHASE_DURATION.multipliedBy(4), testbed.retryingEngine);
        OverloadOutcomes outcomes = new OverloadOutcomes();
        traffic.startReplay(0, List.of(outcomes));
        traffic.runPhase("before", Set.of(), () -> Testbed.waitFor(PHASE_DURATION));

        List<String> nodeNames =
                testbed.cluster.listNodes().stream().map(ClusterNode::name).toList();
        testbed.cluster.pauseNodes(nodeNames);
        Testbed.waitFor(PAUSE_DURATION);
        testbed.cluster.resumeNodes(nodeNames);
        Testbed.waitFor(RECOVERY_DURATION);
        traffic.runPhase("after_pause", Set.of(), () -> Testbed.waitFor(PHASE_DURATION));

        traffic.changeRate(SURGE_FACTOR * goodput);
        traffic.runPhase("surge", Set.of(), () -> Testbed.waitFor(SURGE_DURATION));
        traffic.changeRate(NORMAL_LOAD_SHARE * goodput);
        Testbed.waitFor(RECOVERY_DURATION);
        traffic.runPhase("after_surge", Set.of(), () -> Testbed.waitFor(PHASE_DURATION));

        Map<String, TrialReport> reports = traffic.finishReplay();
        outcomes.writeSeries(testbed.outputDirectory.resolve("outcomes.csv"));
        reports.remove("surge");
        reports.forEach((phase, report) -> verdict.checkGate(
                phase + ":no_refusal",
                report.queries().countRefusals() + report.writes().countRefusals() == 0));
    }
}
