package io.tidemark.cli;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of every command that calls a running cluster. */
final class BrokerOptions {
    // Enough to fail over to another broker, but few enough to report a wrong URL at once.
    private static final int MAX_ATTEMPT_COUNT = 4;

    @Option(
            names = "--url",
            paramLabel = "URL",
            defaultValue = "http://127.0.0.1:7700",
            description = "A broker; repeat for several. Default: ${DEFAULT-VALUE}.")
    private List<URI> brokers = new ArrayList<>();

    TidemarkClient openClient() {
        return new TidemarkClient(
                brokers, ClientOptions.DEFAULT.withMaxAttemptCount(Math.max(MAX_ATTEMPT_COUNT, brokers.size())));
    }
}
