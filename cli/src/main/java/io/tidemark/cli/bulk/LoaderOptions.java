package io.tidemark.cli.bulk;

import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin for the resources of a {@link BulkLoader}. */
public final class LoaderOptions {
    private static final int MAX_THREAD_COUNT = 1024;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "Threads that parse and index. Default: one for each core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description = "Holds the sorted rows and the segments being built. Default: ${DEFAULT-VALUE}.")
    private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--object-store",
            paramLabel = "STORE",
            description = "The cluster's store, if it has another location here than on the indexers.")
    private @Nullable String storeLocation;

    public BulkLoader createLoader(TidemarkClient client, Consumer<String> messages) throws IOException {
        if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            throw new IllegalArgumentException(
                    "--threads must be from 1 to " + MAX_THREAD_COUNT + ", but is " + threadCount);
        }
        return new BulkLoader(client, storeLocation, temporaryDirectory, threadCount, messages);
    }
}
