package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ReaderFaultTest extends BrokerFixture {
    private static final int DOCUMENT_COUNT = 80;
    private static final List<Integer> LOW_PARTITIONS = List.of(0, 1, 2, 3);
    private static final List<Integer> HIGH_PARTITIONS = List.of(4, 5, 6, 7);

    private long commitTs;
    private JsonNode expectedHits;

    @BeforeEach
    void loadCollection() {
        commitTs = loadDocuments(DOCUMENT_COUNT, 1);
        expectedHits = searchHits();
    }

    @ParameterizedTest
    @CsvSource({
        "KEYWORD,crash",
        "KEYWORD,freeze",
        "KEYWORD,ignore",
        "KEYWORD,refuse",
        "VECTOR,crash",
        "VECTOR,freeze",
        "VECTOR,refuse",
        "FETCH,crash",
        "FETCH,freeze",
        "FETCH,refuse",
        "PROBE,crash",
        "PROBE,freeze",
        "CANDIDATES,crash",
        "CANDIDATES,freeze"
    })
    void faultOfOneReplicaCostsNoRequest(String phase, String fault) throws IOException {
        if (phase.equals("PROBE") || phase.equals("CANDIDATES")) {
            replaceReaders(List.of(LOW_PARTITIONS, LOW_PARTITIONS, HIGH_PARTITIONS));
        }
        FakeReader victim = (phase.equals("VECTOR") ? vectorReaders : keywordReaders).getFirst();
        victim.requests.clear();
        victim.interceptor =
                (request, response) -> request.getPhase().equals(phase) ? injectFault(victim, fault) : response;

        AWAIT.until(() -> {
            assertThat(searchHits()).isEqualTo(expectedHits);
            return victim.requests.stream()
                    .anyMatch(request -> request.getPhase().equals(phase));
        });

        assertThat(searchHits()).isEqualTo(expectedHits);
        if (fault.equals("ignore")) {
            AWAIT.until(() -> !victim.cancelledCallIds.isEmpty());
        }
    }

    @Test
    void gathersStatisticsWhenFailoverSplitsTheCollection() throws IOException {
        replaceReaders(List.of(ALL_PARTITIONS, LOW_PARTITIONS, HIGH_PARTITIONS));
        FakeReader victim = keywordReaders.getFirst();
        victim.interceptor = (request, response) -> injectFault(victim, "freeze");

        AWAIT.until(() -> {
            assertThat(searchHits()).isEqualTo(expectedHits);
            return victim.isFrozen;
        });

        // With a floor, the statistics are only a probe's estimate.
        assertThat(keywordReaders.getLast().requests)
                .map(query -> query.request().getKeyword())
                .anyMatch(keyword ->
                        !keyword.hasFloor() && keyword.getStatistics().getDocumentCount() == DOCUMENT_COUNT);
    }

    @Test
    void continuesAFetchThatReadersStopAtDifferentIds() throws IOException {
        replaceReaders(List.of(LOW_PARTITIONS, HIGH_PARTITIONS));
        List<String> ids =
                IntStream.range(0, 60).mapToObj(index -> "large-" + index).toList();
        List<String> liveIds = ids.stream().filter(id -> !id.endsWith("3")).toList();
        long minTs = writeDocuments(liveIds.stream()
                .map(id -> Map.of("id", id, "text", "x".repeat(id.endsWith("7") ? 300_000 : 20_000)))
                .toList());
        keywordReaders.forEach(reader -> reader.requests.clear());

        JsonNode response = sendRequest(
                        "POST", TICKETS + "/get", Map.of("ids", ids, "min_ts", minTs, "timeout_ms", 30_000))
                .requireSuccess();

        assertThat(response.get("documents").findValuesAsString("id")).isEqualTo(liveIds);
        assertThat(keywordReaders.getFirst().requests).hasSizeGreaterThan(1);
    }

    @Test
    void waitsForARestartedReader() throws InterruptedException {
        vectorReaders.forEach(FakeReader::stopServer);
        CompletableFuture<JsonNode> hits = CompletableFuture.supplyAsync(this::searchHits, Thread::startVirtualThread);

        vectorReaders.getFirst().restartServer();

        assertThat(hits.join()).isEqualTo(expectedHits);
    }

    @Test
    void refusalNamesThePartitionThatTheReadHasWaitedFor() throws IOException, InterruptedException {
        replaceReaders(List.of(LOW_PARTITIONS, HIGH_PARTITIONS));
        keywordReaders.forEach(
                reader -> reader.interceptor = (request, response) -> createFailure(ErrorCode.OVERLOADED));
        vectorReaders.getLast().stopServer();
        AWAIT.until(() -> sendSearch(Map.of("timeout_ms", 50)).raw().body().contains("partition 4 (vector lane)"));
        CompletableFuture<String> message = CompletableFuture.supplyAsync(
                () -> sendSearch(Map.of("timeout_ms", 30_000)).requireError(429, "overloaded"),
                Thread::startVirtualThread);
        // Long enough for the read above to arrive during the outage.
        sendSearch(Map.of("timeout_ms", 1_000));

        vectorReaders.getLast().restartServer();

        assertThat(message.join()).contains("no replica served partition 4 (vector lane)");
    }

    @Test
    void refusalNamesAnOutageThatEndedJustBeforeTheRead() throws IOException, InterruptedException {
        replaceReaders(List.of(LOW_PARTITIONS, HIGH_PARTITIONS));
        keywordReaders.forEach(
                reader -> reader.interceptor = (request, response) -> createFailure(ErrorCode.OVERLOADED));
        vectorReaders.getLast().stopServer();
        AWAIT.until(() -> sendSearch(Map.of("timeout_ms", 50)).raw().body().contains("partition 4 (vector lane)"));
        vectorReaders.getLast().restartServer();
        sendSearch(Map.of("timeout_ms", 30_000)).requireError(429, "overloaded");

        assertThat(sendSearch(Map.of("timeout_ms", 30_000)).requireError(429, "overloaded"))
                .contains("before this read, no replica served partition 4 (vector lane)");
    }

    @Test
    void passesOnOverloadWhenEveryReplicaRefuses() {
        BiFunction<FakeReader.Query, ReaderResponse, ReaderResponse> refusal =
                (request, response) -> createFailure(ErrorCode.OVERLOADED);
        vectorReaders.forEach(reader -> reader.interceptor = refusal);

        sendSearch(Map.of()).requireError(429, "overloaded");
    }

    @Test
    void namesThePartitionThatMissesTheDeadline() {
        vectorReaders.forEach(reader -> reader.interceptor = (request, response) -> null);

        assertThat(sendSearch(Map.of("timeout_ms", 1_000)).requireError(504, "deadline_exceeded"))
                .contains("partition 0 (vector lane)");
    }

    @Test
    void timeoutNeverNamesAPartitionThatAnotherReplicaAnswers() throws IOException {
        replaceReaders(List.of(ALL_PARTITIONS, LOW_PARTITIONS));
        vectorReaders.getFirst().interceptor = (request, response) -> null;

        AWAIT.until(() -> {
            String body = sendSearch(Map.of("timeout_ms", 600)).raw().body();
            assertThat(body).doesNotContainPattern("partition [0-3] \\(vector");
            return body.contains("partition 4 (vector lane)");
        });
    }

    @Test
    void laggingPartitionStallsOnlyTheReadsThatNeedIt() throws IOException {
        replaceReaders(List.of(LOW_PARTITIONS, HIGH_PARTITIONS));
        vectorReaders.getLast().maxAppliedTs = commitTs;
        controller.createCollection("small", 2);
        long laterTs = loadDocuments(10, 2);

        AWAIT.until(() -> sendSearch(Map.of("timeout_ms", 50))
                .raw()
                .body()
                .matches("(?s).*too_stale.*partition 4 \\(vector lane\\).*"));

        assertThat(sendSearch(Map.of("min_ts", laterTs, "timeout_ms", 500)).requireError(503, "min_ts_not_reached"))
                .contains("partition 4");
        sendSearch(Map.of("mode", "keyword", "min_ts", laterTs)).requireSuccess();
        sendRequest("POST", "/v1/collections/small/search", Map.of("query", "w0", "timeout_ms", 30_000))
                .requireSuccess();
        assertThat(searchHits()).isEqualTo(expectedHits);
    }

    @Test
    void usesTheBestReplica() {
        vectorReaders.getFirst().maxAppliedTs = commitTs;
        long laterTs = loadDocuments(10, 2);

        assertThat(sendSearch(Map.of("min_ts", laterTs))
                        .requireSuccess()
                        .get("snapshot_ts")
                        .asLong())
                .isEqualTo(laterTs);
    }

    @Test
    void waitsForMinTs() {
        sendSearch(Map.of("min_ts", commitTs + 1, "timeout_ms", 20)).requireError(503, "min_ts_not_reached");
        CompletableFuture<Response> waiting = CompletableFuture.supplyAsync(
                () -> sendSearch(Map.of("min_ts", commitTs + 1)), Thread::startVirtualThread);

        long laterTs = loadDocuments(10, 2);

        assertThat(waiting.join().requireSuccess().get("snapshot_ts").asLong()).isEqualTo(laterTs);
    }

    @Test
    void refusesFreshReadsWithoutTheController() {
        controller.setReachable(false);
        AWAIT.until(() -> sendRequest("GET", "/readyz", null).raw().body().contains("too_stale"));

        sendSearch(Map.of("timeout_ms", 20)).requireError(503, "too_stale");
        assertThat(searchHits()).isEqualTo(expectedHits);

        controller.setReachable(true);
        sendSearch(Map.of()).requireSuccess();
    }

    @Test
    void searchesTheNewCollectionWhenAReaderKnowsOfADropFirst() {
        long oldId = controller.findCollection("tickets").getId();
        for (FakeReader reader : keywordReaders) {
            reader.interceptor = (request, response) ->
                    request.scope().collectionId() == oldId ? createFailure(ErrorCode.COLLECTION_NOT_FOUND) : response;
        }
        controller.freshCutAction = () -> {
            controller.dropCollection(oldId);
            controller.createCollection("tickets", 1);
        };

        assertThat(sendSearch(Map.of()).requireSuccess().get("hits")).isEmpty();
    }

    private JsonNode searchHits() {
        return sendSearch(Map.of("snapshot_ts", commitTs)).requireSuccess().get("hits");
    }

    private static ReaderResponse injectFault(FakeReader reader, String fault) {
        switch (fault) {
            case "crash" -> reader.stopServer();
            case "freeze" -> reader.isFrozen = true;
            default -> {}
        }
        return fault.equals("refuse") ? createFailure(ErrorCode.UNAVAILABLE) : null;
    }

    private static ReaderResponse createFailure(ErrorCode code) {
        return ReaderResponse.newBuilder()
                .setFailure(new TidemarkException(code, "An injected refusal").toFailure())
                .build();
    }
}
