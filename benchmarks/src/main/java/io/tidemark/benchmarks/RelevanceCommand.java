package io.tidemark.benchmarks;

import io.tidemark.benchmarks.relevance.DataSet;
import io.tidemark.benchmarks.relevance.RelevanceEvaluator;
import io.tidemark.benchmarks.relevance.RelevanceReport;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "relevance",
        description = "Reports nDCG@10 of an imported data set beside Lucene, and checks exact answers.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RelevanceCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "Holds the set's three files.")
    private Path directory;

    @Option(names = "--set", required = true, paramLabel = "NAME", description = "The files' name prefix.")
    private String setName;

    @Option(
            names = "--collection",
            paramLabel = "NAME",
            description = "Holds the set's documents and no others; default: the set's name.")
    private @Nullable String collection;

    @Override
    public Integer call() throws IOException {
        DataSet dataSet = DataSet.readDataSet(directory, setName);
        try (TidemarkClient client = brokers.createClient(ClientOptions.DEFAULT)) {
            RelevanceReport report = new RelevanceEvaluator(
                            client, Objects.requireNonNullElse(collection, setName), dataSet)
                    .evaluateRelevance();
            PrintWriter output = spec.commandLine().getOut();
            output.println(report.formatTable());
            output.println(Json.MAPPER.writeValueAsString(report));
            return report.isPassed() ? 0 : 1;
        }
    }
}
