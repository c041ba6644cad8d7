package io.tidemark.benchmarks.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class RoundsCommandTest {
    /** The probe's plain sample statistics, without confidence bounds, repeat about 5% of these queries. */
    @Test
    void repeatsFewSearchesOnSmallPartitions(@TempDir Path directory) {
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new RoundsCommand())
                .setOut(new PrintWriter(output))
                .execute(
                        "--index-directory=" + directory,
                        "--partitions=8",
                        "--documents-per-partition=2000",
                        "--queries=1000",
                        "--warm-up-queries=0");

        assertThat(exitCode).isZero();
        JsonNode summary =
                Json.MAPPER.readTree(output.toString().lines().toList().getLast());
        assertThat(summary.get("second_round_percent").asDouble()).isLessThan(1);
        assertThat(summary.get("probe_candidates").asDouble()).isBetween(50.0, 200.0);
    }
}
