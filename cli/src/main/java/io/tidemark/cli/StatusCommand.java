package io.tidemark.cli;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.TidemarkClient;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code tidemark status}. It prints whatever fields the broker returns, so it works with a newer broker too. */
@Command(name = "status", description = "Prints the cluster's watermark, index size and nodes.")
public final class StatusCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--json", description = "Prints the response as JSON.")
    private boolean isJson;

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Override
    public Integer call() {
        PrintWriter output = spec.commandLine().getOut();
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            JsonNode status = client.getStatusJson();
            if (isJson) {
                TerminalOutput.printJson(output, status);
            } else {
                printStatus(output, status);
            }
        }
        return 0;
    }

    private static void printStatus(PrintWriter output, JsonNode status) {
        TerminalOutput.printTable(
                output,
                status.propertyStream()
                        .filter(field -> !isTable(field.getValue()))
                        .map(field -> List.of(field.getKey(), formatValue(field.getValue())))
                        .toList());
        status.propertyStream().filter(field -> isTable(field.getValue())).forEach(field -> {
            output.printf("%n%s:%n", field.getKey());
            printObjects(output, field.getValue());
        });
    }

    private static boolean isTable(JsonNode value) {
        return value.path(0).isObject();
    }

    static void printObjects(PrintWriter output, JsonNode objects) {
        List<String> columns = objects.valueStream()
                .flatMap(object -> object.propertyNames().stream())
                .distinct()
                .toList();
        List<List<String>> rows = new ArrayList<>();
        rows.add(columns.stream().map(column -> column.toUpperCase(Locale.ROOT)).toList());
        objects.forEach(object -> rows.add(
                columns.stream().map(column -> formatValue(object.path(column))).toList()));
        TerminalOutput.printTable(output, rows);
    }

    private static String formatValue(JsonNode value) {
        if (value.isMissingNode() || value.isNull() || (value.isContainer() && value.isEmpty())) {
            return "-";
        }
        if (value.isArray()) {
            return value.valueStream().map(StatusCommand::formatValue).collect(Collectors.joining(","));
        }
        return value.isObject() ? value.toString() : value.asString();
    }
}
