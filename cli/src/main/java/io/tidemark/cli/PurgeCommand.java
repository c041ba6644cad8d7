package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.Purge;
import io.tidemark.client.PurgeStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark purge}. */
@Command(name = "purge", description = "Returns once everything deleted from a collection has left all disks.")
public final class PurgeCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Option(
            names = "--collection",
            required = true,
            paramLabel = "NAME",
            description = "A live or a dropped collection.")
    private String collection = "";

    @Option(
            names = "--timeout-seconds",
            paramLabel = "SECONDS",
            description = "Fails after this long; the purge continues. Default: no limit.")
    private long timeoutSeconds = Long.MAX_VALUE;

    @Override
    public Integer call() throws InterruptedException {
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            Purge purge = client.startPurge(collection);
            if (!purge.collectionKnown()) {
                printProgress("No live or recently dropped collection is named '" + collection
                        + "'; purging all collections");
            }
            waitUntilComplete(client, purge.purgeTs());
            spec.commandLine()
                    .getOut()
                    .println("Erased everything deleted from "
                            + (purge.collectionKnown() ? collection : "all collections") + " through timestamp "
                            + purge.purgeTs());
            printProgress("Earlier backups and exports still have this data. `tidemark backup --keep DURATION` deletes"
                    + " the backups that are older than DURATION.");
        }
        return 0;
    }

    private void waitUntilComplete(TidemarkClient client, long purgeTs) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        List<String> printed = List.of();
        for (List<String> blockers = listBlockers(client, purgeTs);
                !blockers.isEmpty();
                blockers = listBlockers(client, purgeTs)) {
            if (stopwatch.elapsed().toSeconds() >= timeoutSeconds) {
                throw new IllegalStateException("The purge is incomplete after " + timeoutSeconds
                        + " s and continues as /v1/admin/purges/" + purgeTs + ":\n" + String.join("\n", blockers));
            }
            blockers.stream()
                    .filter(Predicate.not(printed::contains))
                    .forEach(message -> printProgress("Waiting: " + message));
            printed = blockers;
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** A purge survives restarts of the brokers and controllers, so the wait does too. */
    private static List<String> listBlockers(TidemarkClient client, long purgeTs) {
        try {
            return client.getPurge(purgeTs).blockers().stream()
                    .map(PurgeStatus.Blocker::message)
                    .toList();
        } catch (TidemarkClientException failure) {
            if (!failure.getError().retryable()) {
                throw failure;
            }
            return List.of("Cannot read the purge's status: " + failure.getMessage());
        }
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }
}
