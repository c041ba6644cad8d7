package io.tidemark.benchmarks.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.benchmarks.goodput.TrialReport.Recall;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerEngineTest {
    private static final class FakeDatabase implements PeerDatabase {
        final List<Query> queries = new CopyOnWriteArrayList<>();
        final List<Change> changes = new CopyOnWriteArrayList<>();

        @Override
        public long writeChanges(List<Change> batch) {
            changes.addAll(batch);
            return changes.size();
        }

        @Override
        public Lanes searchLanes(Query query) {
            queries.add(query);
            return new Lanes(
                    7, 0, List.of(new Match(0, 9), new Match(1, 8)), List.of(new Match(2, 1), new Match(1, 0.5f)));
        }

        @Override
        public Map<Integer, String> fetchTexts(int copyIndex, List<Integer> numbers) {
            return numbers.stream().collect(Collectors.toMap(number -> number, number -> "text " + number));
        }

        @Override
        public ClusterStatus getStatus() {
            return new ClusterStatus(0, 0, 0, 0, 0, 0);
        }

        @Override
        public int getMaxEffort() {
            return 1000;
        }

        @Override
        public void startLoad(Path imageDirectory) {}

        @Override
        public void finishLoad() {}

        @Override
        public void inspectDocuments(List<Document> documents) {}

        @Override
        public void startCopies(Path imageDirectory) {}

        @Override
        public void close() {}
    }

    private final FakeDatabase database = new FakeDatabase();
    private final PeerEngine engine = new PeerEngine(database, new DocumentNumbers(), Duration.ofMillis(1), false);

    @Test
    void fusesLanesAndServesLaterPagesAndProbesWithoutSearching() {
        engine.write("tickets", WriteRequest.ofDeletes(List.of("a", "b", "c")));
        SearchRequest request = SearchRequest.of("refund").withLimit(2);
        SearchResponse first = engine.search("tickets", request);
        SearchResponse second = engine.search("tickets", request.withCursor(first.nextCursor()));
        SearchResponse probe =
                engine.search("tickets", request.withMode(SearchMode.VECTOR).withSnapshotTs(7));

        assertThat(first.hits()).extracting(Hit::text).containsExactly("text 1", "text 0");
        assertThat(second.hits()).extracting(Hit::id).containsExactly("c");
        assertThat(second.nextCursor()).isNull();
        assertThat(probe.hits()).extracting(Hit::id).containsExactly("c", "b");
        assertThat(database.queries).hasSize(1);
        engine.search("tickets", request);
        assertThat(database.queries).hasSize(2);
    }

    @Test
    void sendsEveryConcurrentWriteOnce() {
        try (BoundedExecutor executor = new BoundedExecutor(50)) {
            IntStream.range(0, 500)
                    .forEach(index -> executor.submitTask(
                            () -> engine.write("tickets", WriteRequest.ofDeletes(List.of("t-" + index)))));
        }
        assertThat(database.changes).hasSize(500).doesNotHaveDuplicates();
    }

    @Test
    void reportsAFailedBatchAsARefusal() {
        WriteBatcher batcher = new WriteBatcher(
                _ -> {
                    throw PeerEngine.createRefusal("bulk_failed", "rejected", null);
                },
                Duration.ZERO);
        assertThatThrownBy(() -> batcher.writeChanges(List.of())).isInstanceOf(TidemarkClientException.class);
    }

    @Test
    void countsATiedNeighbourAsFound() {
        List<Hit> exactHits = List.of(createHit("a", 0.9f), createHit("b", 0.5f));
        assertThat(Recall.computeWithTies(exactHits, List.of(createHit("a", 0.9f), createHit("z", 0.5f)))
                        .at10())
                .isEqualTo(1);
        assertThat(Recall.computeWithTies(exactHits, List.of(createHit("a", 0.9f), createHit("z", 0.49f)))
                        .at10())
                .isEqualTo(0.5);
    }

    @Test
    void translatesFiltersWithTypedAndEscapedValues() {
        Filter filter = new Filter.Not(new Filter.In("owner", List.of("o'neil", 7)));
        assertThat(PostgresqlStatements.translateFilter(filter))
                .isEqualTo("NOT (terms && ARRAY['owner=o''neil','owner#7']::text[])");
        assertThat(Json.MAPPER.writeValueAsString(
                        OpenSearchRequests.translateFilter(new Filter.Range("age", null, 3L, null, null))))
                .isEqualTo("{\"range\":{\"integers.age\":{\"gte\":3}}}");
    }

    @Test
    void printsNoRatioForAPeerWithoutGoodput() {
        assertThat(CompareCommand.formatResult(900, 0))
                .isEqualTo("{\"tidemark_goodput\": 900, \"peer_goodput\": 0, \"ratio\": null}");
    }

    private static Hit createHit(String id, float score) {
        return new Hit(id, 0, score, "", Map.of(), null, null);
    }
}
