package io.tidemark.benchmarks.failure;

import picocli.CommandLine.Command;

/** {@code tidemark bench failure}, which {@code benchmarks/failure} runs. */
@Command(
        name = "failure",
        description = "Starts a cluster and runs a failure scenario under load. Exits with 0 if every gate passes.",
        mixinStandardHelpOptions = true,
        subcommands = {
            SlowPartitionScenario.class,
            PinnedCursorsScenario.class,
            DeltaBacklogScenario.class,
            OverloadScenario.class,
            SurgeScenario.class,
            ReaderKillScenario.class,
            NodeFaultsScenario.class
        })
public final class FailureCommand {}
