package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Limits;
import io.tidemark.cli.importer.BatchWriter;
import io.tidemark.cli.importer.CollectionImport;
import io.tidemark.cli.importer.DocumentReader;
import io.tidemark.cli.importer.FencedWriter;
import io.tidemark.cli.importer.ImportCounts;
import io.tidemark.cli.importer.ImportException;
import io.tidemark.cli.importer.ImportInput;
import io.tidemark.cli.importer.InputOptions;
import io.tidemark.cli.importer.StoredCollection;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidemark import}. */
@Command(
        name = "import",
        description = "Loads NDJSON, CSV or export files, plain or gzip, into a collection.",
        sortOptions = false)
public final class ImportCommand implements Callable<Integer> {
    static final int DEFAULT_BATCH_SIZE = 1000;
    static final int DEFAULT_CONCURRENCY = 4;
    private static final int CHANGE_PAGE_SIZE = 10_000;
    private static final int MAX_CONCURRENCY = 64;
    /** Minutes of retries, as for the writes. */
    private static final int VERSION_READ_ATTEMPT_COUNT = 300;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--collection", paramLabel = "NAME", required = true, description = "Created if it is missing.")
    private String collection = "";

    @Mixin
    private InputOptions inputOptions = new InputOptions();

    @Option(
            names = "--batch-size",
            paramLabel = "COUNT",
            description = "Documents in one write. Default: ${DEFAULT-VALUE}.")
    private int batchSize = DEFAULT_BATCH_SIZE;

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Writes in flight. Default: ${DEFAULT-VALUE}.")
    private int concurrency = DEFAULT_CONCURRENCY;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Saves progress here, and resumes from it if it exists. Deleted on success.")
    private @Nullable Path checkpointFile;

    @Option(
            names = "--stream",
            description =
                    "For a pipe that does not end: writes the rows as they arrive, without checking later ones first.")
    private boolean isStream;

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "Input files; - is standard input.")
    private List<String> files = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        checkRange("--batch-size", batchSize, Limits.MAX_OPERATION_COUNT);
        checkRange("--concurrency", concurrency, MAX_CONCURRENCY);
        try (Closer closer = Closer.create()) {
            return importInputs(files.stream()
                    .map(file -> closer.register(new ImportInput(file, System.in)))
                    .toList());
        }
    }

    private int importInputs(List<ImportInput> inputs) throws IOException {
        DocumentReader reader = inputOptions.createReader(inputs, isStream);
        PrintWriter errors = spec.commandLine().getErr();

        CollectionImport.Options options = inputOptions.createImportOptions(collection, checkpointFile);
        try (TidemarkClient client = brokers.createInteractiveClient();
                TidemarkClient versionClient =
                        brokers.createClient(ClientOptions.DEFAULT.withMaxAttemptCount(VERSION_READ_ATTEMPT_COUNT));
                ImportCounts counts = new ImportCounts()) {
            // The import needs the writer, whose requests name the collection that the import has opened.
            CompletableFuture<CollectionImport> startedImport = new CompletableFuture<>();
            BatchWriter writer = createWriter(
                    request -> startedImport.join().commitWrite(request),
                    client,
                    versionClient,
                    collection,
                    counts,
                    batchSize,
                    concurrency);
            Stopwatch stopwatch = Stopwatch.createStarted();
            boolean isSearchable;
            try (CollectionImport target = new CollectionImport(client, options, writer, errors::println)) {
                startedImport.complete(target);
                writeFiles(inputs, reader, target, writer, counts);
                isSearchable = target.finishImport();
            }
            ImportCounts.Summary summary = counts.summarizeRows();
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            "Imported %,d documents into '%s' in %.1f s (last commit_ts %d)%n",
                            summary.documentCount(),
                            collection,
                            stopwatch.elapsed().toMillis() / 1e3,
                            writer.getLastCommitTs());
            summary.describeOtherRows().forEach(spec.commandLine().getOut()::println);
            return isSearchable ? 0 : 1;
        }
    }

    static BatchWriter createWriter(
            ToLongFunction<WriteRequest> writeRequest,
            TidemarkClient client,
            TidemarkClient versionClient,
            String collection,
            ImportCounts counts,
            int batchSize,
            int concurrency) {
        StoredCollection stored = new StoredCollection.Remote(versionClient, collection);
        FencedWriter fencedWriter = new FencedWriter(
                writeRequest,
                stored::getLatestTs,
                afterTs -> client.getChanges(collection, afterTs, CHANGE_PAGE_SIZE),
                Uninterruptibles::sleepUninterruptibly);
        return new BatchWriter(
                fencedWriter::commitWrite,
                fencedWriter::releaseLeases,
                stored,
                Uninterruptibles::sleepUninterruptibly,
                counts,
                batchSize,
                concurrency);
    }

    private void checkRange(String option, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new ParameterException(
                    spec.commandLine(), option + " must be from 1 to " + maximum + ", but is " + value);
        }
    }

    private void writeFiles(
            List<ImportInput> inputs,
            DocumentReader reader,
            CollectionImport target,
            BatchWriter writer,
            ImportCounts counts)
            throws IOException {
        PrintWriter errors = spec.commandLine().getErr();
        try (ProgressReporter _ = new ProgressReporter(errors, counts::getRowCount)) {
            // A repetition with corrected options could not change the rows that are stored with their version.
            if (reader.hasVersions() && !isStream) {
                if (!inputs.stream().allMatch(ImportInput::isRegularFile)) {
                    errors.println("Checking all rows before the first write; pass --stream if the input does not end");
                }
                reader.previewOperations(inputs, target.createDryRunSink());
            }
            boolean sendsOpenBatches = true;
            try {
                for (ImportInput input : inputs) {
                    reader.readOperations(input, target);
                }
            } catch (ImportException badRow) {
                sendsOpenBatches = !reader.mayInvalidateEarlierRows(badRow);
                throw badRow;
            } finally {
                if (sendsOpenBatches) {
                    // Also after a bad row, so that exactly the rows before it are imported.
                    writer.flushBatches();
                } else {
                    writer.awaitSentBatches();
                }
            }
        } catch (ImportException failure) {
            errors.printf(
                    Locale.ROOT,
                    "Stopped after %,d documents. It is safe to repeat the import%s.%n",
                    counts.summarizeRows().documentCount(),
                    reader.hasVersions() && writer.getLastCommitTs() != 0
                            ? " with the same options. Only a higher version replaces a stored row, so to apply other"
                                    + " options to these rows, import them into a new collection"
                            : "");
            throw failure;
        }
    }
}
