package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupLogTest {
    @TempDir
    Path directory;

    @Test
    void reportsOnlyCompleteLinesOfThisRun() throws IOException {
        Path file = Files.writeString(directory.resolve("node.log"), "[main] INFO node is running as\nerror: old\n");
        StartupLog log = new StartupLog(file);
        Files.writeString(
                file,
                "[main] WARN Cannot start log shard 0\njava.io.IOException: f has format ver",
                StandardOpenOption.APPEND);
        log.readNewLines();

        assertThat(log.isRunning()).isFalse();
        assertThat(log.findFormatProblem()).isNull();
        assertThat(log.takeLatestProblem()).endsWith("Cannot start log shard 0");

        Files.writeString(
                file, "sion 9; expected 1\n\tat Frame\n[main] INFO node is running as\n", StandardOpenOption.APPEND);
        log.readNewLines();

        assertThat(log.isRunning()).isTrue();
        assertThat(log.findFormatProblem()).endsWith("f has format version 9; expected 1");
        assertThat(log.formatLastLines()).contains("shard 0", "version 9").doesNotContain("old", "Frame");
    }
}
