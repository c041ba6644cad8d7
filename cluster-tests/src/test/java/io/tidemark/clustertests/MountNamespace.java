package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Small file systems in an unprivileged user namespace. Only the processes that are started in it see them. */
final class MountNamespace implements AutoCloseable {
    private final Process holder;

    /** Skips the calling test if the operating system has no such namespaces. */
    MountNamespace() throws IOException {
        holder = new ProcessBuilder(
                        "sh", "-c", "exec unshare --user --map-root-user --mount sh -c 'echo ready; exec cat'")
                .redirectErrorStream(true)
                .start();
        String output = holder.inputReader().readLine();
        assumeTrue("ready".equals(output), "Cannot create a user namespace: " + output);
    }

    List<String> getCommandPrefix() {
        return List.of("nsenter", "--target=" + holder.pid(), "--user", "--mount", "--preserve-credentials");
    }

    void mountDisk(Path directory, int sizeMib) throws Exception {
        runScript("mkdir -p \"$1\" && mount -t tmpfs -o size=" + sizeMib + "m tmpfs \"$1\"", directory);
    }

    /** Takes every free byte, as another program would. */
    void fillDisk(Path directory) throws Exception {
        runScript("! cat /dev/zero >>\"$1/filler\"", directory);
    }

    void freeDisk(Path directory) throws Exception {
        runScript("rm \"$1/filler\"", directory);
    }

    void runScript(String script, Path argument) throws Exception {
        List<String> command = new ArrayList<>(getCommandPrefix());
        command.addAll(List.of("sh", "-c", script, "sh", argument.toString()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }

    @Override
    public void close() {
        holder.destroyForcibly();
    }
}
