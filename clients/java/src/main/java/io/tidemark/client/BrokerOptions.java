package io.tidemark.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** A picocli mixin for commands that call a running cluster. The rest of the client does not need picocli. */
public final class BrokerOptions {
    // Enough to fail over to another broker, but few enough to report a wrong URL at once.
    private static final int INTERACTIVE_ATTEMPT_COUNT = 4;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:TIDEMARK_URL:-http://127.0.0.1:7700}",
            showDefaultValue = Visibility.ALWAYS,
            description = "A broker; repeat for several. Environment: TIDEMARK_URL.")
    private List<URI> brokers = new ArrayList<>();

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:TIDEMARK_CA_FILE}",
            description = "PEM certificates to trust for https brokers. Environment: TIDEMARK_CA_FILE.")
    private @Nullable Path caFile;

    // No option takes the key itself, because other users can read a process's arguments.
    @Option(
            names = "--api-key-file",
            paramLabel = "FILE",
            defaultValue = "${env:TIDEMARK_API_KEY_FILE}",
            description = "Holds the API key. Environment: TIDEMARK_API_KEY_FILE, or the key in TIDEMARK_API_KEY.")
    private @Nullable Path apiKeyFile;

    public List<URI> getBrokers() {
        return List.copyOf(brokers);
    }

    public TidemarkClient createClient(ClientOptions options) {
        return new TidemarkClient(brokers, addCredentials(options));
    }

    /** Returns {@code options} with the API key and the CA file of the command line or the environment. */
    public ClientOptions addCredentials(ClientOptions options) {
        String apiKey = readApiKey();
        ClientOptions withKey = apiKey.isEmpty() ? options : options.withBearerToken(apiKey);
        return caFile == null ? withKey : withKey.withCaFile(caFile);
    }

    private String readApiKey() {
        try {
            return (apiKeyFile == null
                            ? System.getenv().getOrDefault("TIDEMARK_API_KEY", "")
                            : Files.readString(apiKeyFile))
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read --api-key-file: " + e, e);
        }
    }

    public TidemarkClient createInteractiveClient() {
        return createClient(
                ClientOptions.DEFAULT.withMaxAttemptCount(Math.max(INTERACTIVE_ATTEMPT_COUNT, brokers.size())));
    }
}
