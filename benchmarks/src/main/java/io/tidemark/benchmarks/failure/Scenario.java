package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.cluster.CpuAssignment;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and the life cycle that all scenarios share. */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class Scenario implements Callable<Integer> {
    /** The share of the goodput at which the three failures run. */
    static final double LOAD_SHARE = 0.7;

    /** @param clusterArguments for {@code cluster up} */
    record Setup(List<String> clusterArguments, WorkloadGenerator generator, int documentsPerPartition) {}

    @Spec
    private CommandSpec spec;

    @Option(names = "--launcher", paramLabel = "FILE", defaultValue = "bin/tidemark", description = "Runs the cluster.")
    private Path launcher;

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            defaultValue = "target/failure",
            description = "Gets a subdirectory with the CSV files and the nodes' logs.")
    private Path outputDirectory;

    @Option(
            names = "--scratch-directory",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Holds the cluster's data until the run ends.")
    private Path scratchDirectory;

    @Option(
            names = "--cluster-cores",
            paramLabel = "N",
            defaultValue = "16",
            description = "The cluster gets this many of the available CPUs, and the replayer the others.")
    private int clusterCoreCount;

    @Option(
            names = "--cluster-cpus",
            paramLabel = "LIST",
            description = "Confines the cluster to these CPUs, in taskset's syntax, and overrides --cluster-cores.")
    private @Nullable String clusterCpus;

    @Option(
            names = "--goodput",
            paramLabel = "N",
            description = "Queries a second that this set-up sustains. Default: searched before the faults.")
    private @Nullable Double knownGoodput;

    @Option(
            names = "--start-rate",
            paramLabel = "N",
            description =
                    "Queries a second of the warm-up and of the first trial. A value near the goodput shortens the search.")
    private @Nullable Double requestedStartRate;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The workload's seed.")
    long seed;

    abstract Setup createSetup();

    abstract void runScenario(Testbed testbed, Verdict verdict) throws IOException;

    /** Returns whether the reference keeps a copy of {@code collection}, so that its answers are checked. */
    boolean isMirrored(String collection) {
        return true;
    }

    @Override
    public Integer call() throws IOException {
        String cpus = clusterCpus == null ? CpuAssignment.reserveClusterCpus(clusterCoreCount) : clusterCpus;
        Setup setup = createSetup();
        Path output = Files.createDirectories(outputDirectory.resolve(spec.name()));
        Path scratch = Files.createTempDirectory(scratchDirectory, "tidemark-failure-");
        Verdict verdict = new Verdict(spec.name(), spec.commandLine().getOut());
        verdict.putFigure("cluster_cpus", cpus);
        List<String> commandPrefix = List.of("taskset", "-c", cpus);
        try {
            Workload workload = new Workload(scratch.resolve("workload"));
            setup.generator().writeWorkload(workload);
            Path directory = Files.createDirectories(scratch.resolve("cluster"));
            Files.createSymbolicLink(
                    directory.resolve("logs"),
                    Files.createDirectories(output.resolve("logs")).toAbsolutePath());
            try (ManagedCluster cluster =
                            ManagedCluster.start(launcher, directory, setup.clusterArguments(), commandPrefix);
                    Testbed testbed = new Testbed(
                            cluster, workload, setup.documentsPerPartition(), this::isMirrored, output, verdict)) {
                runScenario(testbed, verdict);
            }
        } finally {
            IOUtils.rm(scratch);
        }
        return verdict.printFigures();
    }

    /** Warms the cluster up, and returns {@code --goodput} or else the result of a search. */
    double findGoodput(Testbed testbed, Verdict verdict, double defaultStartRate) {
        double startRate = requestedStartRate == null ? defaultStartRate : requestedStartRate;
        testbed.warmUp(knownGoodput == null ? startRate : LOAD_SHARE * knownGoodput);
        double goodput = knownGoodput == null ? testbed.searchGoodput(startRate) : knownGoodput;
        verdict.putFigure("goodput", goodput);
        return goodput;
    }
}
