package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.launcher.ToolsMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A substitute for {@code bin/tidemark} that runs the classes under test and never starts a build. */
public final class TestLauncher {
    private TestLauncher() {}

    /** Runs {@code cluster up} with {@code arguments}, and with its data in the subdirectory "cluster". */
    public static ManagedCluster startCluster(Path directory, List<String> arguments, String... commandPrefix)
            throws IOException {
        return ManagedCluster.start(
                writeScript(directory), directory.resolve("cluster"), arguments, List.of(commandPrefix));
    }

    /** Returns the RPC address of the node that {@code command} starts. */
    public static String getRpcAddress(List<String> command) {
        return command.stream()
                .filter(argument -> argument.startsWith("--rpc-port="))
                .map(argument -> argument.replace("--rpc-port=", "127.0.0.1:"))
                .findFirst()
                .orElseThrow();
    }

    static Path writeScript(Path directory) throws IOException {
        Path launcher = Files.writeString(
                directory.resolve("tidemark"),
                "#!/bin/sh\nexec '%s' '@%s' -cp '%s' %s \"$@\"\n"
                        .formatted(
                                Path.of(System.getProperty("java.home"), "bin", "java"),
                                Path.of("../bin/server.options").toAbsolutePath(),
                                System.getProperty("java.class.path"),
                                ToolsMain.class.getName()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
        return launcher;
    }
}
