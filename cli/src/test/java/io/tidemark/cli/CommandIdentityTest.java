package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands whose collection is reindexed, or replaced by one with the same {@code created_ts}, at their first write. */
class CommandIdentityTest {
    private static final String EXPIRY = """
            {"error": {"code": "cursor_expired", "message": "", "retryable": false}}""";

    @TempDir
    Path directory;

    private final StringWriter errors = new StringWriter();
    private final AtomicInteger writeCount = new AtomicInteger();
    private HttpServer broker;
    private volatile boolean isReplaced;

    @BeforeEach
    void startBroker() throws IOException {
        broker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        broker.createContext("/", exchange -> {
            try (exchange) {
                String response = createResponse(
                        exchange.getRequestURI().getPath(),
                        new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                boolean isHead = exchange.getRequestMethod().equals("HEAD");
                exchange.sendResponseHeaders(response.equals(EXPIRY) ? 410 : 200, isHead ? -1 : 0);
                if (!isHead) {
                    exchange.getResponseBody().write(response.getBytes(UTF_8));
                }
            }
        });
        broker.start();
    }

    @AfterEach
    void stopBroker() {
        broker.stop(0);
    }

    private String createResponse(String path, String body) {
        if (body.contains("\"cursor\":\"next\"")) {
            return EXPIRY;
        }
        if (body.contains("\"exists\":true") || body.contains("\"gte\":")) {
            return "{\"snapshot_ts\": 9, \"hits\": [{\"id\": \"other\", \"commit_ts\": 1, \"score\": 0}]}";
        }
        if (path.endsWith("/write") && body.contains("\"id\":\"a\"")) {
            writeCount.incrementAndGet();
        }
        boolean hasSwitched = writeCount.get() > 0;
        return """
                {"partitions": 1, "created_ts": 1, "published_ts": %d, "identity_ts": %d, "snapshot_ts": 9, "commit_ts": 9,
                 "through_ts": 9, "changes": [], "documents": [], "next_cursor": %s,
                 "hits": [{"id": "a", "commit_ts": 1, "score": 0.1}]}""".formatted(hasSwitched ? 5 : 0, hasSwitched && isReplaced ? 5 : 1, hasSwitched ? "null" : "\"next\"");
    }

    private int runCommand(String name, String... options) {
        List<String> arguments = List.of(
                name,
                "--collection=c",
                "--url=http://localhost:" + broker.getAddress().getPort());
        return Main.createCommandLine(name)
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors, true))
                .execute(Stream.concat(arguments.stream(), Stream.of(options)).toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deleteContinuesOnlyAfterAReindex(boolean isReplaced) {
        this.isReplaced = isReplaced;

        assertThat(runCommand("delete", "--filter={\"field\":\"status\",\"eq\":\"closed\"}"))
                .as(errors::toString)
                .isEqualTo(isReplaced ? 1 : 0);

        assertThat(writeCount).hasValue(isReplaced ? 1 : 2);
        assertThat(errors.toString().contains("dropped or replaced")).isEqualTo(isReplaced);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importSucceedsAndResumesOnlyAfterAReindex(boolean isReplaced) throws IOException {
        this.isReplaced = isReplaced;
        String row = "{\"id\": \"a\", \"text\": \"refund\"}\n";
        String checkpoint = "--checkpoint=" + directory.resolve("checkpoint");
        Path file = Files.writeString(directory.resolve("rows.jsonl"), row + "{\"text\": \"no id\"}\n");
        assertThat(runCommand("import", checkpoint, file.toString())).isOne();
        assertThat(writeCount).as(errors::toString).hasValue(1);

        Files.writeString(file, row);
        assertThat(runCommand("import", checkpoint, file.toString()))
                .as(errors::toString)
                .isEqualTo(isReplaced ? 1 : 0);
        assertThat(errors.toString().contains("cannot resume")).isEqualTo(isReplaced);

        writeCount.set(0);
        assertThat(runCommand("import", file.toString())).as(errors::toString).isEqualTo(isReplaced ? 1 : 0);
    }
}
