package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.merge.ResultMerger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SearchTest extends BrokerFixture {
    private static final List<String> MODES = List.of("hybrid", "keyword", "vector");

    @Test
    void fusesTheLanesByReciprocalRank() {
        long commitTs = writeDocuments(List.of(
                Map.of("id", "a", "text", "w0 w1"),
                Map.of("id", "b", "text", "w0 and more"),
                Map.of("id", "c", "text", "none at")));

        Response response = sendSearch(Map.of("min_ts", commitTs, "weights", Map.of("vector", 1)));

        JsonNode hits = response.requireSuccess().get("hits");
        assertThat(hits.findValuesAsString("id")).containsExactly("b", "a", "c");
        assertThat(response.raw().body())
                .contains("\"next_cursor\":null")
                .contains("\"score\":0.032522473,\"keyword\":{\"rank\":2,\"score\":1.5},\"vector\":{\"rank\":1,");
        assertThat(hits.get(2).has("keyword")).isFalse();
        assertThat(keywordReaders)
                .allMatch(reader -> reader.requests.stream()
                        .noneMatch(query -> query.request().hasStatistics()
                                || query.request().getIsProbe()));
    }

    @Test
    void findsNothingForAQueryWithoutTokens() {
        long commitTs = loadDocuments(5, 1);

        for (String mode : MODES) {
            assertThat(sendSearch(Map.of("query", "?!", "mode", mode, "min_ts", commitTs))
                            .requireSuccess()
                            .get("hits"))
                    .isEmpty();
        }
    }

    @Test
    void answersDoNotDependOnThePlacement() throws IOException {
        long commitTs = loadDocuments(300, 2);
        List<JsonNode> expected = searchAllModes(commitTs);

        replaceReaders(ALL_PARTITIONS.stream()
                .map(partition -> List.of(partition, (partition + 1) % PARTITION_COUNT))
                .toList());

        assertThat(searchAllModes(commitTs)).isEqualTo(expected);
    }

    @Test
    void asksAgainWhenOneReaderHoldsTheTopHits() throws IOException {
        Collection collection = controller.findCollection("tickets");
        loadDocuments(100, 3);
        long commitTs = writeDocuments(IntStream.range(0, 600)
                .mapToObj(index -> "top-" + index)
                .filter(id ->
                        Partitioning.getPartition(collection, ByteString.copyFromUtf8(id), ALL_PARTITIONS.size()) == 5)
                .map(id -> Map.of("id", id, "text", "w0 w1 w2 " + "long ".repeat(20)))
                .toList());
        List<JsonNode> expected = searchAllModes(commitTs);

        replaceReaders(ALL_PARTITIONS.stream().map(List::of).toList());

        assertThat(searchAllModes(commitTs)).isEqualTo(expected);
        assertThat(vectorReaders.get(5).requests)
                .anyMatch(query -> query.request().getPartitionCount() == 0);
        assertThat(vectorReaders.get(5).requests.peek().request().getPartitionCount())
                .isEqualTo(ALL_PARTITIONS.size());
    }

    @Test
    void pagesJoinIntoTheRankingDespiteWrites() {
        for (String mode : MODES) {
            long commitTs = loadDocuments(60, 4);
            Map<String, Object> request = new HashMap<>(Map.of("mode", mode, "min_ts", commitTs, "limit", 1_000));
            JsonNode expected = sendSearch(request).requireSuccess().get("hits");
            List<JsonNode> hits = new ArrayList<>();
            request.put("limit", 6);
            do {
                JsonNode page = sendSearch(request).requireSuccess();
                assertThat(page.get("snapshot_ts").asLong()).isEqualTo(commitTs);
                assertThat(page.get("hits")).isNotEmpty();
                page.get("hits").forEach(hits::add);
                request.put("cursor", page.get("next_cursor").stringValue(null));
                loadDocuments(60, hits.size());
            } while (request.get("cursor") != null);

            assertThat(hits).containsExactlyElementsOf(expected);
        }
    }

    @Test
    void reportsAnExhaustedWindowOnlyIfAMatchIsLeftOut() {
        // The top keyword hit is "a" and the top vector hit is "b", so a window of 1 covers both documents.
        long twoTs =
                writeDocuments(List.of(Map.of("id", "a", "text", "w0 w1"), Map.of("id", "b", "text", "w0 longer")));
        long threeTs = writeDocuments(List.of(Map.of("id", "c", "text", "x")));

        assertThat(sendSearch(Map.of("rank_window", 1, "snapshot_ts", twoTs))
                        .requireSuccess()
                        .has("window_exhausted"))
                .isFalse();
        assertThat(sendSearch(Map.of("rank_window", 1, "snapshot_ts", threeTs))
                        .requireSuccess()
                        .has("window_exhausted"))
                .isTrue();
    }

    @Test
    void continuesACursorOnAnotherBroker() throws IOException {
        String cursor = openCursor(Map.of());
        JsonNode expected = sendSearch(Map.of("cursor", cursor)).requireSuccess();
        loadDocuments(50, 9);

        replaceReaders(List.of(ALL_PARTITIONS));

        assertThat(sendSearch(Map.of("cursor", cursor)).requireSuccess()).isEqualTo(expected);
    }

    @Test
    void refusesTheCursorOfAnotherSearch() {
        String cursor = openCursor(Map.of());
        Map<String, Object> differences = Map.of(
                "query", "w3", "mode", "vector", "limit", 5, "filter", Map.of("and", List.of()), "snapshot_ts", 7);

        differences.forEach((name, value) ->
                sendSearch(Map.of("cursor", cursor, name, value)).requireError(400, "invalid_request"));
    }

    @Test
    void expiresCursorsByClusterTime() {
        String shortCursor = openCursor(Map.of("cursor_ttl_ms", 60_000));
        String clampedCursor = openCursor(Map.of("cursor_ttl_ms", 3_600_000));
        String pinnedCursor = openCursor(Map.of(
                "cursor_ttl_ms",
                3_600_000,
                "snapshot_ts",
                controller.getLatestCut().getTs() + 1));

        controller.advanceTimestamp(Duration.ofMinutes(2).toNanos() / 1_000);
        sendSearch(Map.of("cursor", shortCursor)).requireError(410, "cursor_expired");
        sendSearch(Map.of("cursor", clampedCursor)).requireSuccess();

        long nowTs = controller.advanceTimestamp(Duration.ofMinutes(4).toNanos() / 1_000);
        sendSearch(Map.of("cursor", clampedCursor)).requireError(410, "cursor_expired");
        sendSearch(Map.of("cursor", pinnedCursor)).requireSuccess();

        controller.gcHorizonTs = nowTs;
        sendSearch(Map.of("cursor", pinnedCursor)).requireError(410, "cursor_expired");
        sendSearch(Map.of("snapshot_ts", nowTs - 1)).requireError(410, "snapshot_expired");
    }

    @Test
    void refusesAsRetryableIfALossEndsTheSnapshotThatTheBrokerSelected() {
        TidemarkException expiry = new TidemarkException(ErrorCode.SNAPSHOT_EXPIRED, "A loss was accepted");
        keywordReaders.forEach(reader -> reader.interceptor = (_, _) -> ResultMerger.createFailure(expiry));
        long latestTs = controller.getLatestCut().getTs();

        sendSearch(Map.of("snapshot_ts", latestTs)).requireError(410, "snapshot_expired");
        sendSearch(Map.of("min_ts", latestTs)).requireError(503, "unavailable");
        assertThat(sendSearch(Map.of()).requireError(503, "unavailable")).contains("A loss was accepted");
    }

    @Test
    void skippedTimestampsDoNotCountAgainstACursor() {
        String earlierCursor = openCursor(Map.of("cursor_ttl_ms", 60_000));
        controller.skipTimestamps(Duration.ofHours(1).toNanos() / 1_000);
        List<String> cursors = List.of(earlierCursor, openCursor(Map.of("cursor_ttl_ms", 60_000)));
        cursors.forEach(cursor -> sendSearch(Map.of("cursor", cursor)).requireSuccess());

        controller.advanceTimestamp(Duration.ofMinutes(2).toNanos() / 1_000);
        cursors.forEach(cursor -> sendSearch(Map.of("cursor", cursor)).requireError(410, "cursor_expired"));
    }

    @Test
    void expiresTheCursorOfARecreatedCollection() {
        String cursor = openCursor(Map.of());
        sendRequest("DELETE", TICKETS, null).requireSuccess();
        sendRequest("PUT", TICKETS, null).requireSuccess();

        sendSearch(Map.of("cursor", cursor)).requireError(410, "cursor_expired");
    }

    @Test
    void refusesAPageWhenTheRankingChanged() {
        String cursor = openCursor(Map.of());
        vectorReaders.forEach(reader -> reader.interceptor = (request, response) -> response.toBuilder()
                .setHits(response.getHits().toBuilder().clear())
                .build());

        assertThat(sendSearch(Map.of("cursor", cursor)).requireError(503, "unavailable"))
                .contains("differently");
    }

    @Test
    void refusesHitsOfTheWrongVersion() {
        long commitTs = writeDocuments(List.of(Map.of("id", "a", "text", "w0")));
        vectorReaders.forEach(reader -> reader.interceptor = (request, response) -> ReaderResponse.newBuilder()
                .setHits(response.getHits().toBuilder().setCommitTimestamps(0, 1))
                .build());

        sendSearch(Map.of("min_ts", commitTs)).requireError(503, "unavailable");
        sendSearch(Map.of("min_ts", commitTs, "mode", "vector")).requireError(503, "unavailable");
    }

    private String openCursor(Map<String, ?> fields) {
        Map<String, Object> request = new HashMap<>(fields);
        request.put("min_ts", loadDocuments(50, 5));
        return sendSearch(request).requireSuccess().get("next_cursor").asString();
    }

    private List<JsonNode> searchAllModes(long snapshotTs) {
        return MODES.stream()
                .map(mode -> sendSearch(Map.of("mode", mode, "limit", 50, "snapshot_ts", snapshotTs))
                        .requireSuccess()
                        .get("hits"))
                .toList();
    }
}
