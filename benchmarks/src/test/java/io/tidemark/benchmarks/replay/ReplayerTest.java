package io.tidemark.benchmarks.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayerTest {
    private static final int REVISION_COUNT = 10;

    /** Commits each write after a random delay, so unordered writes would overtake each other. */
    private static final class DelayingEngine implements SearchEngine {
        final List<Integer> revisions = new ArrayList<>();
        final Queue<Long> minTimestamps = new ConcurrentLinkedQueue<>();
        final Random random = new Random(1);

        @Override
        public void createCollection(Workload.CollectionLine collection) {}

        @Override
        public long write(String collection, WriteRequest request) {
            Replayer.waitUntil(System.nanoTime() + random.nextInt(3_000_000));
            synchronized (revisions) {
                revisions.add(Integer.parseInt(request.upserts().getFirst().text()));
                return revisions.size();
            }
        }

        @Override
        public SearchResponse search(String collection, SearchRequest request) {
            if (request.minTs() != null) {
                minTimestamps.add(request.minTs());
            }
            return new SearchResponse(1, 1, "cursor", List.of(), false);
        }
    }

    @Test
    void keepsDocumentOrderReadsOwnWritesAndPages(@TempDir Path directory) throws IOException {
        Workload workload = new Workload(directory);
        Files.writeString(workload.getCollectionsFile(), "{\"collection\":\"c\",\"expected_document_count\":1}");
        Files.writeString(workload.getQueriesFile(), "{\"collection\":\"c\",\"query\":\"q\",\"page_count\":3}");
        Files.write(
                workload.getWritesFile(),
                IntStream.range(0, REVISION_COUNT)
                        .mapToObj(revision -> Json.MAPPER.writeValueAsString(new Workload.WriteLine(
                                "c", List.of(new Document("a", Integer.toString(revision))), List.of(), true)))
                        .toList());
        DelayingEngine engine = new DelayingEngine();
        Set<Integer> pageCounts = ConcurrentHashMap.newKeySet();
        try (Replayer replayer = new Replayer(engine, workload)) {
            replayer.replayWorkload(200, Duration.ofMillis(100), List.of(new ReplayListener() {
                @Override
                public void onQueryFinished(
                        String collection, QueryLabels labels, SearchRequest request, List<SearchResponse> pages) {
                    pageCounts.add(pages.size());
                }
            }));
        }
        assertThat(engine.revisions)
                .hasSizeGreaterThan(100)
                .isEqualTo(IntStream.range(0, engine.revisions.size())
                        .mapToObj(index -> index % REVISION_COUNT)
                        .toList());
        assertThat(engine.minTimestamps).hasSameSizeAs(engine.revisions).doesNotHaveDuplicates();
        assertThat(pageCounts).containsExactlyInAnyOrder(1, 3);
    }
}
