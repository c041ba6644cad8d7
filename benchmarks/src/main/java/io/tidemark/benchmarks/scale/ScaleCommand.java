package io.tidemark.benchmarks.scale;

import picocli.CommandLine.Command;

/** Groups the subcommands; picocli refuses the group without one. */
@Command(
        name = "scale",
        description = "Loads and replays a large generated workload from many client machines.",
        mixinStandardHelpOptions = true,
        subcommands = {
            CreateCommand.class,
            LoadCommand.class,
            ReplayCommand.class,
            MergeCommand.class,
            RecallCommand.class
        })
public final class ScaleCommand {}
