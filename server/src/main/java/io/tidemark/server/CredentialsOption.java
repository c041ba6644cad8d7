package io.tidemark.server;

import io.tidemark.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin for commands that act as a node. */
final class CredentialsOption {
    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The directory 'node' of `tidemark credentials create`. It turns on mutual TLS, HTTPS and"
                    + " API keys, and is required off loopback.")
    private @Nullable Path directory;

    @Nullable
    NodeCredentials loadCredentials() throws IOException {
        return directory == null ? null : new NodeCredentials(directory);
    }
}
