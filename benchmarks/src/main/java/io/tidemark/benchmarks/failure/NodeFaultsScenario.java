package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.faults.ClusterProbe;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import io.tidemark.client.ApiError;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Kills a reader, a broker and a log leader in turn, and then restarts every node gracefully, on a cluster with mergers. A fault's
 * phase is the 30 s after it, and the rest of its recovery is a further phase without a latency gate.
 */
@Command(name = "node-faults", description = "Kills and a rolling restart may fail only the killed broker's requests.")
final class NodeFaultsScenario extends Scenario {
    private static final Duration PHASE_DURATION = Duration.ofSeconds(30);
    private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(5);
    private static final Set<Gate> GATES = Set.of(Gate.QUERY_LATENCY, Gate.STALENESS);
    private static final String KILLED_BROKER = "broker-0";
    private static final List<String> RESTART_ORDER =
            List.of("log", "keyword-reader", "vector-reader", "indexer", "broker");

    @Option(names = "--documents", paramLabel = "N", defaultValue = "1000000", description = "Documents to load.")
    private int documentCount;

    @Override
    Setup createSetup() {
        return new Setup(
                List.of("--partitions=2", "--set=readers_per_merger=2"),
                new WorkloadGenerator(seed, documentCount, 1, 500_000, 2),
                Math.ceilDiv(documentCount, 2));
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        ManagedCluster cluster = testbed.cluster;
        double rate = LOAD_SHARE * findGoodput(testbed, verdict, 1000);
        Traffic traffic = new Traffic(
                testbed,
                verdict,
                rate,
                PHASE_DURATION.multipliedBy(cluster.listNodes().size()));
        traffic.startReplay(0, List.of());
        try (ClusterHealth health = new ClusterHealth(cluster.getBrokers(), ClientOptions.DEFAULT);
                ClusterProbe probe = new ClusterProbe(cluster)) {
            String leader = Objects.requireNonNull(probe.findLeaders().get("log-0"));
            for (String name : List.of("keyword-reader-0", KILLED_BROKER, leader)) {
                runFault(traffic, health, "kill_" + name, () -> cluster.restartNode(name));
            }
            for (String role : RESTART_ORDER) {
                for (String name : cluster.listNodeNames(role)) {
                    runFault(traffic, health, "restart_" + name, () -> {
                        cluster.stopNode(name);
                        cluster.restartNode(name);
                    });
                }
            }
        }
        traffic.finishReplay()
                .forEach((phase, report) -> verdict.checkGate(phase + ":no_failure", hasNoFailure(phase, report)));
    }

    private static void runFault(Traffic traffic, ClusterHealth health, String phase, Runnable fault) {
        traffic.runPhase(phase, GATES, () -> {
            long startNanos = System.nanoTime();
            fault.run();
            Testbed.waitFor(PHASE_DURATION.minusNanos(System.nanoTime() - startNanos));
        });
        traffic.runPhase(
                "after_" + phase,
                Set.of(),
                () -> ManagedCluster.waitUntil(
                        "a healthy cluster after " + phase,
                        HEALTH_TIMEOUT,
                        () -> health.checkCluster().problems().isEmpty()));
    }

    /** The killed broker's queries are repeated on the other one, but its writes have an unknown outcome. */
    private static boolean hasNoFailure(String phase, TrialReport report) {
        Set<String> allowedCodes = phase.equals("kill_" + KILLED_BROKER) ? Set.of(ApiError.NO_RESPONSE) : Set.of();
        return report.queries().countRefusals() == 0
                && allowedCodes.containsAll(report.writes().refusals().keySet());
    }
}
