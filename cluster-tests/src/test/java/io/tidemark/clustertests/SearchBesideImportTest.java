package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.fairness.FairnessCommand;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code benchmarks/fairness} with an import, on a cluster that has at most four cores. */
@EnabledOnOs(OS.LINUX)
class SearchBesideImportTest {
    @Test
    @ExpectedFailure(bug = "limits/k51_import_delays_searches", message = "beside an import", intermittent = true)
    void anotherCollectionKeepsItsLatency(@TempDir Path directory) throws IOException {
        int lastCpu = Integer.parseInt(Files.readString(Path.of("/proc/self/status"))
                .replaceAll("(?s).*Cpus_allowed_list:[^\n]*\\b(\\d+)\n.*", "$1"));
        FairnessCommand command = new FairnessCommand();
        StringWriter output = new StringWriter();
        new CommandLine(command)
                .setOut(new PrintWriter(output))
                .parseArgs(
                        "--launcher=" + TestLauncher.writeScript(directory),
                        "--scratch-directory=" + directory,
                        "--cluster-cpus=" + Math.max(0, lastCpu - 3) + "-" + lastCpu,
                        "--flood=IMPORT",
                        "--documents=1000",
                        "--warm-up=10s",
                        "--duration=5s");

        int exitStatus = command.call();

        JsonNode report =
                JsonMapper.shared().readTree(output.toString().lines().toList().getLast());
        JsonNode searches = report.get("trials").get(0).get("searches");
        assertThat(searches.get("count").asLong()).as("the measured searches").isPositive();
        assertThat(searches.get("refusals")).as("the refused searches").isEmpty();
        assertThat(exitStatus).as("searches beside an import: %s", output).isZero();
    }
}
