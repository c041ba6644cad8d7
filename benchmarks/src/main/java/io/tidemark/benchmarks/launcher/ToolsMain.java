package io.tidemark.benchmarks.launcher;

import io.tidemark.cli.Main;
import io.tidemark.verifier.VerifyCommand;
import picocli.CommandLine;

/** Adds {@code bench} and {@code verify} to the commands of {@link Main}. Their code is not on a node's classpath. */
public final class ToolsMain {
    private ToolsMain() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments));
    }

    public static CommandLine createCommandLine(String name) {
        return Main.createCommandLine(name, BenchCommand.class, VerifyCommand.class);
    }
}
