package io.tidemark.benchmarks.launcher;

import io.tidemark.benchmarks.GenerateCommand;
import io.tidemark.benchmarks.OperationsCommand;
import io.tidemark.benchmarks.RelevanceCommand;
import io.tidemark.benchmarks.RunCommand;
import io.tidemark.benchmarks.failure.FailureCommand;
import io.tidemark.benchmarks.fairness.FairnessCommand;
import io.tidemark.benchmarks.fanout.FanOutCommand;
import io.tidemark.benchmarks.faults.FaultsCommand;
import io.tidemark.benchmarks.ingest.IngestCommand;
import io.tidemark.benchmarks.partition.FullReaderCommand;
import io.tidemark.benchmarks.partition.PartitionCommand;
import io.tidemark.benchmarks.restart.RestartCommand;
import io.tidemark.benchmarks.scale.ScaleCommand;
import io.tidemark.benchmarks.speed.GoodputCommand;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Groups the benchmark subcommands. */
@Command(
        name = "bench",
        description = "Generates and replays workloads, and measures relevance.",
        mixinStandardHelpOptions = true,
        subcommands = {
            GenerateCommand.class,
            RunCommand.class,
            GoodputCommand.class,
            OperationsCommand.class,
            RelevanceCommand.class,
            PartitionCommand.class,
            FullReaderCommand.class,
            FanOutCommand.class,
            FailureCommand.class,
            FairnessCommand.class,
            FaultsCommand.class,
            IngestCommand.class,
            RestartCommand.class,
            ScaleCommand.class
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() {
        throw new ParameterException(
                spec.commandLine(),
                "Missing subcommand: generate, run, operations, relevance, failure, faults, ingest or scale");
    }
}
