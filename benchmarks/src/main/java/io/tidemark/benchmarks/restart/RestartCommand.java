package io.tidemark.benchmarks.restart;

import picocli.CommandLine.Command;

/** Groups the subcommands; picocli refuses the group without one. */
@Command(
        name = "restart",
        description = "Measures requests just after a start, and during a rolling restart.",
        mixinStandardHelpOptions = true,
        subcommands = {ColdStartCommand.class, RollingRestartCommand.class})
public final class RestartCommand {}
