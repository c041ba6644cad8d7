package io.tidemark.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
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
            defaultValue = "http://127.0.0.1:7700",
            showDefaultValue = Visibility.ALWAYS,
            description = "A broker; repeat for several.")
    private List<URI> brokers = new ArrayList<>();

    public List<URI> getBrokers() {
        return List.copyOf(brokers);
    }

    public TidemarkClient createClient(ClientOptions options) {
        return new TidemarkClient(brokers, options);
    }

    public TidemarkClient createInteractiveClient() {
        return createClient(
                ClientOptions.DEFAULT.withMaxAttemptCount(Math.max(INTERACTIVE_ATTEMPT_COUNT, brokers.size())));
    }
}
