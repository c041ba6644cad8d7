package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Kills one reader of each lane in turn during the headline workload, and restarts neither. */
@Command(name = "reader-kill", description = "Query p99.9 must stay within 150 ms while readers are killed.")
final class ReaderKillScenario extends Scenario {
    private static final double MAX_P999_MS = 150;
    private static final Duration KILL_INTERVAL = Duration.ofSeconds(20);
    private static final List<String> ROLES = List.of("keyword-reader", "vector-reader");
    private static final String PHASE = "kills";

    @Option(names = "--documents", paramLabel = "N", defaultValue = "1000000", description = "Documents to load.")
    private int documentCount;

    @Override
    Setup createSetup() {
        return new Setup(List.of(), new WorkloadGenerator(seed, documentCount, 1, 500_000, 2), 500_000);
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        double rate = LOAD_SHARE * findGoodput(testbed, verdict, 1000);
        Traffic traffic = new Traffic(testbed, verdict, rate, KILL_INTERVAL.multipliedBy(ROLES.size() + 1L));
        traffic.startReplay(0, List.of());
        traffic.runPhase(PHASE, Gate.REQUEST_GATES, () -> {
            for (String role : ROLES) {
                Testbed.waitFor(KILL_INTERVAL);
                testbed.cluster.killNode(testbed.cluster.listNodeNames(role).getFirst());
            }
            Testbed.waitFor(KILL_INTERVAL);
        });
        TrialReport report = Objects.requireNonNull(traffic.finishReplay().get(PHASE));
        verdict.checkGate("query_p999", report.queries().p999Ms() <= MAX_P999_MS);
    }
}
