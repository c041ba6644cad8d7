package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Spliterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TidemarkClientTest {
    private static final WriteRequest WRITE =
            WriteRequest.ofUpserts(List.of(new Document("a", "text", Map.of("sizeBytes", 1))));

    private static final Reply PROXY_REPLY = new Reply(200, "{\"status\": \"maintenance\"}");

    /** Status 0 closes the connection without a response. */
    private record Reply(int status, String body) {}

    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();
    private final List<String> requestQueries = new CopyOnWriteArrayList<>();
    private final List<String> requestMethods = new CopyOnWriteArrayList<>();
    /** The answers to reads of the cluster's timestamp, which are 1 once the queue is empty. */
    private final Queue<Long> timestamps = new ConcurrentLinkedQueue<>();

    private HttpServer server;
    private URI broker;
    private TidemarkClient client;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                Reply reply;
                if (PROXY_REPLY.equals(replies.peek())) {
                    reply = PROXY_REPLY;
                } else if (body.contains("\"commit_deadline_ts\":0")
                        || "commit_deadline_ts=0"
                                .equals(exchange.getRequestURI().getQuery())) {
                    reply = createDeadlineRefusal(Objects.requireNonNullElse(timestamps.poll(), 1L));
                } else {
                    requestBodies.add(body);
                    requestQueries.add(Objects.toString(exchange.getRequestURI().getQuery(), ""));
                    reply = replies.remove();
                }
                requestMethods.add(exchange.getRequestMethod());
                if (exchange.getRequestMethod().equals("HEAD")) {
                    if (!reply.equals(PROXY_REPLY)) {
                        exchange.getResponseHeaders().add("Tidemark-Broker", "true");
                    }
                    exchange.sendResponseHeaders(reply.status(), -1);
                } else if (reply.status() != 0) {
                    exchange.sendResponseHeaders(reply.status(), 0);
                    exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
                }
            }
        });
        server.start();
        broker = URI.create("http://localhost:" + server.getAddress().getPort());
        client = new TidemarkClient(List.of(broker));
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.stop(0);
    }

    @Test
    void noCallTakesTheJsonOfAProxyForSuccess() {
        replies.add(PROXY_REPLY);
        try (TidemarkClient proxied =
                new TidemarkClient(List.of(broker), ClientOptions.DEFAULT.withMaxAttemptCount(1))) {
            for (Runnable call : List.<Runnable>of(
                    () -> proxied.createCollection("c"),
                    () -> proxied.getCollection("c"),
                    () -> proxied.search("c", SearchRequest.of("refund")),
                    () -> proxied.scan("c", ScanRequest.DEFAULT),
                    () -> proxied.getDocuments("c", GetRequest.of(List.of("a"))),
                    () -> proxied.getChanges("c", 5, 1),
                    () -> proxied.checkChangesReadable("c", 5),
                    () -> proxied.releasePin("p"),
                    () -> proxied.startPurge("c"),
                    () -> proxied.setNodeDraining("n", true),
                    proxied::getStatus,
                    proxied::checkReady)) {
                assertThatThrownBy(call::run)
                        .isInstanceOfSatisfying(
                                TidemarkClientException.class,
                                failure -> assertThat(failure.getCode()).isEqualTo(ApiError.NO_RESPONSE));
            }
        }
    }

    @Test
    void streamsOfPagesAndHitsAreOrdered() {
        SearchRequest request = SearchRequest.of("refund");

        assertThat(List.of(
                        client.streamHits("c", request).spliterator(),
                        client.searchPages("c", request).spliterator(),
                        client.scanPages("c", ScanRequest.DEFAULT).spliterator()))
                .allMatch(spliterator -> spliterator.hasCharacteristics(Spliterator.ORDERED));
    }

    @Test
    void avoidsABrokerThatRefusesSlowly() throws IOException {
        AtomicInteger refusalCount = new AtomicInteger();
        HttpServer isolated = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        isolated.createContext("/", exchange -> {
            try (exchange) {
                refusalCount.incrementAndGet();
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                exchange.sendResponseHeaders(503, 0);
                exchange.getResponseBody()
                        .write("{\"error\": {\"code\": \"unavailable\", \"message\": \"\", \"retryable\": true}}"
                                .getBytes(StandardCharsets.UTF_8));
            }
        });
        isolated.start();
        try (TidemarkClient twoBrokerClient = new TidemarkClient(
                List.of(URI.create("http://localhost:" + isolated.getAddress().getPort()), broker))) {
            for (int index = 0; index < 4; index++) {
                replies.add(new Reply(200, "{\"commit_ts\": 7}"));
                twoBrokerClient.write("c", WRITE.withCommitDeadlineTs(9L));
            }
        } finally {
            isolated.stop(0);
        }

        assertThat(refusalCount).hasValue(1);
    }

    @Test
    void avoidsABrokerWhoseProxyResponds() throws IOException {
        for (Reply reply : List.of(new Reply(502, "<html>"), new Reply(503, "{}"), PROXY_REPLY)) {
            HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            proxy.createContext("/", exchange -> {
                try (exchange) {
                    exchange.sendResponseHeaders(reply.status(), 0);
                    exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
                }
            });
            proxy.start();
            int failureCount = 0;
            try (TidemarkClient twoBrokerClient = new TidemarkClient(
                    List.of(URI.create("http://localhost:" + proxy.getAddress().getPort()), broker))) {
                for (int index = 0; index < 12; index++) {
                    replies.add(new Reply(200, "{\"commit_ts\": 7}"));
                    try {
                        twoBrokerClient.write("c", WRITE.withCommitDeadlineTs(9L));
                    } catch (TidemarkClientException failure) {
                        assertThat(failure.getCode()).isEqualTo(ApiError.NO_RESPONSE);
                        failureCount++;
                    }
                }
            } finally {
                proxy.stop(0);
            }

            // The slow start may send it another call on a stalled machine. Rotation would send it 6.
            assertThat(failureCount).as("%s", reply).isBetween(1, 4);
        }
    }

    @Test
    void checksChangesWithHeadAndReadsOnlyAnErrorWithGet() {
        Reply refusal = new Reply(
                410, "{\"error\": {\"code\": \"snapshot_expired\", \"message\": \"a loss\", \"retryable\": false}}");
        replies.addAll(List.of(new Reply(200, ""), refusal, refusal));

        client.checkChangesReadable("c", 7);
        assertThatThrownBy(() -> client.checkChangesReadable("c", 1)).hasMessageContaining("a loss");

        assertThat(requestMethods).containsExactly("HEAD", "HEAD", "GET");
    }

    @Test
    void aLaterCallWaitsForTheUnansweredAttemptOfARepeatedOne() {
        String pin = "{\"partitions\": 1, \"paused\": true, \"draining\": true, \"keyword\": 1,"
                + " \"pin_id\": \"p\", \"snapshot_ts\": 1, \"expires_ts\": 2, \"dropped_ts\": 1}";
        Map<Runnable, Runnable> laterCallsByRepeatedCall = Map.of(
                () -> client.createCollection("c"), () -> client.deleteCollection("c"),
                () -> client.renewPin("p", Duration.ofHours(1)), () -> client.releasePin("p"),
                () -> client.setIndexingPaused(true), () -> client.setIndexingPaused(false),
                () -> client.setNodeDraining("n", true), () -> client.setNodeDraining("n", false),
                () -> client.setReplicaCounts(2, 2), () -> client.setReplicaCounts(1, 1));
        laterCallsByRepeatedCall.forEach((repeatedCall, laterCall) -> {
            requestQueries.clear();
            replies.addAll(List.of(new Reply(0, ""), new Reply(200, pin), new Reply(200, pin)));
            repeatedCall.run();
            assertThat(requestQueries.getFirst()).startsWith("commit_deadline_ts=");
            long deadlineTs = Long.parseLong(requestQueries.getFirst().substring("commit_deadline_ts=".length()));
            timestamps.addAll(List.of(deadlineTs - 1, deadlineTs));

            laterCall.run();

            assertThat(timestamps).isEmpty();
        });
    }

    @Test
    void aRefusalDoesNotHideTheUnknownOutcomeOfAnEarlierAttempt() {
        replies.add(new Reply(504, createError(504, "commit_unknown").body().replace("true", "false")));
        replies.addAll(
                Collections.nCopies(ClientOptions.DEFAULT.maxAttemptCount() - 1, createError(503, "unavailable")));

        assertThatThrownBy(() -> client.createCollection("c"))
                .isInstanceOfSatisfying(
                        TidemarkClientException.class,
                        failure -> assertThat(failure.isOutcomeUnknown()).isTrue());
        assertThat(replies).isEmpty();
    }

    @Test
    void anUnansweredWriteReportsItsOwnDeadline() {
        replies.add(new Reply(0, ""));

        assertThatThrownBy(() -> client.write("c", WRITE.withCommitDeadlineTs(12)))
                .isInstanceOfSatisfying(
                        TidemarkClientException.class,
                        failure -> assertThat(failure.getError().commitDeadlineTs())
                                .isEqualTo(12));
    }

    @Test
    void reportsAnUndoneWriteOnceAndThenReadsWithoutIt() {
        replies.addAll(List.of(
                new Reply(200, "{\"commit_ts\": 7}"),
                new Reply(
                        410,
                        "{\"error\": {\"code\": \"snapshot_expired\", \"message\": \"min_ts 7\", \"retryable\": false}}"),
                new Reply(200, "{\"snapshot_ts\": 9, \"documents\": []}")));
        client.write("c", WRITE);

        assertThatThrownBy(() -> client.getDocuments("c", GetRequest.of(List.of("a"))))
                .hasMessageContaining("min_ts 7");
        client.getDocuments("c", GetRequest.of(List.of("a")));

        assertThat(requestBodies.getLast()).doesNotContain("min_ts");
    }

    @ParameterizedTest
    @CsvSource({"min_ts 7 is above, false", "min_ts 7: the cluster has not issued it, true"})
    void forgetsACommitThatTheClusterHasNotIssued(String message, boolean isForgotten) {
        replies.addAll(List.of(
                new Reply(200, "{\"commit_ts\": 7}"),
                new Reply(
                        503,
                        "{\"error\": {\"code\": \"min_ts_not_reached\", \"message\": \"" + message
                                + "\", \"retryable\": false}}"),
                new Reply(200, "{\"snapshot_ts\": 9, \"documents\": []}")));
        client.write("c", WRITE);

        assertThatThrownBy(() -> client.getDocuments("c", GetRequest.of(List.of("a"))))
                .hasMessageContaining("min_ts 7");
        client.getDocuments("c", GetRequest.of(List.of("a")));

        assertThat(requestBodies.getLast().contains("min_ts")).isNotEqualTo(isForgotten);
    }

    @Test
    void laterWriteWithALowerTimestampReplacesAnUndoneWrite() {
        replies.addAll(List.of(
                new Reply(200, "{\"commit_ts\": 7}"),
                new Reply(200, "{\"commit_ts\": 5}"),
                new Reply(200, "{\"snapshot_ts\": 5, \"documents\": []}")));
        client.write("c", WRITE);
        client.write("c", WRITE);

        client.getDocuments("c", GetRequest.of(List.of("a")));

        assertThat(requestBodies.getLast()).contains("\"min_ts\":5");
    }

    @Test
    void retriesRefusedWrite() {
        replies.addAll(List.of(createError(503, "unavailable"), new Reply(200, "{\"commit_ts\": 7}")));
        assertThat(client.write("c", WRITE)).isEqualTo(7);
        assertThat(requestBodies)
                .hasSize(2)
                .allSatisfy(
                        body -> assertThat(body)
                                .startsWith(
                                        "{\"upserts\":[{\"id\":\"a\",\"text\":\"text\",\"attributes\":{\"sizeBytes\":1}}],\"deletes\":[],\"commit_deadline_ts\":"));
    }

    @Test
    void neverResendsWriteThatMayHaveCommitted() {
        for (Reply reply : List.of(
                createError(504, "commit_unknown"),
                createError(500, "internal"),
                new Reply(0, ""),
                new Reply(502, "<html>"),
                new Reply(408, "stream timeout"),
                new Reply(429, "null"),
                new Reply(408, "{\"error\": {\"code\": 408, \"message\": \"timeout\"}}"),
                new Reply(503, "{\"error\": {\"code\": \"unavailable\"}}"),
                createError(408, "upstream_timeout"),
                new Reply(200, "{}"),
                new Reply(200, "{\"commit"))) {
            requestBodies.clear();
            replies.add(reply);
            assertThatThrownBy(() -> client.write("c", WriteRequest.ofDeletes(List.of(reply.toString()))))
                    .isInstanceOfSatisfying(
                            TidemarkClientException.class,
                            failure -> assertThat(failure.isOutcomeUnknown()).isTrue());
            assertThat(requestBodies).hasSize(1);
        }
    }

    @Test
    void derivesDeadlineFromClusterTimestampAndRenewsItAfterASkip() {
        timestamps.add(1L << 40);
        replies.addAll(List.of(createDeadlineRefusal(1L << 41), new Reply(200, "{\"commit_ts\": 7}")));
        long startNanos = System.nanoTime();
        try (TidemarkClient singleAttempt = new TidemarkClient(List.of(broker), ClientOptions.NO_RETRIES)) {
            assertThat(singleAttempt.write("c", WRITE.withTimeoutMs(30_000))).isEqualTo(7);
        }
        long elapsedMicros = (System.nanoTime() - startNanos) / 1000;
        assertThat(getSentDeadlineTs(0) - (1L << 40) - 30_000_000).isBetween(0L, elapsedMicros);
        assertThat(getSentDeadlineTs(1) - (1L << 41) - 30_000_000).isBetween(0L, elapsedMicros);
    }

    @Test
    void writesIdOfUnansweredWriteOnlyAfterItsDeadline() {
        Reply committed = new Reply(200, "{\"commit_ts\": 7}");
        replies.addAll(List.of(new Reply(0, ""), committed, committed, committed));
        assertThatThrownBy(() -> client.write("c", WRITE))
                .isInstanceOfSatisfying(
                        TidemarkClientException.class,
                        failure -> assertThat(failure.getError().commitDeadlineTs())
                                .isEqualTo(getSentDeadlineTs(0)));
        WriteRequest delete = WriteRequest.ofDeletes(List.of("a"));
        client.write("c", WriteRequest.ofDeletes(List.of("b")));
        client.write("d", delete);

        assertThatThrownBy(() -> client.write("c", delete.withTimeoutMs(1)))
                .hasMessageStartingWith("unavailable: an earlier write");
        assertThat(requestBodies).hasSize(3);

        timestamps.addAll(List.of(getSentDeadlineTs(0) - 1, getSentDeadlineTs(0)));
        assertThat(client.write("c", delete)).isEqualTo(7);
        assertThat(timestamps).isEmpty();
    }

    private long getSentDeadlineTs(int requestIndex) {
        return Json.MAPPER
                .readTree(requestBodies.get(requestIndex))
                .required("commit_deadline_ts")
                .asLong();
    }

    @Test
    void sendsOnceWithoutRetries() {
        replies.add(createError(503, "too_stale"));
        try (TidemarkClient singleAttempt = new TidemarkClient(List.of(broker), ClientOptions.NO_RETRIES)) {
            assertThatThrownBy(() -> singleAttempt.search("c", SearchRequest.of("q")))
                    .isInstanceOfSatisfying(
                            TidemarkClientException.class,
                            failure -> assertThat(failure.getError())
                                    .isEqualTo(new ApiError("too_stale", "reason", true, 9L)));
        }
    }

    @Test
    void failsOverWhenBrokerRefusesConnections() throws IOException {
        replies.add(new Reply(200, "{\"commit_ts\": 7}"));
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            URI stoppedBroker = URI.create("http://localhost:" + notListening.getLocalPort());
            try (TidemarkClient twoBrokers = new TidemarkClient(List.of(stoppedBroker, broker))) {
                assertThat(twoBrokers.write("c", WRITE)).isEqualTo(7);
            }
        }
    }

    @Test
    void stopsWaitingForStalledBroker() throws IOException {
        ClientOptions options = new ClientOptions(1, Duration.ofSeconds(10), Duration.ofMillis(50), null);
        WriteRequest largeWrite = WriteRequest.ofUpserts(List.of(new Document("a", "x".repeat(15 << 20))))
                .withTimeoutMs(50)
                .withCommitDeadlineTs(9);
        try (ServerSocket stalled = new ServerSocket(0, 3, InetAddress.getLoopbackAddress());
                TidemarkClient stalledClient = new TidemarkClient(
                        List.of(URI.create("http://localhost:" + stalled.getLocalPort())), options)) {
            assertThatThrownBy(() -> stalledClient.write("c", largeWrite)).hasMessageStartingWith("no_response");
            assertThatThrownBy(() -> stalledClient.write("c", WRITE.withTimeoutMs(50)))
                    .hasMessageStartingWith("unavailable: the write was not sent");
        }
    }

    @Test
    void endsGetsAndScansAfterTheirOwnTimeout() throws IOException {
        ClientOptions options = new ClientOptions(1, Duration.ofSeconds(10), Duration.ofMillis(50), null);
        try (ServerSocket stalled = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
                TidemarkClient stalledClient = new TidemarkClient(
                        List.of(URI.create("http://localhost:" + stalled.getLocalPort())), options)) {
            assertThatThrownBy(() -> stalledClient.getDocuments(
                            "c", GetRequest.of(List.of("a")).withTimeoutMs(10)))
                    .hasMessageContaining("of at most 60 ms");
            assertThatThrownBy(() -> stalledClient.scan("c", ScanRequest.DEFAULT.withTimeoutMs(20)))
                    .hasMessageContaining("of at most 70 ms");
        }
    }

    @Test
    void refusesUrlComponentsThatItWouldNotSend() {
        for (String suffix : List.of("/staging", "/?cluster=staging", "#staging")) {
            assertThatThrownBy(() -> new TidemarkClient(List.of(URI.create(broker + suffix))))
                    .hasMessageContaining("must look like http://HOST:PORT");
        }
        new TidemarkClient(List.of(URI.create(broker + "/"))).close();
    }

    @Test
    void avoidsSilentBrokerBeforeAnyTimeout() throws Exception {
        try (ServerSocket stalled = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                TidemarkClient twoBrokers = new TidemarkClient(
                        List.of(URI.create("http://localhost:" + stalled.getLocalPort()), broker),
                        ClientOptions.NO_RETRIES)) {
            var _ = CompletableFuture.supplyAsync(
                    () -> twoBrokers.write("c", WRITE.withTimeoutMs(30_000).withCommitDeadlineTs(9)));
            try (Socket _ = stalled.accept()) {
                Thread.sleep(BrokerEndpoint.MAX_SILENCE.multipliedBy(2));
                for (int count = 0; count < 4; count++) {
                    replies.add(new Reply(200, "{\"commit_ts\": 7}"));
                    assertThat(twoBrokers.write("c", WRITE)).isEqualTo(7);
                }
            }
        }
    }

    @Test
    void iteratesPagesAcrossLostResponse() {
        replies.addAll(List.of(
                new Reply(200, "{\"snapshot_ts\": 5, \"next_cursor\": \"x\", \"hits\": []}"),
                new Reply(0, ""),
                new Reply(
                        200, "{\"snapshot_ts\": 5, \"next_cursor\": null, \"hits\": [], \"window_exhausted\": true}")));
        List<Boolean> exhausted = new ArrayList<>();
        client.searchPages("c", SearchRequest.of("q")).forEach(page -> exhausted.add(page.windowExhausted()));
        assertThat(exhausted).containsExactly(false, true);
        assertThat(requestBodies.getLast())
                .isEqualTo("{\"query\":\"q\",\"mode\":\"hybrid\",\"limit\":10,\"exact\":false,\"cursor\":\"x\"}");
    }

    @Test
    void addsMinTsOnlyToReadsThatChooseTheirSnapshot() {
        replies.add(new Reply(200, "{\"commit_ts\": 7}"));
        client.write("c", WRITE);
        SearchRequest search = SearchRequest.of("q");
        assertThat(getSentMinTs(() -> client.search("c", search))).isEqualTo(7);
        assertThat(getSentMinTs(() -> client.search("c", search.withMinTs(3)))).isEqualTo(7);
        assertThat(getSentMinTs(() -> client.search("c", search.withMinTs(9)))).isEqualTo(9);
        assertThat(getSentMinTs(() -> client.getDocuments("c", GetRequest.of(List.of("a")))))
                .isEqualTo(7);
        assertThat(getSentMinTs(() -> client.scan("c", ScanRequest.DEFAULT))).isEqualTo(7);
        assertThat(getSentMinTs(() -> client.search("c", search.withSnapshotTs(3))))
                .isZero();
        assertThat(getSentMinTs(() -> client.search("c", search.withCursor("x"))))
                .isZero();
        assertThat(getSentMinTs(() -> client.search("d", search))).isZero();
    }

    @Test
    void leavesReadsUnchangedForBenchmarks() {
        try (TidemarkClient measured = new TidemarkClient(List.of(broker), ClientOptions.NO_RETRIES)) {
            replies.add(new Reply(200, "{\"commit_ts\": 7}"));
            measured.write("c", WRITE);
            assertThat(getSentMinTs(() -> measured.search("c", SearchRequest.of("q"))))
                    .isZero();
        }
    }

    private long getSentMinTs(Runnable read) {
        replies.add(new Reply(200, "{\"snapshot_ts\": 7}"));
        read.run();
        return Json.MAPPER.readTree(requestBodies.getLast()).path("min_ts").asLong(0);
    }

    @Test
    void convertsWritesInBothDirections() {
        String operations = """
                "upserts":[{"id":"a","text":"t","attributes":{},"version":2,"vector":[0.1,7.038531E-26]}],\
                "deletes":["b",{"id":"c","version":3}],"patches":[{"id":"d","attributes":{"x":1,"y":null}}]}""";
        WriteRequest request = new WriteRequest(
                        List.of(new Document("a", "t").withVersion(2L).withVector(DenseVector.of(0.1f, 7.038531e-26f))),
                        List.of("b"))
                .plusVersionedDeletes(List.of(new VersionedDelete("c", 3)))
                .withPatches(List.of(new Patch("d", Map.of("x", 1)).withRemoval("y")));
        assertThat(Json.MAPPER.writeValueAsString(request)).isEqualTo("{" + operations);
        assertThat(Json.MAPPER.readValue("{\"commit_ts\":4," + operations, ChangesResponse.Change.class))
                .isEqualTo(new ChangesResponse.Change(4, request));
    }

    @Test
    void refusesKeyThatWouldBreakTheHeader() {
        assertThatThrownBy(() -> ClientOptions.DEFAULT.withBearerToken("a\r\nHost: b"))
                .hasMessageContaining("printable ASCII");
        assertThat(ClientOptions.DEFAULT.withBearerToken("key\r\n").bearerToken())
                .isEqualTo("key");
    }

    @Test
    void refusesToSendKeyUnencrypted() {
        ClientOptions options = ClientOptions.DEFAULT.withBearerToken("key");
        assertThatThrownBy(() -> new TidemarkClient(List.of(URI.create("http://127.0.0.1.invalid")), options))
                .hasMessageContaining("use an https URL");
        new TidemarkClient(List.of(broker), options).close();
    }

    @Test
    void convertsFiltersInBothDirections() {
        String json =
                "{\"and\":[{\"field\":\"a\",\"eq\":1},{\"not\":{\"field\":\"b\",\"in\":[\"x\",true]}},{\"or\":[{\"field\":\"c\",\"gte\":2}]}]}";
        Filter filter = new Filter.And(List.of(
                new Filter.Equal("a", 1L),
                new Filter.Not(new Filter.In("b", List.of("x", true))),
                new Filter.Or(List.of(new Filter.Range("c", null, 2L, null, null)))));
        assertThat(Json.MAPPER.writeValueAsString(filter)).isEqualTo(json);
        assertThat(Json.MAPPER.readValue(json, Filter.class)).isEqualTo(filter);
        assertThatThrownBy(() -> Json.MAPPER.readValue("{\"field\":\"a\",\"equals\":1}", Filter.class))
                .hasMessageContaining("filter must have");
    }

    @Test
    void treatsNullAndMissingAttributesAsAbsent() {
        for (String attributes : List.of("", ",\"attributes\":null", ",\"attributes\":{\"a\":null}")) {
            assertThat(Json.MAPPER.readValue("{\"id\":\"a\",\"text\":\"t\"" + attributes + "}", Document.class))
                    .isEqualTo(new Document("a", "t"));
        }
    }

    private static Reply createDeadlineRefusal(long latestTs) {
        ApiError error = new ApiError(ApiError.COMMIT_DEADLINE_PASSED, "latest timestamp " + latestTs, false, null);
        return new Reply(410, Json.MAPPER.writeValueAsString(Map.of("error", error)));
    }

    private static Reply createError(int status, String code) {
        return new Reply(
                status,
                "{\"error\":{\"code\":\"" + code
                        + "\",\"message\":\"reason\",\"retryable\":true,\"commit_deadline_ts\":9}}");
    }
}
