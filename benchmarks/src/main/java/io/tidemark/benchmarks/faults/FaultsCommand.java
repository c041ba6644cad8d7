package io.tidemark.benchmarks.faults;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import io.tidemark.verifier.Verification;
import io.tidemark.verifier.VerificationReport;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tidemark bench faults}. */
@Command(
        name = "faults",
        description = {
            "Starts a local cluster, injects one fault at a time under load, and reports gaps and rejoin times.",
            "Prints JSON as its last line, and exits with 1 if a promise was violated or a node did not recover."
        },
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class FaultsCommand implements Callable<Integer> {
    private static final int LOAD_PARALLELISM = 8;
    private static final int VERIFIER_CLIENT_COUNT = 2;
    /** A round's history is checked while the next round runs, so short rounds spread that CPU time. */
    private static final Duration VERIFICATION_ROUND = Duration.ofSeconds(60);

    private record Result(double rate, List<FaultRun.Trial> trials, List<VerificationReport> verifications) {}

    @Spec
    private CommandSpec spec;

    @Option(names = "--launcher", required = true, paramLabel = "FILE", description = "The path of bin/tidemark.")
    private Path launcher;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "A new directory for the cluster and its logs.")
    private Path dataDirectory;

    @Option(names = "--workload-directory", required = true, paramLabel = "DIR", description = "The load to replay.")
    private Path workloadDirectory;

    @Option(
            names = "--rate",
            required = true,
            paramLabel = "N",
            description = "Queries a second; use 70%% of the goodput that `bench run` finds.")
    private double rate;

    @Option(
            names = "--fault",
            paramLabel = "REGEX",
            defaultValue = ".",
            description = "Selects faults by name, such as kill/controller-leader.")
    private Pattern faultPattern;

    @Option(names = "--repetitions", paramLabel = "N", defaultValue = "1", description = "Trials of each fault.")
    private int repetitionCount;

    @Option(
            names = "--documents-per-partition",
            paramLabel = "N",
            defaultValue = "" + TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION,
            description = "The sizing rule for collections.")
    private int documentsPerPartition;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "N",
            defaultValue = "60",
            description = "Unmeasured load before the first trial.")
    private int warmUpSeconds;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "Seeds file damage and the verifier.")
    private long seed;

    private volatile boolean isStopped;

    @Override
    public Integer call() throws Exception {
        List<Fault> faults = selectFaults();
        Workload workload = new Workload(workloadDirectory);
        PrintWriter output = spec.commandLine().getOut();
        try (ManagedCluster cluster = ManagedCluster.start(launcher, dataDirectory, List.of(), List.of());
                TidemarkClient loadClient = new TidemarkClient(cluster.getBrokers(), ClientOptions.DEFAULT);
                TidemarkClient client = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES);
                Replayer replayer = new Replayer(new TidemarkEngine(client, documentsPerPartition), workload)) {
            new Loader(new TidemarkEngine(loadClient, documentsPerPartition), new ReplayListener() {}, LOAD_PARALLELISM)
                    .loadWorkload(workload);
            FaultRun run = new FaultRun(output);
            FutureTask<Boolean> load = startTask(() -> {
                replayer.replayWorkload(
                        rate, replayer.computeWriteRate(rate), Duration.ofDays(1), List.of(run), () -> isStopped);
                return true;
            });
            FutureTask<List<VerificationReport>> verification = startTask(() -> verifyUntilStopped(cluster));
            List<FaultRun.Trial> trials;
            try {
                Thread.sleep(Duration.ofSeconds(warmUpSeconds));
                trials = run.runTrials(cluster, faults, seed);
            } finally {
                isStopped = true;
                load.get();
            }
            List<VerificationReport> reports = verification.get();
            output.println(Json.MAPPER.writeValueAsString(new Result(rate, trials, reports)));
            List<String> availabilityFailures =
                    VerificationReport.checkAvailability(reports, VerificationReport.DEFAULT_MIN_SUCCESS_PERCENT);
            availabilityFailures.forEach(System.err::println);
            return availabilityFailures.isEmpty()
                            && reports.stream()
                                    .allMatch(report -> report.violations().isEmpty())
                    ? 0
                    : 1;
        }
    }

    private List<Fault> selectFaults() {
        List<Fault> faults = Fault.listFaults().stream()
                .filter(fault -> faultPattern.matcher(fault.getName()).find())
                .toList();
        if (faults.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--fault matches none of "
                            + Fault.listFaults().stream().map(Fault::getName).toList());
        }
        if (rate <= 0 || repetitionCount < 1 || documentsPerPartition < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--rate, --repetitions and --documents-per-partition must be positive");
        }
        if (Files.exists(dataDirectory)) {
            throw new ParameterException(spec.commandLine(), "--data-directory " + dataDirectory + " already exists");
        }
        return Collections.nCopies(repetitionCount, faults).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<VerificationReport> verifyUntilStopped(ManagedCluster cluster)
            throws InterruptedException, ExecutionException {
        List<FutureTask<VerificationReport>> rounds = new ArrayList<>();
        while (!isStopped) {
            Verification round = new Verification(
                    cluster.getBrokers(),
                    VERIFICATION_ROUND,
                    VERIFIER_CLIENT_COUNT,
                    VERIFIER_CLIENT_COUNT,
                    seed + rounds.size(),
                    List.of());
            rounds.add(startTask(() -> round.verifyCluster(Writer.nullWriter())));
            Thread.sleep(VERIFICATION_ROUND);
        }
        List<VerificationReport> reports = new ArrayList<>();
        for (FutureTask<VerificationReport> round : rounds) {
            reports.add(round.get());
        }
        return reports;
    }

    private static <T> FutureTask<T> startTask(Callable<T> callable) {
        FutureTask<T> task = new FutureTask<>(callable);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
