package io.tidemark.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AcceptedLoss;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HttpApiTest extends BrokerFixture {
    @Test
    void answersHeadLikeGet() {
        assertThat(sendRequest("HEAD", "/readyz", null).status()).isEqualTo(200);
        assertThat(sendRequest("HEAD", "/v1/collections/missing", null).status())
                .isEqualTo(404);
    }

    @Test
    void explainsATruncatedBody() {
        assertThat(sendRequest("POST", TICKETS + "/write", "{\"upserts\": [{").requireError(400, "invalid_request"))
                .contains("ends after 14 bytes");
    }

    @Test
    void returnsDocumentsAsWritten() {
        String document = """
                {"id": "é😀", "text": "\\"a\\"\\n\\\\ \\u0001 日本 😀",
                 "attributes": {"s": "😀", "😀": -9223372036854775808, "b": false, "l": ["x", ""], "e": []}}""";
        String write = "{\"upserts\": [" + document + "], \"deletes\": [\"absent\"]}";
        long commitTs = sendRequest("POST", TICKETS + "/write", write)
                .requireSuccess()
                .get("commit_ts")
                .asLong();

        JsonNode changes = sendRequest("GET", TICKETS + "/changes?after_ts=0", null)
                .requireSuccess()
                .get("changes");
        JsonNode documents = sendRequest(
                        "POST",
                        TICKETS + "/get",
                        Map.of("ids", List.of("absent", "é😀", "é😀"), "min_ts", commitTs, "timeout_ms", 30_000))
                .requireSuccess()
                .get("documents");

        String prefix = "[{\"commit_ts\": " + commitTs + ",";
        assertThat(changes).isEqualTo(JSON.readTree(prefix + write.substring(1) + "]"));
        assertThat(documents).isEqualTo(JSON.readTree(prefix + document.substring(1) + "]"));
    }

    @Test
    void streamsLargeResponses() {
        String text = "w0 " + "x".repeat(Limits.MAX_TEXT_BYTES - 3);
        long commitTs = writeDocuments(IntStream.range(0, 3)
                .mapToObj(index -> Map.of("id", "t-" + index, "text", text))
                .toList());

        JsonNode hits = sendSearch(Map.of("min_ts", commitTs)).requireSuccess().get("hits");

        assertThat(hits.findValuesAsString("text")).containsExactly(text, text, text);
    }

    @Test
    void createsCountsAndDropsCollections() {
        String path = "/v1/collections/articles";
        sendRequest("PUT", path, "{\"partitions\": 2}").requireSuccess();
        sendRequest("PUT", path, "{\"partitions\": 2}").requireSuccess();
        sendRequest("PUT", path, null).requireError(409, "collection_exists");
        sendRequest("PUT", path, "{\"partitions\": 9}").requireError(400, "invalid_request");
        sendRequest("PUT", "/v1/collections/a%20b", null).requireError(400, "invalid_request");
        sendRequest("POST", path + "/write", "{}").requireSuccess();
        sendRequest("POST", path + "/write", "{\"upserts\": [{\"id\": \"a\", \"text\": \"\"}]}")
                .requireSuccess();

        assertThat(sendRequest("GET", path, null).requireSuccess().toString())
                .contains("\"partitions\":2", "\"document_count\":1", "snapshot_ts");
        sendRequest("DELETE", path, null).requireSuccess();
        sendRequest("GET", path, null).requireError(404, "collection_not_found");
    }

    @Test
    void checksAFreshCutBeforeReportingAMissingCollection() {
        controller.freshCutAction = () -> controller.createCollection("late", 1);

        sendRequest("POST", "/v1/collections/late/write", "{}").requireSuccess();
    }

    @Test
    void refusesAWriteThatIsSequencedAfterTheDrop() {
        long collectionId = controller.findCollection("tickets").getId();
        log.appendAction = () -> controller.dropCollection(collectionId);

        sendRequest("POST", TICKETS + "/write", "{}").requireError(404, "collection_not_found");
    }

    @Test
    void movesAVoidWriteToTheRecreatedCollection() {
        long oldId = controller.findCollection("tickets").getId();
        log.appendAction = () -> {
            controller.dropCollection(oldId);
            controller.createCollection("tickets", 1);
        };

        loadDocuments(20, 1);

        assertThat(log.changes).hasSize(1);
        assertThat(log.changes.getFirst().record().getCollectionId()).isNotEqualTo(oldId);
        assertThat(log.changes.getFirst().record().getOperationsList())
                .allMatch(operation -> operation.getPartition() == 0);
    }

    @Test
    void checksVectorsAgainstTheRecreatedCollectionBeforeRefusingThem() {
        String write = "{\"upserts\": [{\"id\": \"a\", \"text\": \"\", \"vector\": [1, 2]}]}";
        sendRequest("POST", TICKETS + "/write", write).requireError(400, "invalid_request");
        long oldId = controller.findCollection("tickets").getId();
        controller.freshCutAction = () -> {
            controller.dropCollection(oldId);
            controller.createCollection("tickets", 1);
            controller.setVectorDimensionCount("tickets", 2);
        };

        sendRequest("POST", TICKETS + "/write", write).requireSuccess();

        assertThat(log.changes).hasSize(1);
        assertThat(log.changes.getFirst().record().getCollectionId()).isNotEqualTo(oldId);
    }

    @Test
    void neverReturnsTheChangesOfADroppedCollectionFromALaggingView() {
        loadDocuments(20, 1);
        long oldId = controller.findCollection("tickets").getId();
        controller.freshCutAction = () -> {
            controller.dropCollection(oldId);
            controller.createCollection("tickets", 1);
        };

        assertThat(sendRequest("GET", TICKETS + "/changes?after_ts=0", null)
                        .requireSuccess()
                        .get("changes"))
                .isEmpty();
    }

    @Test
    void refusesTheChangesBeforeAnAcceptedLossInTheCollection() {
        loadDocuments(20, 1);
        long collectionId = controller.findCollection("tickets").getId();
        long lossTs = controller.advanceTimestamp(1);
        long otherLossTs = controller.advanceTimestamp(1);
        controller.setManifest(controller.getManifest(0).toBuilder()
                .addLosses(AcceptedLoss.newBuilder().setTs(lossTs).addCollectionIds(collectionId))
                .addLosses(AcceptedLoss.newBuilder().setTs(otherLossTs).addCollectionIds(collectionId + 1)));

        assertThat(sendRequest("GET", TICKETS + "/changes?after_ts=" + (lossTs - 1), null)
                        .requireError(410, "snapshot_expired"))
                .contains("accepted at " + lossTs);
        sendRequest("GET", TICKETS + "/changes?after_ts=" + lossTs, null).requireSuccess();
    }

    @Test
    void reportsTheDeadlineOfAnUnknownCommit() {
        log.appendAction = () -> {
            throw new CommitUnknownException("The shard did not answer", 42);
        };

        Response response = sendRequest("POST", TICKETS + "/write", "{}");

        response.requireError(504, "commit_unknown");
        assertThat(response.raw().body()).contains("\"commit_deadline_ts\":42", "\"retryable\":false");
    }

    @Test
    void refusesOnlyTheWritesOfAnOverloadedPartition() {
        controller.createCollection("small", 1);
        Map<String, ?> deletes = Map.of(
                "deletes", IntStream.range(0, 100).mapToObj(Integer::toString).toList());
        vectorReaders.forEach(reader -> reader.overloadedPartitions = List.of(3));
        AWAIT.until(() -> sendRequest("POST", TICKETS + "/write", deletes).status() != 200);

        Response response = sendRequest("POST", TICKETS + "/write", deletes);

        assertThat(response.requireError(429, "overloaded")).contains("partition 3");
        assertThat(response.raw().headers().firstValue("Retry-After")).contains("1");
        sendRequest("POST", "/v1/collections/small/write", deletes).requireSuccess();
    }

    @Test
    void pinsANewerSnapshotIfTheLatestOneExpiresBeforeThePinCommits() {
        Runnable expireOnce = () -> {
            controller.commandAction = () -> {};
            throw new TidemarkException(ErrorCode.SNAPSHOT_EXPIRED, "The snapshot has expired");
        };
        controller.commandAction = expireOnce;
        JsonNode pin = sendRequest("POST", "/v1/pins", "{}").requireSuccess();
        sendRequest("DELETE", "/v1/pins/" + pin.get("pin_id").asString(), null).requireSuccess();

        controller.commandAction = expireOnce;
        sendRequest("POST", "/v1/pins", "{\"snapshot_ts\": " + pin.get("snapshot_ts") + "}")
                .requireError(410, "snapshot_expired");
    }

    @Test
    void createsRenewsAndReleasesPins() {
        JsonNode pin = sendRequest("POST", "/v1/pins", "{\"ttl_ms\": 1000}").requireSuccess();
        String path = "/v1/pins/" + pin.get("pin_id").asString();
        controller.advanceTimestamp(500);

        JsonNode renewed = sendRequest("PUT", path, "{\"ttl_ms\": 1000}").requireSuccess();

        assertThat(renewed.get("snapshot_ts")).isEqualTo(pin.get("snapshot_ts"));
        assertThat(renewed.get("expires_ts").asLong())
                .isEqualTo(pin.get("expires_ts").asLong() + 500);
        assertThat(sendRequest("GET", "/v1/pins", null).requireSuccess().get("pins"))
                .containsExactly(renewed);
        sendRequest("PUT", path, "{\"ttl_ms\": 86400001}").requireError(400, "invalid_request");
        sendRequest("DELETE", "/v1/pins/other", null).requireError(400, "invalid_request");
        sendRequest("DELETE", path, null).requireSuccess();
        assertThat(controller.pins).isEmpty();
    }

    @Test
    void exportsTheLagOfAnAddedPartition() {
        controller.assignments = controller.assignments.stream()
                .map(assignment ->
                        assignment.toBuilder().addPartitions(PARTITION_COUNT).build())
                .toList();

        AWAIT.untilAsserted(() -> assertThat(
                        sendRequest("GET", "/metrics", null).raw().body())
                .contains("tidemark_partition_lag_seconds{lane=\"keyword\",partition=\"" + PARTITION_COUNT + "\"}"));
    }

    @Test
    void staysInALoadBalancerUntilItIsCutOff() {
        String path = "/readyz?scope=broker";
        vectorReaders.forEach(FakeReader::stopServer);
        AWAIT.until(() -> sendRequest("GET", "/readyz", null).status() == 503);
        AWAIT.until(() -> sendRequest("GET", path, null).status() == 200);
        sendRequest("GET", "/readyz?scope=lane", null).requireError(400, "invalid_request");

        controller.setReachable(false);
        AWAIT.until(() -> sendRequest("GET", path, null).raw().body().contains("too_stale"));
        controller.setReachable(true);
        AWAIT.until(() -> sendRequest("GET", path, null).status() == 200);

        keywordReaders.forEach(FakeReader::stopServer);
        AWAIT.until(() -> sendRequest("GET", path, null).raw().body().contains("reaches no fresh replica"));
    }

    @Test
    void reportsStatusWhileALaneIsDown() {
        sendRequest("POST", "/v1/admin/indexing", "{\"paused\": true}").requireSuccess();
        vectorReaders.forEach(FakeReader::stopServer);
        AWAIT.until(() -> sendRequest("GET", "/metrics", null)
                .raw()
                .body()
                .contains("tidemark_partition_lag_seconds{lane=\"vector\",partition=\"7\"} +Inf"));

        JsonNode status = sendRequest("GET", "/v1/status", null).requireSuccess();

        assertThat(status.get("indexing_paused").asBoolean()).isTrue();
        assertThat(status.get("lagging_partitions").findValuesAsString("lane"))
                .hasSize(PARTITION_COUNT)
                .containsOnly("vector");
        sendRequest("GET", "/readyz", null).requireError(503, "unavailable");
        sendRequest("GET", "/healthz", null).requireSuccess();
    }

    @Test
    void describesUnknownPathsMethodsAndParameters() {
        sendRequest("GET", "/v2", null).requireError(404, "invalid_request");
        assertThat(sendRequest("GET", TICKETS + "/search", null).requireError(405, "invalid_request"))
                .contains("use POST");
        assertThat(sendRequest("GET", TICKETS + "/changes?after=1", null).requireError(400, "invalid_request"))
                .contains("'after'");
        assertThat(sendRequest("GET", TICKETS + "/changes?limit=0", null).requireError(400, "invalid_request"))
                .contains("'limit'");
    }

    @Test
    void acceptsTheLargestBodyAndRefusesALargerOne() {
        byte[] largest = ("{}" + " ".repeat(Limits.MAX_REQUEST_BYTES - 2)).getBytes(UTF_8);
        byte[] oversized = new byte[Limits.MAX_REQUEST_BYTES + 1];
        String path = TICKETS + "/write";

        sendRequest(createRequest(path).POST(BodyPublishers.ofByteArray(oversized)))
                .requireError(413, "payload_too_large");
        sendRequest(createRequest(path).POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(oversized))))
                .requireError(413, "payload_too_large");
        sendRequest(createRequest(path).POST(BodyPublishers.ofByteArray(largest)))
                .requireSuccess();
        sendRequest(createRequest(path).POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(largest))))
                .requireSuccess();
    }

    @Test
    void refusesAnOversizedBodyBeforeItIsSent() throws IOException {
        for (long length : List.of(Limits.MAX_REQUEST_BYTES + 1L, 1L << 40)) {
            assertThat(sendRawRequest("POST " + TICKETS + "/write HTTP/1.1\r\nHost: localhost\r\n"
                            + "Expect: 100-continue\r\nContent-Length: " + length + "\r\n\r\n"))
                    .startsWith("HTTP/1.1 413")
                    .contains("payload_too_large");
        }
    }

    @Test
    void acceptsAnyContentType() {
        for (String type : List.of("application/x-www-form-urlencoded", "text/plain; charset=latin1", "json")) {
            sendRequest(createRequest(TICKETS + "/write")
                            .header("Content-Type", type)
                            .POST(BodyPublishers.ofString("{}")))
                    .requireSuccess();
        }
    }

    @Test
    void refusesOtherOriginsAndHosts() throws IOException {
        sendRequest(createRequest("/healthz").header("Origin", "http://127.0.0.1:" + broker.getHttpPort()))
                .requireSuccess();
        sendRequest(createRequest("/healthz").header("Origin", "http://other.example"))
                .requireError(403, "forbidden");
        sendRequest(createRequest("/healthz").header("Origin", "null")).requireError(403, "forbidden");

        String request = "GET /healthz HTTP/1.1\r\nConnection: close\r\nHost: ";
        assertThat(sendRawRequest(request + "other.example\r\n\r\n")).startsWith("HTTP/1.1 403");
        assertThat(sendRawRequest(request + "[::1]:7700\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(sendRawRequest(request + "\r\n\r\n")).contains("HTTP/1.1 400", "invalid_request");
    }

    private String sendRawRequest(String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.getHttpPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void listsCollectionsInPagesByName() {
        controller.createCollection("articles", 1);

        JsonNode first = sendRequest("GET", "/v1/collections?limit=1", null).requireSuccess();
        JsonNode last = sendRequest("GET", "/v1/collections?limit=1&after=articles", null)
                .requireSuccess();

        assertThat(first.findValuesAsString("name")).containsExactly("articles");
        assertThat(first.get("next_after").asString()).isEqualTo("articles");
        assertThat(last.findValuesAsString("name")).containsExactly("tickets");
        assertThat(last.get("next_after").isNull()).isTrue();
    }
}
