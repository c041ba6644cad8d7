package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.node.NodeAddresses;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark replace-member}. The controller carries out the replacement; this command starts it and waits. */
@Command(
        name = "replace-member",
        description = {
            "Moves a controller or log node's membership in every Raft group to a running node at another address.",
            "Writes go on. The replacement continues if this command is interrupted; repeat the command to wait again."
        })
public final class ReplaceMemberCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Covers an election and the heartbeats that report it, so that only a lasting refusal is final. */
    private static final Duration ACCEPTANCE_TIMEOUT = Duration.ofSeconds(5);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Option(
            names = "--old",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The RPC address of the member to replace, running or not.")
    private String oldAddress = "";

    @Option(
            names = "--new",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The RPC address of the running node that takes over.")
    private String newAddress = "";

    @Option(
            names = "--timeout-seconds",
            paramLabel = "SECONDS",
            description = "Bounds the wait. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 1800;

    @Override
    public Integer call() throws InterruptedException {
        oldAddress = NodeAddresses.normalizeAddress("--old", oldAddress);
        newAddress = NodeAddresses.normalizeAddress("--new", newAddress);
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            waitUntilReplaced(client);
        }
        spec.commandLine().getOut().println(newAddress + " has replaced " + oldAddress + ", which can be stopped");
        return 0;
    }

    private void waitUntilReplaced(TidemarkClient client) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        String printedProgress = "";
        while (true) {
            String progress;
            try {
                List<String> pendingGroups = client.replaceMember(oldAddress, newAddress);
                if (pendingGroups.isEmpty()) {
                    return;
                }
                progress = newAddress + " is joining " + String.join(", ", pendingGroups);
            } catch (TidemarkClientException failure) {
                boolean isAccepted = !printedProgress.isEmpty();
                // The controller accepts a replacement once, however often it is sent.
                if (!(failure.getError().retryable() || failure.isOutcomeUnknown())
                        || (!isAccepted && stopwatch.elapsed().compareTo(ACCEPTANCE_TIMEOUT) >= 0)) {
                    throw failure;
                }
                progress = isAccepted ? "Retrying: " + failure.getMessage() : "";
            }
            if (!progress.equals(printedProgress)) {
                spec.commandLine().getErr().println(progress);
                printedProgress = progress;
            }
            if (!progress.isEmpty() && stopwatch.elapsed().toSeconds() >= timeoutSeconds) {
                throw new IllegalStateException(
                        "The replacement of " + oldAddress + " is incomplete after " + timeoutSeconds
                                + " s and continues; check the live members in `tidemark status`, and repeat this command");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
