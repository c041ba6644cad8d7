package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import io.tidemark.cli.exporter.AtomicFile;
import io.tidemark.cli.exporter.SnapshotExporter;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidemark export}. */
@Command(
        name = "export",
        description = "Writes one snapshot of a collection to a file that `import` restores.",
        sortOptions = false)
public final class ExportCommand implements Callable<Integer> {

    /** About half a minute of retries, so that a long export outlasts a node restart. */
    private static final int ATTEMPT_COUNT = 24;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--collection", paramLabel = "NAME", required = true, description = "The collection to export.")
    private String collection = "";

    @Option(
            names = "--snapshot-ts",
            paramLabel = "TS",
            description = "Default: a snapshot with every acknowledged write.")
    private @Nullable Long snapshotTs;

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Parameters(paramLabel = "FILE", description = "Compressed if it ends in .gz; - is standard output.")
    private String file = "";

    @Override
    public Integer call() throws IOException {
        PrintWriter errors = spec.commandLine().getErr();
        Stopwatch stopwatch = Stopwatch.createStarted();
        // Reports a wrong URL at once.
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            client.getCollection(collection);
        }
        try (TidemarkClient client = brokers.createClient(ClientOptions.DEFAULT.withMaxAttemptCount(ATTEMPT_COUNT))) {
            SnapshotExporter exporter =
                    new SnapshotExporter(client, collection, warning -> errors.println("warning: " + warning));
            long exportedTs;
            try (ProgressReporter _ = new ProgressReporter(errors, exporter::getDocumentCount)) {
                // System.out would hide a write error.
                exportedTs = file.equals("-")
                        ? exporter.writeSnapshot(snapshotTs, new FileOutputStream(FileDescriptor.out), false)
                        : AtomicFile.replaceFile(
                                Path.of(file),
                                output -> exporter.writeSnapshot(snapshotTs, output, file.endsWith(".gz")));
            }
            (file.equals("-") ? errors : spec.commandLine().getOut())
                    .printf(
                            Locale.ROOT,
                            "Exported %,d documents of '%s' in %.1f s (snapshot_ts %d)%n",
                            exporter.getDocumentCount(),
                            collection,
                            stopwatch.elapsed().toMillis() / 1e3,
                            exportedTs);
        }
        return 0;
    }
}
