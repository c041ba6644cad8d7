package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributeTypes;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The broker's part of the search options: merging readers' answers, fusion and cursors. */
class SearchOptionsTest extends BrokerFixture {
    @Test
    void weightsScaleEachLanesContribution() {
        long commitTs = writeDocuments(List.of(Map.of("id", "a", "text", "w0"), Map.of("id", "b", "text", "other")));

        JsonNode hits = sendSearch(Map.of("min_ts", commitTs, "weights", Map.of("keyword", 2.5, "vector", 0)))
                .requireSuccess()
                .get("hits");

        assertThat(hits.findValuesAsString("id")).containsExactly("a");
        assertThat(hits.get(0).get("score").floatValue()).isEqualTo((float) (2.5 / 61));
        assertThat(hits.get(0).at("/vector/rank").asInt()).isEqualTo(2);
    }

    @Test
    void aLaneWithoutAWeightKeepsItsDefault() {
        long commitTs = writeDocuments(List.of(Map.of("id", "a", "text", "w0")));
        Map<Map<String, Object>, Double> expectedScores = Map.of(
                Map.of("min_ts", commitTs), 1.0 / 61 + 0.02 / 61,
                Map.of("min_ts", commitTs, "weights", Map.of("keyword", 3)), 3.0 / 61 + 0.02 / 61,
                Map.of("min_ts", commitTs, "weights", Map.of("keyword", 0)), 0.02 / 61,
                Map.of("min_ts", commitTs, "weights", Map.of("vector", 5)), 1.0 / 61 + 5.0 / 61);

        expectedScores.forEach((request, score) -> assertThat(
                        sendSearch(request).requireSuccess().at("/hits/0/score").floatValue())
                .isEqualTo(score.floatValue()));
    }

    @Test
    void removesVectorHitsThatViolateAnExclusionBeforeRanking() {
        long commitTs = writeDocuments(List.of(
                Map.of("id", "a", "text", "the longest spam offer"), Map.of("id", "b", "text", "offer of spam")));
        ByteString matchingId = ByteString.copyFromUtf8("b");
        keywordReaders.forEach(reader -> reader.interceptor = (query, response) ->
                query.request().getKeyword().getCandidateIdsList().contains(matchingId)
                        ? ReaderResponse.newBuilder()
                                .setHits(Hits.newBuilder()
                                        .addIds(matchingId)
                                        .addScores(0)
                                        .addCommitTimestamps(commitTs))
                                .build()
                        : response);

        JsonNode hits = sendSearch(
                        Map.of("min_ts", commitTs, "query", "w0 -\"spam offer\"", "phrases", true, "exclusions", true))
                .requireSuccess()
                .get("hits");

        assertThat(hits.findValuesAsString("id")).containsExactly("b");
        assertThat(hits.get(0).at("/vector/rank").asInt()).isEqualTo(1);
    }

    @Test
    void mergesFieldTypesOverReadersWithinTheSearchRound() throws IOException {
        long commitTs = loadDocuments(20, 1);
        replaceReaders(ALL_PARTITIONS.stream().map(List::of).toList());
        Map<Integer, Integer> typesByPartition = Map.of(1, AttributeTypes.STRING, 4, AttributeTypes.NUMBER);
        List<FakeReader> readers =
                Stream.concat(keywordReaders.stream(), vectorReaders.stream()).toList();
        readers.forEach(reader -> reader.interceptor = (query, response) -> response.toBuilder()
                .addAllFieldTypes(Collections.nCopies(
                        query.request().getFieldProbesCount(),
                        typesByPartition.getOrDefault(query.getFirstPartition(), AttributeTypes.NONE)))
                .build());

        for (String mode : List.of("hybrid", "keyword", "vector")) {
            Function<Object, Response> search = operand ->
                    sendSearch(Map.of("min_ts", commitTs, "mode", mode, "filter", Map.of("field", "f", "eq", operand)));
            assertThat(search.apply("1").requireSuccess().has("unknown_fields")).isFalse();
            assertThat(search.apply(1).requireSuccess().has("unknown_fields")).isFalse();
            assertThat(search.apply(true).requireError(400, "invalid_request"))
                    .contains("field 'f' with type boolean", "string or integer");
        }
        assertThat(readers.stream().flatMap(reader -> reader.requests.stream()))
                .allMatch(query -> query.request().hasKeyword()
                        || query.request().hasVector()
                        || query.request().getFieldProbesCount() == 0);
    }

    @Test
    void aCursorIsBoundToTheRankingOptionsOnly() {
        long commitTs = loadDocuments(50, 1);
        String cursor = sendSearch(Map.of("min_ts", commitTs))
                .requireSuccess()
                .get("next_cursor")
                .asString();

        Map.of(
                        "match",
                        "all",
                        "phrases",
                        true,
                        "exclusions",
                        true,
                        "prefix",
                        true,
                        "vector",
                        List.of(1),
                        "weights",
                        Map.of("vector", 2),
                        "sort",
                        Map.of("field", "f"))
                .forEach((name, value) -> assertThat(sendSearch(Map.of("cursor", cursor, name, value))
                                .requireError(400, "invalid_request"))
                        .contains("different search"));
        assertThat(sendRequest("POST", TICKETS + "/scan", Map.of("cursor", cursor))
                        .requireError(400, "invalid_request"))
                .contains("different search");
        JsonNode hit = sendSearch(Map.of("cursor", cursor, "fields", List.of(), "highlight", true))
                .requireSuccess()
                .at("/hits/0");
        assertThat(hit.propertyNames()).contains("id", "highlights").doesNotContain("text", "attributes");
    }

