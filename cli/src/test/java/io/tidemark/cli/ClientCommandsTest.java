package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The client commands against one real cluster. */
class ClientCommandsTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    private record Result(int exitStatus, String output, String errors) {
        String requireSuccess() {
            assertThat(exitStatus).as(errors).isZero();
            return output;
        }
    }

    @BeforeAll
    static void importTickets() throws Exception {
        cluster =
                LocalCluster.start(new LocalCluster.Options(directory.resolve("data directory"), 0, 1, 1, 3, Map.of()));
        Path file = Files.writeString(directory.resolve("tickets.csv"), """
                id,text,priority
                a,refund,1
                b,refund for a late order,2
                c,password reset,2
                """);
        runCommand("import", "--collection=imported", "--attribute=priority:integer", file.toString())
                .requireSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void searchPagesWithThePrintedCursor() {
        String firstPage = runSearch("--limit=1", "refund").requireSuccess();
        String cursorOption =
                firstPage.substring(firstPage.indexOf("--cursor=")).strip();

        assertThat(firstPage).doesNotContain("late order");
        assertThat(runSearch("--limit=1", cursorOption, "refund").requireSuccess())
                .contains("refund for a late order")
                .doesNotContain("--cursor");
    }

    @Test
    void searchFiltersByAnImportedAttribute() {
        JsonNode response =
                Json.MAPPER.readTree(runSearch("--json", "--filter={\"field\": \"priority\", \"gte\": 2}", "refund")
                        .requireSuccess());

        assertThat(response.get("hits").findValuesAsString("id")).containsExactly("b");
    }

    @Test
    void searchReportsBadInputOnStandardError() {
        Result badFilter = runSearch("--filter={\"field\": \"priority\", \"equals\": 2}", "refund");
        Result missingCollection = runCommand("search", "--collection=missing", "refund");

        assertThat(badFilter.exitStatus()).isEqualTo(2);
        assertThat(badFilter.errors()).contains("--filter is not a valid");
        assertThat(missingCollection.exitStatus()).isEqualTo(1);
        assertThat(missingCollection.errors()).contains("'missing' does not exist");
        assertThat(missingCollection.output()).isEmpty();
    }

    @Test
    void statusListsTheNodes() {
        assertThat(runCommand("status").requireSuccess()).contains("watermark_ts", "ROLES", "keyword-reader-0");
        assertThat(Json.MAPPER
                        .readTree(runCommand("status", "--json").requireSuccess())
                        .get("partition_count")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void demoShowsWhatItsHeadingsClaim() {
        StringWriter output = new StringWriter();
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            new DemoScript(client, new PrintWriter(output, true)).runSteps();
        }

        List<String> steps = List.of(output.toString().split("\\R\\d\\. .*\\R", -1));
        assertThat(steps.get(1)).contains("t-02", "t-03", "t-04");
        assertThat(steps.get(5)).contains("merged with the duplicate").doesNotContain("t-03", "t-04");
        assertThat(steps.get(6).substring(steps.get(6).indexOf("search"))).isSubstringOf(steps.get(1));
    }

    private static Result runSearch(String... arguments) {
        List<String> options =
                new ArrayList<>(List.of("--collection=imported", "--mode=keyword", "--timeout-ms=30000"));
        options.addAll(List.of(arguments));
        return runCommand("search", options.toArray(String[]::new));
    }

    private static Result runCommand(String name, String... arguments) {
        List<String> command =
                new ArrayList<>(List.of(name, "--url=" + cluster.getBrokers().getFirst()));
        command.addAll(List.of(arguments));
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitStatus = Main.createCommandLine(name)
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(command.toArray(String[]::new));
        return new Result(exitStatus, output.toString(), errors.toString());
    }
}
