package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.launcher.ToolsMain;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** The outcome of a client command that ran in the test's JVM. */
record CommandResult(int exitStatus, String output, String errors) {
    static CommandResult runCommand(URI broker, String name, String... arguments) {
        List<String> command = new ArrayList<>(List.of(name.split(" ")));
        command.add("--url=" + broker);
        command.addAll(List.of(arguments));
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitStatus = ToolsMain.createCommandLine(command.getFirst())
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(command.toArray(String[]::new));
        return new CommandResult(exitStatus, output.toString(), errors.toString());
    }

    String requirePartialRecovery() {
        assertThat(exitStatus).as(errors).isEqualTo(3);
        return output;
    }

    String requireSuccess() {
        assertThat(exitStatus).as(errors).isZero();
        return output;
    }
}
