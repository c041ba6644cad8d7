package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Analyzer;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.Highlight;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.Hit;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.SearchResponse.FacetCount;
import io.tidemark.client.Sort;
import io.tidemark.client.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The reference's answers on a small collection, and the checker's refusal of answers that ignore a feature. */
class SearchFeaturesTest {
    private static final SearchRequest KEYWORD = SearchRequest.of("refund").withMode(SearchMode.KEYWORD);

    private final ReferenceCollection collection = new ReferenceCollection(Analyzer.ENGLISH);

    @BeforeEach
    void loadDocuments() {
        collection.applyWrite(
                1,
                WriteRequest.ofUpserts(List.of(
                        new Document("a", "Refunded late order", Map.of("key", 2), 7L, DenseVector.of(3, 4)),
                        new Document(
                                "b",
                                "order late, refund refund",
                                Map.of("key", List.of("x", "x")),
                                null,
                                DenseVector.of(0, 0)),
                        new Document("c", "refunds ordinary", Map.of("key", 9)),
                        new Document("d", "password", Map.of("key", true), null, DenseVector.of(-1e30f, 0)))));
    }

    @ParameterizedTest
    @CsvSource({
        "caresses,caress",
        "ponies,poni",
        "agreed,agre",
        "feed,feed",
        "hopping,hop",
        "filing,file",
        "happy,happi",
        "sky,sky",
        "relational,relat",
        "generalizations,gener",
        "adoption,adopt",
        "opinion,opinion",
        "controlling,control",
        "analogies,analog",
        "as,as",
        "mp3s,mp3s"
    })
    void stemsWords(String word, String stem) {
        assertThat(ReferenceStemmer.stemToken(word)).isEqualTo(stem);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ANY|“late orders” password|a",
                "ANY|refund -order|c",
                "ANY|refund -\"late order\"|bc",
                "ANY|-order|''",
                "FILTER|-order|cd",
                "ALL|refund ord|abc",
                "ALL|'refund ord '|''",
                "ALL|late ordering|ab",
                "ANY|\"ord|''",
                "ANY|password-late|abd",
                "ALL|ord ord|''"
            })
    void appliesQueryConditions(MatchMode match, String query, String expectedIds) {
        SearchRequest request = SearchRequest.of(query)
                .withMode(SearchMode.KEYWORD)
                .withMatch(match)
                .withPhrases(true)
                .withExclusions(true)
                .withPrefix(true);
        assertThat(listHits(request).stream().map(Hit::id).sorted().collect(Collectors.joining()))
                .isEqualTo(expectedIds);
    }

    @Test
    void sortsCountsAndScoresVectors() {
        assertThat(listHits(KEYWORD.withSort(Sort.descending("key"))))
                .extracting(Hit::id)
                .containsExactly("c", "a", "b");
        assertThat(collection
                        .search(KEYWORD.withMatch(MatchMode.FILTER).withFacets(List.of("key")), 1)
                        .computeFacets()
                        .get("key"))
                .containsExactly(
                        new FacetCount(true, 1), new FacetCount(2, 1), new FacetCount(9, 1), new FacetCount("x", 1));
        assertThat(listHits(SearchRequest.ofVector(DenseVector.of(1, 0))))
                .extracting(Hit::score)
                .containsExactly(0.6f, -1f);
    }

    @Test
    void removesVectorHitsThatLackAWord() {
        assertThat(listHits(SearchRequest.of("late refund").withMatch(MatchMode.ALL)))
                .extracting(Hit::id)
                .containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void rejectsAnswerToAMistypedFilter() {
        collection.applyWrite(1, WriteRequest.ofUpserts(List.of(new Document("e", "", Map.of("private", "true")))));
        SearchRequest request = KEYWORD.withFilter(new Filter.Not(new Filter.Equal("private", true)));

        assertThat(ResponseChecker.checkResponse(collection, request, createResponse(request)))
                .singleElement()
                .asString()
                .contains("wrong type for [private]");
    }

    static Stream<UnaryOperator<SearchRequest>> listFeatures() {
        return Stream.of(
                request -> request.withMatch(MatchMode.ALL),
                request -> request.withPhrases(true),
                request -> request.withExclusions(true),
                request -> request.withPrefix(true),
                request -> request.withCount(true),
                request -> request.withFilter(new Filter.Not(new Filter.Equal("misspelled", 1))),
                request -> request.withFacets(List.of("key")),
                request -> request.withWeights(new LaneWeights(1, 2)),
                request -> request.withFields(List.of("text")),
                request -> request.withFields(List.of("text", "attributes", "vector")),
                request -> request.withVector(DenseVector.of(0, 1)),
                request -> request.withExplain(true));
    }

    @ParameterizedTest
    @MethodSource("listFeatures")
    void rejectsAnswerThatIgnoresAFeature(UnaryOperator<SearchRequest> addFeature) {
        for (boolean isExact : List.of(true, false)) {
            SearchRequest plain = SearchRequest.of("\"late order\" -password ordi")
                    .withVector(DenseVector.of(1, 0))
                    .withExact(isExact);
            SearchRequest request = addFeature.apply(plain);
            assertThat(ResponseChecker.checkResponse(collection, request, createResponse(request)))
                    .isEmpty();
            assertThat(ResponseChecker.checkResponse(collection, request, createResponse(plain)))
                    .isNotEmpty();
        }
    }

    @Test
    void rejectsWrongSnippets() {
        HighlightChecker checker = new HighlightChecker(
                ReferenceQuery.parseQuery(KEYWORD, collection.getAnalyzer()),
                collection.getAnalyzer(),
                HighlightOptions.DEFAULT);
        Highlight.Match first = new Highlight.Match(2, 9);
        Highlight.Match second = new Highlight.Match(10, 16);
        String text = "Refunds refund";
        assertThat(checker.findDefect("😀 " + text, List.of(new Highlight(text, 2, 16, List.of(first, second)))))
                .isEmpty();
        assertThat(checker.findDefect("😀 " + text, List.of(new Highlight(text, 3, 17, List.of(first, second)))))
                .isPresent();
        assertThat(checker.findDefect(
                        "😀 " + text, List.of(new Highlight(text, 2, 16, List.of(new Highlight.Match(3, 9))))))
                .isPresent();
        assertThat(checker.findDefect("a " + text, List.of(new Highlight(text, 2, 16, List.of(first)))))
                .isPresent();
        assertThat(checker.findDefect(text, List.of())).isPresent();
    }

    private List<Hit> listHits(SearchRequest request) {
        return collection.search(request, 1).listHits(10);
    }

    private SearchResponse createResponse(SearchRequest request) {
        ReferenceSearch search = collection.search(request, 1);
        return new SearchResponse(
                1,
                0,
                null,
                search.listHits(10),
                false,
                search.computeMatchCount(),
                search.computeFacets(),
                request.explain() ? new SearchResponse.Explanation(4L, 2.5, Map.of()) : null,
                search.computeFieldTypes().listUnknownFields());
    }
}
