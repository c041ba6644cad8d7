package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.client.Json;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "merge",
        description = "Merges the clients' histograms and judges each trial. Exits with 0 if a rate passes.",
        mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class MergeCommand implements Callable<Integer> {
    private record Summary(double goodput, List<ClientTrial.Result> trials) {}

    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The result file of each client.")
    private List<Path> files;

    @Override
    public Integer call() {
        Map<Long, List<ClientTrial>> trialsByStartTime = files.stream()
                .flatMap(file -> NdjsonReader.readAllRecords(file, ClientTrial.class).stream())
                .sorted(Comparator.comparingInt(ClientTrial::clientIndex))
                .collect(Collectors.groupingBy(ClientTrial::startTime, TreeMap::new, Collectors.toList()));
        PrintWriter output = spec.commandLine().getOut();
        List<ClientTrial.Result> results = new ArrayList<>();
        trialsByStartTime.forEach((startTime, trials) -> {
            List<Integer> indexes =
                    trials.stream().map(ClientTrial::clientIndex).toList();
            int clientCount = trials.getFirst().clientCount();
            if (indexes.equals(IntStream.range(0, clientCount).boxed().toList())) {
                results.add(ClientTrial.mergeTrials(trials));
                output.println(startTime + ": " + results.getLast().formatSummary());
            } else {
                output.println(
                        startTime + ": skipped, because it has results of clients " + indexes + " of " + clientCount);
            }
        });
        double goodput = results.stream()
                .filter(result -> result.failedGates().isEmpty())
                .mapToDouble(result -> result.measurements().rate())
                .max()
                .orElse(0);
        output.println(Json.MAPPER.writeValueAsString(new Summary(goodput, results)));
        return goodput > 0 ? 0 : 1;
    }
}
