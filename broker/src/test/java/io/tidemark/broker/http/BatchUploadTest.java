package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import io.tidemark.broker.admission.AdmissionController;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.admission.SharedResultQuota;
import io.tidemark.broker.search.RoundCounters;
import io.tidemark.broker.snapshot.FreshnessProof;
import io.tidemark.exchange.GrpcLink;
import io.tidemark.exchange.SystemScheduler;
import io.tidemark.query.tree.QueryTree;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The real dispatcher with a small budget. No connection is checked for progress, so an upload lasts until the test ends. */
class BatchUploadTest {
    private static final int BODY_BYTES = 40 << 10;

    private final MemoryBudget budget =
            new MemoryBudget(8L * BodyReader.BODY_MEMORY_FACTOR * BODY_BYTES, Duration.ZERO);
    private final Closer closer = Closer.create();
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        FakeController controller = new FakeController(1, 1_000_000);
        SystemScheduler scheduler = new SystemScheduler();
        closer.register(scheduler::close);
        QueryTree tree = new QueryTree(
                "broker",
                1,
                16,
                GrpcLink.createFactory(_ -> {
                    throw new AssertionError("This test has no reader");
                }),
                scheduler,
                new SharedResultQuota(1 << 30));
        closer.register(tree::close);
        BrokerMetrics metrics = new BrokerMetrics(
                controller,
                tree,
                new RoundCounters(),
                new AdmissionController(() -> 0),
                new FreshnessProof(controller, Ticker.systemTicker()),
                null);
        closer.register(metrics::close);
        JsonRoute search = new JsonRoute(
                Method.POST,
                "/v1/collections/*/search",
                "search",
                _ -> json -> json.writeNumberProperty("snapshot_ts", 1));
        RequestDispatcher dispatcher = new RequestDispatcher(
                List.of(search), new Authenticator((Path) null), new BrowserGuard(true), budget, 100, metrics);
        server = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, dispatcher, 100, () -> false);
        closer.register(server::close);
    }

    @AfterEach
    void stopServer() throws IOException {
        closer.close();
    }

    @Test
    @ExpectedFailure(bug = "clients/batch_uploads_share_one_quota", message = "the batch that starts with 'tickets'")
    void uploadsLeaveMemoryForTheLaterCollectionOfABatch() throws IOException {
        // Five uploads fill their share, so the contention shows that they have reserved their memory.
        for (int count = 0; count < 6; count++) {
            var _ = sendBatch(1_000, "tickets");
        }
        Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(5)).until(budget::pollContention);

        String statusLine = readStatus(sendBatch(BODY_BYTES, "tickets", "manuals"));

        assertThat(readStatus(sendBatch(BODY_BYTES, "manuals", "tickets"))).isEqualTo("HTTP/1.1 200");
        assertThat(statusLine).as("the batch that starts with 'tickets'").isEqualTo("HTTP/1.1 200");
    }

    /** Sends the first {@code sentBytes} of a body of {@link #BODY_BYTES} with one search for each collection. */
    private Socket sendBatch(int sentBytes, String... collectionNames) throws IOException {
        String searches = Stream.of(collectionNames)
                .map(name -> "{\"path\": \"/v1/collections/" + name + "/search\"}\n{}")
                .collect(Collectors.joining("\n"));
        String head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + BODY_BYTES + "\r\n\r\n";
        Socket socket = closer.register(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write((head + searches + " ".repeat(sentBytes - searches.length())).getBytes(UTF_8));
        return socket;
    }

    private static String readStatus(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }
}
