package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.Hit;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReferenceCollectionTest {
    private final ReferenceCollection collection = new ReferenceCollection();

    /** The expected values come from a separate Python implementation of the scoring rules. */
    @Test
    void reproducesKnownScores() {
        collection.applyWrite(
                10,
                WriteRequest.ofUpserts(List.of(
                        new Document("a", "refund for my card"),
                        new Document("b", "card card lost"),
                        new Document("c", "reset password"))));
        assertThat(collection
                        .search(SearchRequest.of("card refund").withWeights(LaneWeights.EQUAL), 10)
                        .listHits(10))
                .containsExactly(
                        new Hit(
                                "a",
                                10,
                                0.032786883f,
                                "refund for my card",
                                Map.of(),
                                new Hit.LaneEntry(1, 0.5803332f),
                                new Hit.LaneEntry(1, 0.5378316f)),
                        new Hit(
                                "b",
                                10,
                                0.032258064f,
                                "card card lost",
                                Map.of(),
                                new Hit.LaneEntry(2, 0.29375228f),
                                new Hit.LaneEntry(2, 0.40032038f)),
                        new Hit(
                                "c",
                                10,
                                0.015873017f,
                                "reset password",
                                Map.of(),
                                null,
                                new Hit.LaneEntry(3, 0.14664711f)));
    }

    @Test
    void resolvesVersionsThatArriveOutOfOrder() {
        collection.applyWrite(30, WriteRequest.ofDeletes(List.of("a")));
        collection.applyWrite(10, WriteRequest.ofUpserts(List.of(new Document("a", "first"))));
        collection.applyWrite(20, WriteRequest.ofUpserts(List.of(new Document("a", "second"))));
        assertThat(LongStream.of(9, 10, 19, 20, 30).mapToObj(collection::countDocuments))
                .containsExactly(0, 1, 1, 1, 0);
        assertThat(collection.getDocument("a", 19).text()).isEqualTo("first");
        assertThat(collection.getDocument("a", 29).text()).isEqualTo("second");
        assertThat(collection.getDocument("a", 30)).isNull();
    }

    @Test
    void breaksTiesByUtf8Bytes() {
        collection.applyWrite(
                1, WriteRequest.ofUpserts(List.of(new Document("😀", "same"), new Document("ｚ", "same"))));
        assertThat(collection.search(SearchRequest.of("same"), 1).listHits(2))
                .extracting(Hit::id)
                .containsExactly("ｚ", "😀");
    }

    @Test
    void tokenizesSpacedAndUnspacedScripts() {
        assertThat(ReferenceTokenizer.tokenizeText("Refund_Policy.pdf Việt Straße й"))
                .containsExactly("refund", "policy", "pdf", "viet", "strasse", "й");
        assertThat(ReferenceTokenizer.tokenizeText("東京都2020年 サーバ हिंदी"))
                .containsExactly("東京", "京都", "2020", "年", "サー", "ーバ", "हिंदी");
    }

    @Test
    void matchesFiltersByType() {
        Map<String, Object> attributes = Map.of("count", 5L, "tags", List.of("a", "b"));
        assertThat(ReferenceFilter.matchesFilter(new Filter.Equal("tags", "b"), attributes))
                .isTrue();
        assertThat(ReferenceFilter.matchesFilter(new Filter.Equal("count", "5"), attributes))
                .isFalse();
        assertThat(ReferenceFilter.matchesFilter(new Filter.Range("count", null, 5L, 6L, null), attributes))
                .isTrue();
        assertThat(ReferenceFilter.matchesFilter(
                        new Filter.Not(new Filter.Range("absent", 0L, null, null, null)), attributes))
                .isTrue();
    }
}
