package io.tidemark.cli;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.SegmentLoss;
import io.tidemark.client.TidemarkClient;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidemark accept-loss}. */
@Command(
        name = "accept-loss",
        description = "Lists the segments that cannot be repaired. With names or --all, accepts their loss for good.")
public final class AcceptLossCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Option(names = "--all", description = "Accepts the loss of every lost segment.")
    private boolean acceptsAll;

    @Option(
            names = "--older-documents",
            paramLabel = "delete|keep",
            description = "For the older documents that a lost segment may have deleted or replaced: delete removes all"
                    + " of them, and keep lets the deleted and replaced ones reappear. Required if there are any.")
    private SegmentLoss.@Nullable OlderDocuments olderDocuments;

    @Parameters(paramLabel = "SEGMENT", description = "The segments whose loss to accept.")
    private List<String> segmentNames = new ArrayList<>();

    @Override
    public Integer call() {
        if (acceptsAll && !segmentNames.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Pass either segment names or --all");
        }
        PrintWriter output = spec.commandLine().getOut();
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            List<SegmentLoss> losses = client.listLosses().stream()
                    .filter(loss -> segmentNames.isEmpty() || segmentNames.contains(loss.segment()))
                    .toList();
            losses.forEach(loss -> printLoss(output, loss));
            List<String> names =
                    acceptsAll ? losses.stream().map(SegmentLoss::segment).toList() : segmentNames;
            if (names.isEmpty()) {
                output.println(
                        losses.isEmpty()
                                ? "No segment is lost."
                                : "Nothing was changed. To accept a loss, pass segment names or --all.");
                return 0;
            }
            if (olderDocuments == null && losses.stream().anyMatch(loss -> loss.olderRowCount() > 0)) {
                throw new IllegalArgumentException(
                        "Nothing was changed. Pass '--older-documents delete' to remove the"
                                + " older rows too, or '--older-documents keep' to let deleted and replaced documents reappear");
            }
            client.acceptLoss(names, olderDocuments);
            output.println("Accepted the loss of " + String.join(", ", names)
                    + ". Once 'tidemark status' lists no damaged object, send the lost writes again.");
        }
        return 0;
    }

    private static void printLoss(PrintWriter output, SegmentLoss loss) {
        output.printf("Segment %s of partition %d%n", loss.segment(), loss.partition());
        output.printf("  Collections: %s%n", String.join(", ", loss.collections()));
        output.printf(
                "  Writes after %s through %s%n", formatTimestamp(loss.afterTs()), formatTimestamp(loss.throughTs()));
        output.printf("  Rows: %d%s%n", loss.rowCount(), loss.historyOnly() ? ", which only past snapshots have" : "");
        if (loss.olderRowCount() > 0) {
            output.printf("  Older rows that it may have deleted or replaced: up to %d%n", loss.olderRowCount());
        }
        if (!loss.stoppedNodes().isEmpty()) {
            output.printf("  Stopped nodes that may have a copy: %s%n", String.join(", ", loss.stoppedNodes()));
        }
    }

    private static String formatTimestamp(long ts) {
        return ts == 0 ? "0" : ts + " (" + Instant.EPOCH.plus(ts, ChronoUnit.MICROS) + ")";
    }
}
