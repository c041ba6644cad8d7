package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.ProcessExit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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

    private void startChild(String action) throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        action)
                .start();
        assertThat(process.inputReader().readLine()).isEqualTo("started");
    }
}
