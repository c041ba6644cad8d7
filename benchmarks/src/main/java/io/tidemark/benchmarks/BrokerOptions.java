package io.tidemark.benchmarks;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that locate a cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BrokerOptions {
    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "http://127.0.0.1:7700",
            description = "A broker; repeatable.")
    private List<URI> brokers;

    TidemarkClient createClient(ClientOptions options) {
        return new TidemarkClient(brokers, options);
    }
}