    @Test
    void concurrentFetchRoundsKeepTheOrderAroundALargeDocument() {
        List<String> ids =
                IntStream.range(0, 900).mapToObj(index -> "t-" + index).toList();
        long commitTs = writeDocuments(ids.stream()
                .map(id -> Map.of("id", id, "text", "x".repeat(id.equals("t-300") ? 500_000 : 1)))
                .toList());

        JsonNode response = sendRequest(
                        "POST", TICKETS + "/get", Map.of("ids", ids, "min_ts", commitTs, "timeout_ms", 30_000))
                .requireSuccess();

        assertThat(response.findValuesAsString("id")).isEqualTo(ids);
    }

    @Test
    void addsUpEachReadersCountsOnce() throws IOException {
        startReadersWithSortValues();

        JsonNode response = sendSearch(Map.of(
                        "sort",
                        Map.of("field", "n"),
                        "limit",
                        20,
                        "count",
                        true,
                        "facets",
                        List.of("f"),
                        "facet_limit",
                        4))
                .requireSuccess();

        int readerCount = ALL_PARTITIONS.size();
        assertThat(response.get("match_count").asInt()).isEqualTo(30 * readerCount);
        assertThat(response.at("/facets/f").findValuesAsString("value")).containsExactly("z", "true", "-1", "\uFFFD");
        assertThat(response.at("/facets/f/0/count").asInt()).isEqualTo(2 * readerCount);
    }

    @Test
    void limitsTheBytesOfAFacetsValuesAcrossReaders() throws IOException {
        replaceReaders(ALL_PARTITIONS.stream().map(List::of).toList());
        keywordReaders.forEach(reader -> reader.interceptor = (query, response) -> {
            ReaderResponse.Builder changed = response.toBuilder();
            if (query.request().hasKeyword()) {
                String value = Integer.toString(query.getFirstPartition()).repeat(1 << 20);
                changed.getHitsBuilder()
                        .addFacets(Facet.newBuilder()
                                .setField("f")
                                .addCounts(1)
                                .addValues(Value.newBuilder().setStringValue(value))
                                .build()
                                .toByteString());
            }
            return changed.build();
        });

        assertThat(sendSearch(Map.of("facets", List.of("f"))).requireError(400, "invalid_request"))
                .contains("'facets' field 'f'", "4194304 bytes");
    }

    @Test
    void pagesThroughASortAcrossReaders() throws IOException {
        startReadersWithSortValues();
        Map<String, Object> request = new HashMap<>(Map.of("sort", Map.of("field", "n"), "limit", 23));
        List<String> ids = new ArrayList<>();

        do {
            JsonNode page = sendSearch(request).requireSuccess();
            ids.addAll(page.get("hits").findValuesAsString("id"));
            request.put("cursor", page.get("next_cursor").stringValue());
        } while (request.get("cursor") != null);

        assertThat(ids).hasSize(30 * ALL_PARTITIONS.size()).isSorted();
    }

    /** Each reader ranks 30 consecutive ids, so the first holds the whole first page. Values descend as ids ascend. */
    private void startReadersWithSortValues() throws IOException {
        long commitTs = writeDocuments(IntStream.range(100, 100 + 30 * ALL_PARTITIONS.size())
                .mapToObj(id -> Map.of("id", Integer.toString(id), "text", "w0"))
                .toList());
        replaceReaders(ALL_PARTITIONS.stream().map(List::of).toList());
        keywordReaders.forEach(reader ->
                reader.interceptor = (query, response) -> query.request().hasKeyword()
                        ? ReaderResponse.newBuilder()
                                .setHits(createSortedHits(query, commitTs))
                                .build()
                        : response);
    }

    private static Hits.Builder createSortedHits(FakeReader.Query query, long commitTs) {
        KeywordRequest keyword = query.request().getKeyword();
        int afterId =
                keyword.hasAfter() ? Integer.parseInt(keyword.getAfter().getId().toStringUtf8()) : 0;
        boolean isAfterValid = !keyword.hasAfter()
                || (keyword.getAfter().hasSortValue()
                        ? keyword.getAfter().getSortValue() == -afterId / 2
                        : afterId >= 200);
        Hits.Builder hits = Hits.newBuilder()
                .setLimit(keyword.getHitCount())
                .setSort(keyword.getSort())
                .setMatchCount(keyword.getReturnsMatchCount() ? 30 : 0);
        IntStream.range(0, isAfterValid ? 30 : 0)
                .map(index -> 100 + 30 * query.getFirstPartition() + index)
                .filter(id -> id > afterId)
                .limit(keyword.getHitCount())
                .forEach(id -> {
                    hits.addIds(ByteString.copyFromUtf8(Integer.toString(id)))
                            .addScores(id)
                            .addCommitTimestamps(commitTs);
                    if (id < 200) {
                        hits.addSortValues(-id / 2);
                    }
                });
        return hits.addFacets(Facet.newBuilder()
                .addValues(Value.newBuilder().setStringValue("😀"))
                .addValues(Value.newBuilder().setStringValue("\uFFFD"))
                .addValues(Value.newBuilder().setIntegerValue(-1))
                .addValues(Value.newBuilder().setBooleanValue(true))
                .addValues(Value.newBuilder().setStringValue("z"))
                .addAllCounts(List.of(1L, 1L, 1L, 1L, 2L))
                .build()
                .toByteString());
    }
}
