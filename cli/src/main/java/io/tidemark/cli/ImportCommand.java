package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Limits;
import io.tidemark.cli.importer.AttributeColumn;
import io.tidemark.cli.importer.BatchWriter;
import io.tidemark.cli.importer.ColumnMapping;
import io.tidemark.cli.importer.DocumentReader;
import io.tidemark.cli.importer.ImportException;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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
        description = "Loads NDJSON or CSV files, plain or gzip, into a collection.",
        sortOptions = false)
public final class ImportCommand implements Callable<Integer> {
    private static final String STANDARD_INPUT = "-";
    private static final int PROGRESS_INTERVAL_SECONDS = 2;
    private static final int MAX_CONCURRENCY = 64;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--collection", paramLabel = "NAME", required = true, description = "Created if it is missing.")
    private String collection = "";

    @Option(names = "--partitions", paramLabel = "COUNT", description = "Partitions of a new collection. Default: all.")
    private @Nullable Integer partitionCount;

    @Option(names = "--id-column", paramLabel = "NAME", description = "The column or field of the id. Default: id.")
    private String idColumn = ColumnMapping.DEFAULT.idColumn();

    @Option(
            names = "--text-column",
            paramLabel = "NAME",
            description = "A column or field of the text; repeat to join several. Default: text.")
    private List<String> textColumns = new ArrayList<>();

    @Option(
            names = "--attribute",
            paramLabel = "NAME:TYPE",
            description =
                    "Converts a column to string, integer, boolean or list. Other CSV columns become string attributes.")
    private List<String> attributes = new ArrayList<>();

    @Option(names = "--ignore-column", paramLabel = "NAME", description = "A column or field to leave out; repeatable.")
    private List<String> ignoredColumns = new ArrayList<>();

    @Option(
            names = "--encoding",
            paramLabel = "CHARSET",
            description = "For files without a byte order mark. Default: UTF-8.")
    private Charset charset = StandardCharsets.UTF_8;

    @Option(
            names = "--batch-size",
            paramLabel = "COUNT",
            description = "Documents in one write. Default: ${DEFAULT-VALUE}.")
    private int batchSize = 1000;

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Writes in flight. Default: ${DEFAULT-VALUE}.")
    private int concurrency = 4;

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "Input files; - is standard input.")
    private List<String> files = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        checkRange("--batch-size", batchSize, Limits.MAX_OPERATION_COUNT);
        checkRange("--concurrency", concurrency, MAX_CONCURRENCY);
        for (String file : files) {
            if (!file.equals(STANDARD_INPUT)
                    && (!Files.isReadable(Path.of(file)) || Files.isDirectory(Path.of(file)))) {
                throw new ImportException(file, "there is no readable file at this path");
            }
        }
        ColumnMapping mapping = new ColumnMapping(
                idColumn,
                textColumns.isEmpty() ? ColumnMapping.DEFAULT.textColumns() : textColumns,
                attributes.stream().map(AttributeColumn::parseOption).toList(),
                ignoredColumns);
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            createCollection(client);
            BatchWriter writer = new BatchWriter(
                    request -> client.write(collection, request),
                    Uninterruptibles::sleepUninterruptibly,
                    batchSize,
                    concurrency);
            Stopwatch stopwatch = Stopwatch.createStarted();
            writeFiles(new DocumentReader(mapping, charset), writer, stopwatch);
            waitUntilSearchable(client, writer.getLastCommitTs());
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            "Imported %,d documents into '%s' in %.1f s (last commit_ts %d)%n",
                            writer.getCommittedRowCount(),
                            collection,
                            stopwatch.elapsed().toMillis() / 1e3,
                            writer.getLastCommitTs());
        }
        return 0;
    }

    private void checkRange(String option, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new ParameterException(
                    spec.commandLine(), option + " must be from 1 to " + maximum + ", but is " + value);
        }
    }

    private void createCollection(TidemarkClient client) {
        if (partitionCount != null) {
            client.createCollection(collection, partitionCount);
            return;
        }
        try {
            client.createCollection(collection);
        } catch (TidemarkClientException failure) {
            if (!failure.getCode().equals("collection_exists")) {
                throw failure;
            }
        }
    }

    private void writeFiles(DocumentReader reader, BatchWriter writer, Stopwatch stopwatch) throws IOException {
        PrintWriter errors = spec.commandLine().getErr();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(
                    () -> errors.printf(
                            Locale.ROOT,
                            "%,d documents, %,.0f/s%n",
                            writer.getCommittedRowCount(),
                            writer.getCommittedRowCount()
                                    * 1e3
                                    / stopwatch.elapsed().toMillis()),
                    PROGRESS_INTERVAL_SECONDS,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            try {
                for (String file : files) {
                    if (file.equals(STANDARD_INPUT)) {
                        reader.readDocuments("<stdin>", System.in, writer::addDocument);
                    } else {
                        reader.readDocuments(file, Files.newInputStream(Path.of(file)), writer::addDocument);
                    }
                }
            } finally {
                // Also after a bad row, so that exactly the rows before it are imported.
                writer.flushBatches();
            }
        } catch (ImportException failure) {
            errors.printf(
                    Locale.ROOT,
                    "Stopped after %,d documents. It is safe to repeat the import.%n",
                    writer.getCommittedRowCount());
            throw failure;
        }
    }

    private void waitUntilSearchable(TidemarkClient client, long commitTs) {
        try {
            client.search(
                    collection,
                    SearchRequest.of("import").withLimit(1).withMinTs(commitTs).withTimeoutMs(Limits.MAX_TIMEOUT_MS));
        } catch (TidemarkClientException failure) {
            spec.commandLine()
                    .getErr()
                    .println("warning: the documents are durable, but not searchable yet: " + failure.getMessage());
        }
    }
}
