package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ChildProcessesTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void neitherAwaitsNorKillsAProcessThatReusesAPid() throws IOException {
        Process unrelated = new ProcessBuilder("sh", "-c", "cat; true").start();
        try {
            verifyEcho(unrelated);

            ChildProcesses.killProcesses(List.of(new ExitedProcess(unrelated.toHandle())));

            verifyEcho(unrelated);
        } finally {
            ChildProcesses.killProcesses(List.of(unrelated));
        }
        assertThat(unrelated.isAlive()).isFalse();
    }

    private static void verifyEcho(Process process) throws IOException {
        process.getOutputStream().write(1);
        process.getOutputStream().flush();
        assertThat(process.getInputStream().read()).isOne();
    }

    /** A child that has exited, and whose pid now names {@code pidOwner}. */
    private static final class ExitedProcess extends Process {
        private final ProcessHandle pidOwner;

        ExitedProcess(ProcessHandle pidOwner) {
            this.pidOwner = pidOwner;
        }

        @Override
        public ProcessHandle toHandle() {
            return pidOwner;
        }

        @Override
        public CompletableFuture<Process> onExit() {
            return pidOwner.onExit().thenApply(_ -> this);
        }

        @Override
        public OutputStream getOutputStream() {
            return OutputStream.nullOutputStream();
        }

        @Override
        public InputStream getInputStream() {
            return InputStream.nullInputStream();
        }

        @Override
        public InputStream getErrorStream() {
            return InputStream.nullInputStream();
        }

        @Override
        public int waitFor() {
            return 0;
        }

        @Override
        public int exitValue() {
            return 0;
        }

        @Override
        public void destroy() {}
    }
}
