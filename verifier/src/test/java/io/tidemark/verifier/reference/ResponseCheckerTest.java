package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Document;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResponseCheckerTest {
    private static final SearchRequest HYBRID = SearchRequest.of("w1 w2");
    private static final SearchRequest VECTOR = HYBRID.withMode(SearchMode.VECTOR);

    private final ReferenceCollection collection = new ReferenceCollection();

    @BeforeEach
    void loadDocuments() {
        Random random = new Random(1);
        collection.applyWrite(
                1,
                WriteRequest.ofUpserts(IntStream.range(0, 300)
                        .mapToObj(index -> new Document(
                                "d" + index,
                                random.ints(6, 0, 20)
                                        .mapToObj(word -> "w" + word)
                                        .collect(Collectors.joining(" "))))
                        .toList()));
    }

    @Test
    void acceptsReferenceAnswers() {
        for (SearchMode mode : SearchMode.values()) {
            assertThat(checkHits(HYBRID.withMode(mode), 1, listHits(HYBRID.withMode(mode), 10)))
                    .isEmpty();
            assertThat(checkHits(HYBRID.withMode(mode).withExact(true), 1, listHits(HYBRID.withMode(mode), 10)))
                    .isEmpty();
        }
    }

    @Test
    void acceptsMissedNeighbourOnlyWithoutExact() {
        List<Hit> hits = listHits(VECTOR, 11).stream()
                .skip(1)
                .map(hit -> replaceVectorEntry(hit, hit.vector().rank() - 1, hit.score()))
                .toList();
        assertThat(checkHits(VECTOR, 1, hits)).isEmpty();
        assertThat(checkHits(VECTOR.withExact(true), 1, hits)).isNotEmpty();
        assertThat(ResponseChecker.computeRecall(listHits(VECTOR, 10), hits)).isEqualTo(0.9);
    }

    @Test
    void rejectsDeletedVersionAndStaleStatistics() {
        List<Hit> hits = listHits(HYBRID, 10);
        collection.applyWrite(2, WriteRequest.ofDeletes(List.of(hits.getFirst().id())));
        assertThat(checkHits(HYBRID, 2, hits))
                .anyMatch(text -> text.contains("not the live version"))
                .anyMatch(text -> text.contains("wrong keyword entry"));
    }

    @Test
    void rejectsScoreThatIsOffByOneBit() {
        List<Hit> hits = new ArrayList<>(listHits(VECTOR, 10));
        hits.set(
                0,
                replaceVectorEntry(
                        hits.getFirst(), 1, Math.nextUp(hits.getFirst().score())));
        assertThat(checkHits(VECTOR, 1, hits)).anyMatch(text -> text.contains("wrong vector score"));
    }

    @Test
    void rejectsShortReorderedAndIncompletePages() {
        assertThat(checkHits(HYBRID, 1, listHits(HYBRID, 9))).anyMatch(text -> text.contains("has 9 hits"));
        assertThat(checkHits(HYBRID, 1, listHits(HYBRID, 10).reversed()))
                .anyMatch(text -> text.contains("out of order"));
        assertThat(checkHits(HYBRID.withLimit(100), 1, listHits(HYBRID, 101).subList(1, 101)))
                .anyMatch(text -> text.contains("is missing"));
        assertThat(ResponseChecker.checkResponse(
                        collection, HYBRID, new SearchResponse(1, 0, null, listHits(HYBRID, 10), false)))
                .anyMatch(text -> text.contains("window_exhausted"));
    }

    private List<Hit> listHits(SearchRequest request, int hitCount) {
        return collection.search(request, 1).listHits(hitCount);
    }

    private List<String> checkHits(SearchRequest request, long snapshotTs, List<Hit> hits) {
        return ResponseChecker.checkResponse(
                collection, request, new SearchResponse(snapshotTs, 0, "cursor", hits, false));
    }

    private static Hit replaceVectorEntry(Hit hit, int rank, float score) {
        return new Hit(
                hit.id(), hit.commitTs(), score, hit.text(), hit.attributes(), null, new Hit.LaneEntry(rank, score));
    }
}
