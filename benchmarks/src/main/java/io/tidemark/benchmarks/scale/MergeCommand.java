package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.goodput.AnswerSampler;
import io.tidemark.benchmarks.goodput.ReportFormatter;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.client.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.StreamedReference;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--check-answers",
            description =
                    "Checks a whole-corpus collection's sampled answers and recall. Needs the .commits files of all its replays beside the result files.")
    private boolean checksAnswers;

    @Option(
            names = "--trial",
            split = ",",
            paramLabel = "SECONDS",
            description = "Judges only the trials whose output lines start with these times.")
    private List<Long> selectedStartTimes = new ArrayList<>();

    @Option(names = "--worker-count", paramLabel = "N", description = "Processes that share --check-answers.")
    private int workerCount = 1;

    @Option(names = "--worker-index", paramLabel = "N", description = "This process, from 0.")
    private int workerIndex;

    @Option(
            names = "--exchange",
            paramLabel = "STORE",
            description = "With several workers: a shared directory or s3://BUCKET/PREFIX, new for each check.")
    private @Nullable String exchangeLocation;

    @Override
    public Integer call() throws IOException {
        Map<Long, List<ClientTrial>> trialsByStartTime = files.stream()
                .flatMap(file -> NdjsonReader.readAllRecords(file, ClientTrial.class).stream())
                .filter(trial -> selectedStartTimes.isEmpty() || selectedStartTimes.contains(trial.startTime()))
                .sorted(Comparator.comparingInt(ClientTrial::clientIndex))
                .collect(Collectors.groupingBy(ClientTrial::startTime, TreeMap::new, Collectors.toList()));
        PrintWriter output = spec.commandLine().getOut();
        List<List<ClientTrial>> completeTrials = new ArrayList<>();
        trialsByStartTime.forEach((startTime, trials) -> {
            List<Integer> indexes =
                    trials.stream().map(ClientTrial::clientIndex).toList();
            int clientCount = trials.getFirst().clientCount();
            if (indexes.equals(IntStream.range(0, clientCount).boxed().toList())) {
                completeTrials.add(trials);
            } else {
                output.println(
                        startTime + ": skipped, because it has results of clients " + indexes + " of " + clientCount);
            }
        });
        List<ClientTrial.Result> results = checksAnswers
                ? checkTrials(completeTrials)
                : completeTrials.stream()
                        .map(trials -> ClientTrial.mergeTrials(trials, null))
                        .toList();
        results.forEach(result -> output.println(result.startTime() + ": "
                + (checksAnswers ? ReportFormatter.formatReport(result.measurements()) : result.formatSummary())));
        boolean hasWrongAnswer = results.stream()
                .anyMatch(result -> result.measurements().answers().wrongCount() > 0);
        double goodput = results.stream()
                .filter(result -> !hasWrongAnswer && result.failedGates().isEmpty())
                .mapToDouble(result -> result.measurements().rate())
                .max()
                .orElse(0);
        output.println(Json.MAPPER.writeValueAsString(new Summary(goodput, results)));
        return goodput > 0 ? 0 : 1;
    }

    private List<ClientTrial.Result> checkTrials(List<List<ClientTrial>> completeTrials) throws IOException {
        List<ReferenceCollection> excerpts = buildExcerpts(
                listSamples(completeTrials.stream().flatMap(List::stream).toList()));
        List<ClientTrial.Result> results = new ArrayList<>();
        int start = 0;
        for (List<ClientTrial> trials : completeTrials) {
            List<AnswerSampler.Sample> samples = listSamples(trials);
            int refusedProbeCount =
                    trials.stream().mapToInt(ClientTrial::refusedProbeCount).sum();
            results.add(ClientTrial.mergeTrials(
                    trials,
                    AnswerSampler.checkEachSample(
                            samples, excerpts.subList(start, start + samples.size()), refusedProbeCount)));
            start += samples.size();
        }
        return results;
    }

    private List<ReferenceCollection> buildExcerpts(List<AnswerSampler.Sample> samples) throws IOException {
        Shard worker = new Shard(workerIndex, workerCount);
        List<StreamedReference.Part> parts = CollectionHistory.listParts(readCommitRecords(), worker);
        if (workerCount == 1) {
            return StreamedReference.buildExcerpts(parts, samples, StreamedReference.Reducer.SINGLE_PROCESS);
        }
        if (exchangeLocation == null) {
            throw new IllegalArgumentException("--worker-count " + workerCount + " needs --exchange");
        }
        try (ObjectStore store = ObjectStore.open(exchangeLocation)) {
            return StreamedReference.buildExcerpts(parts, samples, new StoreReducer(store, worker));
        }
    }

    private static List<AnswerSampler.Sample> listSamples(List<ClientTrial> trials) {
        return trials.stream().flatMap(trial -> trial.samples().stream()).toList();
    }

    private List<CommitRecord> readCommitRecords() throws IOException {
        List<CommitRecord> records = new ArrayList<>();
        for (Path directory : files.stream()
                .map(file -> file.toAbsolutePath().normalize().resolveSibling("."))
                .distinct()
                .toList()) {
            try (DirectoryStream<Path> recordFiles =
                    Files.newDirectoryStream(directory, "*" + CommitRecord.FILE_SUFFIX)) {
                for (Path file : recordFiles) {
                    records.add(CommitRecord.readFile(file));
                }
            }
        }
        return records;
    }
}
