package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.server.DataDirectory;
import io.tidemark.server.ProcessExit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In this module, because it has the logger that writes to standard error. */
class ProcessExitTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private Process process;

    static final class Child {
        public static void main(String[] arguments) throws InterruptedException {
            ProcessExit.installHandlers();
            System.out.println("started");
            if (arguments[0].equals("fail")) {
                // This exceeds the capacity of the pipe, which the test does not read.
                throw new IllegalStateException("x".repeat(4 << 20));
            }
            Thread.currentThread().join();
        }
    }

    @AfterEach
    void killChild() {
        process.destroyForcibly();
    }

    @Test
    void namesTheSignal() throws Exception {
        startChild("wait");

        process.toHandle().destroy();

        assertThat(process.waitFor(TIMEOUT)).isTrue();
        assertThat(process.errorReader().readAllAsString()).contains("Stopping at SIGTERM");
    }

    @Test
    void haltsWhileStandardErrorBlocks() throws Exception {
        startChild("fail");

        assertThat(process.waitFor(TIMEOUT)).isTrue();
        assertThat(process.exitValue()).isEqualTo(1);
    }

    @Test
    void nodeWithoutARaftMemberExitsWhenItsLockFileIsDeleted(@TempDir Path directory) throws Exception {
        try (ServerSocket silentController = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            startJvm(
                    Main.class,
                    "node",
                    "--roles=indexer",
                    "--host=127.0.0.1",
                    "--rpc-port=0",
                    "--controllers=127.0.0.1:" + silentController.getLocalPort(),
                    "--object-store=" + directory.resolve("store"),
                    "--data-directory=" + directory.resolve("node"));
            assertThat(process.errorReader().lines().anyMatch(line -> line.contains("Starting")))
                    .isTrue();

            Files.delete(directory.resolve("node/tidemark-format-" + DataDirectory.FORMAT_VERSION + ".lock"));

            assertThat(process.waitFor(TIMEOUT)).isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
            assertThat(process.errorReader().readAllAsString()).contains("was deleted, moved or replaced");
        }
    }

    private void startChild(String action) throws IOException {
        startJvm(Child.class, action);
        assertThat(process.inputReader().readLine()).isEqualTo("started");
    }

    private void startJvm(Class<?> mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
        command.addAll(List.of(arguments));
        process = new ProcessBuilder(command).start();
    }
}
