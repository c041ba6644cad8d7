package io.tidemark.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.client.TidemarkClient;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class CheckpointWaiterTest {
    private static final long PURGE_TS = 150;

    @TempDir
    Path directory;

    /** Each pin's id is its snapshot. */
    private final NavigableSet<Long> pinnedTimestamps = new ConcurrentSkipListSet<>();

    private ObjectStore store;
    private long latestTs = 100;

    /** While a purge is pending, the checkpoints of a collection that is replaced during every flush have no complete snapshot. */
    @Test
    void thePinDoesNotBlockAPurgeThatTheBackupWaitsFor() throws Exception {
        HttpServer broker = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleRequest);
        broker.start();
        try (ObjectStore opened = ObjectStore.open(
                        Files.createDirectory(directory.resolve("store")).toString());
                TidemarkClient client = new TidemarkClient(List.of(
                        URI.create("http://localhost:" + broker.getAddress().getPort())))) {
            store = opened;
            List<String> messages = new CopyOnWriteArrayList<>();

            Checkpoint checkpoint = new CheckpointWaiter(client, store, Duration.ofSeconds(30), messages::add)
                    .awaitCheckpoint()
                    .content();

            assertThat(CheckpointWaiter.findBlocker(checkpoint, 100)).isEmpty();
            assertThat(pinnedTimestamps).isEmpty();
            assertThat(messages).noneMatch(message -> message.startsWith("warning"));
        } finally {
            broker.stop(0);
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            if ("commit_deadline_ts=0".equals(exchange.getRequestURI().getQuery())) {
                sendResponse(exchange, 410, """
                        {"error": {"code": "commit_deadline_passed", "message": "latest timestamp %d", "retryable": false}}""".formatted(latestTs));
                return;
            }
            String path = exchange.getRequestURI().getPath();
            long ts = latestTs;
            if (path.equals("/v1/admin/flush")) {
                ts = flushPartition();
            } else if (exchange.getRequestMethod().equals("POST")) {
                ts = JsonMapper.shared()
                        .readTree(exchange.getRequestBody())
                        .path("snapshot_ts")
                        .asLong(latestTs);
                pinnedTimestamps.add(ts);
            } else if (exchange.getRequestMethod().equals("DELETE")) {
                pinnedTimestamps.remove(Long.parseLong(path.substring(path.lastIndexOf('/') + 1)));
            }
            sendResponse(exchange, 200, """
                    {"pin_id": "%1$d", "snapshot_ts": %1$d, "expires_ts": 0, "hold_changes": false, "flush_ts": %1$d}""".formatted(ts));
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
    }

    private long flushPartition() throws IOException {
        latestTs += 100;
        long gcHorizonTs = pinnedTimestamps.first();
        Checkpoint.Builder checkpoint =
                Checkpoint.newBuilder().setFormatVersion(1).setGcHorizonTs(gcHorizonTs);
        checkpoint.addManifestsBuilder().setFlushedTs(latestTs);
        checkpoint
                .addCollectionsBuilder()
                .setName("tickets")
                .setPublishedTs(gcHorizonTs < PURGE_TS ? latestTs + 1 : latestTs);
        Checkpoints.writeCheckpoint(store, latestTs, checkpoint.build(), directory);
        return latestTs;
    }
}
