package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Searches while the vector lane misses a neighbour or is down. */
class VectorLaneTest extends BrokerFixture {
    /** The rounds after the first start below the missed document, so none of them reports it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void collapsedListSaysWhetherItLacksAValue(boolean missesBest) {
        long commitTs = writeChunks();
        omitBestDocument(request -> missesBest && !request.hasFilter(), /* reportsOmission= */ false);

        JsonNode page = sendSearch(Map.of("mode", "vector", "collapse", "article", "limit", 3, "min_ts", commitTs))
                .requireSuccess();

        assertThat(page.get("hits").findValuesAsString("id"))
                .isEqualTo(missesBest ? List.of("d-1") : List.of("d-0", "d-1"));
        assertThat(page.get("next_cursor").isNull()).isTrue();
        assertThat(page.has("window_exhausted")).isEqualTo(missesBest);
    }

    @Test
    void hybridListSaysThatAVectorWindowWhichIsNotFullLacksAMatch() {
        long commitTs = writeChunks();
        omitBestDocument(_ -> true, /* reportsOmission= */ true);

        JsonNode page = sendSearch(Map.of("limit", 100, "min_ts", commitTs)).requireSuccess();

        assertThat(page.get("hits")).hasSize(29);
        assertThat(page.has("window_exhausted")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstVectorPageSaysThatAReaderNoticedAnOmission(boolean isNoticed) throws IOException {
        replaceReaders(List.of(ALL_PARTITIONS.subList(0, 4), ALL_PARTITIONS.subList(4, PARTITION_COUNT)));
        long commitTs = writeChunks();
        // The scores of the page's hits, and of the one after them, go from 40 down to 30.
        vectorReaders.getLast().interceptor = (_, response) -> response.toBuilder()
                .setHits(response.getHits().toBuilder().setOmissionScore(isNoticed ? 30 : 29))
                .build();

        JsonNode page = sendSearch(Map.of("mode", "vector", "min_ts", commitTs)).requireSuccess();

        assertThat(page.has("omits_matches")).isEqualTo(isNoticed);
        assertThat(page.has("window_exhausted")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "?!", "-spam"})
    void listingNeedsNoVectorLane(String query) {
        vectorReaders.forEach(
                reader -> reader.maxAppliedTs = controller.getLatestCut().getTs());
        long commitTs = writeChunks();

        sendSearch(Map.of(
                        "match", "filter", "query", query, "exclusions", true, "min_ts", commitTs, "timeout_ms", 5_000))
                .requireSuccess();
        assertThat(sendSearch(Map.of("match", "filter", "min_ts", commitTs, "timeout_ms", 100))
                        .status())
                .isNotEqualTo(200);
    }

    /** The best vector hit, d-0, is the only chunk of its article. */
    private long writeChunks() {
        return writeDocuments(IntStream.range(0, 30)
                .mapToObj(id -> Map.of(
                        "id", "d-" + id, "text", "x".repeat(40 - id), "attributes", Map.of("article", Math.min(id, 1))))
                .toList());
    }

    /** Also applies the only filter that these searches send: one that excludes the article of d-1, and that of d-0 if it was a hit. */
    private void omitBestDocument(Predicate<VectorRequest> omits, boolean reportsOmission) {
        vectorReaders.forEach(reader -> reader.interceptor = (query, response) -> {
            VectorRequest request = query.request().getVector();
            boolean isOmitted = !request.getExact() && omits.test(request);
            boolean excludesBest = request.getFilter().getNot().getIn().getValuesCount() == 2;
            Hits all = response.getHits();
            Hits.Builder hits = all.toBuilder()
                    .clearIds()
                    .clearScores()
                    .clearCommitTimestamps()
                    .setIsTruncated(false)
                    .setOmitsMatches(isOmitted && reportsOmission);
            for (int index = 0; index < all.getIdsCount(); index++) {
                if (all.getIds(index).toStringUtf8().equals("d-0")
                        ? !isOmitted && !excludesBest
                        : !request.hasFilter()) {
                    hits.addIds(all.getIds(index))
                            .addScores(all.getScores(index))
                            .addCommitTimestamps(all.getCommitTimestamps(index));
                }
            }
            if (isOmitted && all.getIsTruncated()) {
                // The next document takes the position of the omitted one.
                int id = all.getIdsCount();
                hits.addIds(ByteString.copyFromUtf8("d-" + id))
                        .addScores(40 - id)
                        .addCommitTimestamps(all.getCommitTimestamps(0));
            }
            return response.toBuilder().setHits(hits).build();
        });
    }
}
