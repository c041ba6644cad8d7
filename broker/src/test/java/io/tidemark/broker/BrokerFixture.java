package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.Command.KindCase;
import io.tidemark.api.proto.Lane;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.FakeLog;
import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real broker with a fake controller, a fake log, and two fake readers a lane that each serve every partition. */
abstract class BrokerFixture {
    static final JsonMapper JSON = new JsonMapper();
    static final String TICKETS = "/v1/collections/tickets";
    static final ConditionFactory AWAIT = Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(5));
    static final int PARTITION_COUNT = 8;
    static final List<Integer> ALL_PARTITIONS =
            IntStream.range(0, PARTITION_COUNT).boxed().toList();
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final FakeController controller = new FakeController(PARTITION_COUNT, 1_000_000_000_000L);
    final FakeLog log = new FakeLog(controller, 1);
    List<FakeReader> keywordReaders;
    List<FakeReader> vectorReaders;
    Broker broker;

    /** 0 keeps the next broker's own searches out of the readers' {@code requests}. */
    int emptySearchCount;

    private final List<FakeReader> allReaders = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService heartbeats = Executors.newSingleThreadScheduledExecutor();
    private NodeContext context;

    @BeforeEach
    @SuppressWarnings("FutureReturnValueIgnored")
    void startCluster() throws IOException {
        heartbeats.scheduleWithFixedDelay(
                () -> allReaders.forEach(FakeReader::sendProgress), 0, 50, TimeUnit.MILLISECONDS);
        context = new NodeContext(new NodeConfig(
                "broker-0",
                Set.of(Role.BROKER),
                "",
                "127.0.0.1",
                0,
                0,
                Path.of("unused"),
                List.of(),
                "unused",
                PARTITION_COUNT,
                Settings.parseOverrides(Map.of())));
        controller.createCollection("tickets", PARTITION_COUNT);
        replaceReaders(List.of(ALL_PARTITIONS, ALL_PARTITIONS));
    }

    @AfterEach
    void stopCluster() {
        broker.close();
        context.close();
        heartbeats.shutdownNow();
        allReaders.forEach(FakeReader::stopServer);
        assertThat(controller.commands)
                .extracting(Command::getKindCase)
                .isSubsetOf(
                        KindCase.CREATE_COLLECTION,
                        KindCase.DROP_COLLECTION,
                        KindCase.PUBLISH_COLLECTION,
                        KindCase.FENCE_COPY,
                        KindCase.HOLD_WRITES,
                        KindCase.SET_INDEXING_PAUSED,
                        KindCase.SET_PIN);
    }

    /** Starts a new broker, and in each lane one reader for each element of {@code placement}. */
    void replaceReaders(List<List<Integer>> placement) throws IOException {
        keywordReaders = startReaders(Lane.KEYWORD, placement);
        vectorReaders = startReaders(Lane.VECTOR, placement);
        List<FakeReader> readers = new ArrayList<>(keywordReaders);
        readers.addAll(vectorReaders);
        controller.assignments = readers.stream().map(FakeReader::getAssignment).toList();
        restartBroker();
        AWAIT.until(() -> sendRequest("GET", "/readyz", null).status() == 200);
    }

    void restartBroker() throws IOException {
        if (broker != null) {
            broker.close();
        }
        broker = Broker.start(context, controller, log, emptySearchCount);
    }

    private List<FakeReader> startReaders(Lane lane, List<List<Integer>> placement) {
        List<FakeReader> readers = placement.stream()
                .map(partitions -> new FakeReader(lane + "-" + partitions, lane, partitions, controller, log))
                .toList();
        allReaders.addAll(readers);
        return readers;
    }

    HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + broker.getHttpPort() + path))
                .timeout(Duration.ofSeconds(60));
    }

    /** Sends a string as it is, and anything else as JSON. */
    Response sendRequest(String method, String path, Object body) {
        String text = body == null ? "" : body instanceof String raw ? raw : JSON.writeValueAsString(body);
        return sendRequest(createRequest(path).method(method, BodyPublishers.ofString(text)));
    }

    static Response sendRequest(HttpRequest.Builder request) {
        try {
            return new Response(CLIENT.send(request.build(), BodyHandlers.ofString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** Uses the longest timeout unless {@code fields} sets one, so that a loaded machine causes no refusal. */
    Response sendSearch(Map<String, ?> fields) {
        Map<String, Object> request = new HashMap<>(Map.of("query", "w0 w1 w2", "timeout_ms", 30_000));
        request.putAll(fields);
        return sendRequest("POST", TICKETS + "/search", request);
    }

    long writeDocuments(List<?> documents) {
        return sendRequest("POST", TICKETS + "/write", Map.of("upserts", documents))
                .requireSuccess()
                .get("commit_ts")
                .asLong();
    }

    long loadDocuments(int documentCount, long seed) {
        Random random = new Random(seed);
        return writeDocuments(IntStream.range(0, documentCount)
                .mapToObj(index -> Map.of(
                        "id",
                        "t-" + index,
                        "text",
                        random.ints(1 + random.nextInt(8), 0, 12)
                                .mapToObj(word -> "w" + word)
                                .collect(Collectors.joining(" "))))
                .toList());
    }

    record Response(HttpResponse<String> raw) {
        int status() {
            return raw.statusCode();
        }

        JsonNode requireSuccess() {
            assertThat(status()).as(raw.body()).isEqualTo(200);
            return JSON.readTree(raw.body());
        }

        /** Returns the error's message. */
        String requireError(int status, String code) {
            JsonNode error = JSON.readTree(raw.body()).path("error");
            assertThat(status()).as(raw.body()).isEqualTo(status);
            assertThat(error.path("code").asString()).as(raw.body()).isEqualTo(code);
            return error.get("message").asString();
        }
    }
}
