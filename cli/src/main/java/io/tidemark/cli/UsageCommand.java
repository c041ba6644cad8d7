package io.tidemark.cli;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.CollectionUsage;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark usage}. */
@Command(name = "usage", description = "Prints each collection's size and requests, by the readers' time descending.")
public final class UsageCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--collection", paramLabel = "NAME", description = "Default: all that the key covers.")
    private @Nullable String collection;

    @Option(names = "--json", description = "Prints a JSON array.")
    private boolean isJson;

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Override
    public Integer call() {
        List<CollectionUsage> usages;
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            usages = (collection == null ? client.listUsage() : List.of(client.getUsage(collection)))
                    .stream()
                            .sorted(Comparator.comparingDouble(CollectionUsage::readerSeconds)
                                    .reversed())
                            .toList();
        }
        PrintWriter output = spec.commandLine().getOut();
        if (isJson) {
            TerminalOutput.printJson(output, usages);
        } else if (usages.isEmpty()) {
            output.println("No collections");
        } else {
            StatusCommand.printObjects(output, Json.MAPPER.valueToTree(usages));
        }
        return 0;
    }
}
