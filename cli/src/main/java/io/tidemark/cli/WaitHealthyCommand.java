package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterHealth;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark wait-healthy}. */
@Command(
        name = "wait-healthy",
        description = "Returns when the next node may be restarted. Pass every broker's own URL.")
public final class WaitHealthyCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    /** The controller reports a stopped node as alive for up to 2 s. */
    private static final Duration MIN_HEALTHY_DURATION = Duration.ofSeconds(3);
    /** The Java client raises a restarted broker's share over this time, in which its JIT finishes. */
    private static final Duration BROKER_RAMP_DURATION = Duration.ofSeconds(30);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Option(names = "--timeout-seconds", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 1800;

    @Override
    public Integer call() throws InterruptedException {
        Stopwatch totalTime = Stopwatch.createStarted();
        Stopwatch healthyTime = Stopwatch.createUnstarted();
        Duration minHealthyDuration = MIN_HEALTHY_DURATION;
        List<String> printedProblems = List.of();
        try (ClusterHealth health =
                new ClusterHealth(brokers.getBrokers(), brokers.addCredentials(ClientOptions.DEFAULT))) {
            while (true) {
                ClusterHealth.Report report = health.checkCluster();
                List<String> problems = report.problems();
                if (report.hasUnreadyBroker()) {
                    minHealthyDuration = BROKER_RAMP_DURATION;
                }
                if (!problems.isEmpty()) {
                    healthyTime.reset();
                    if (totalTime.elapsed().toSeconds() >= timeoutSeconds) {
                        throw new IllegalStateException("The cluster is not healthy after " + timeoutSeconds + " s: "
                                + String.join("; ", problems));
                    }
                    if (!problems.equals(printedProblems)) {
                        spec.commandLine().getErr().println("Waiting: " + String.join("; ", problems));
                        printedProblems = problems;
                    }
                } else if (!healthyTime.isRunning()) {
                    healthyTime.start();
                } else if (healthyTime.elapsed().compareTo(minHealthyDuration) >= 0) {
                    spec.commandLine().getOut().println("The cluster is healthy");
                    return 0;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
