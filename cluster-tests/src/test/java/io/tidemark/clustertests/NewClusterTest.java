package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that reports ready must answer its first searches while it flushes and merges its first segments. */
class NewClusterTest {
    private static final String COLLECTION = "articles";
    private static final int DOCUMENT_COUNT = 2_400;
    private static final Duration REQUEST_DELAY = Duration.ofMillis(300);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void theFirstSearchesAfterALoadAllSucceed() throws IOException {
        checkFirstSearches(12);
    }

    /** Up to 300 searches a second, which a warm cluster on 4 cores answers. More cores may hide the failure. */
    @Test
    @ExpectedFailure(bug = "availability/k46_cold_capacity", message = "failed requests", intermittent = true)
    void aNewClusterHasHalfOfItsLaterCapacity() throws IOException {
        checkFirstSearches(90);
    }

    private void checkFirstSearches(int searchThreadCount) throws IOException {
        Random random = new Random(1);
        try (ManagedCluster cluster =
                        TestLauncher.startCluster(directory, List.of("--partitions=8", "--set=flush_interval=1s"));
                TidemarkClient client = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES);
                RequestLoad load = new RequestLoad()) {
            client.createCollection(COLLECTION);
            List<Document> documents = IntStream.range(0, DOCUMENT_COUNT)
                    .mapToObj(i -> new Document("a-" + i, createText(random, 30), Map.of("priority", i % 5)))
                    .toList();
            Lists.partition(documents, 200).forEach(batch -> client.write(COLLECTION, WriteRequest.ofUpserts(batch)));

            load.addThread(
                    REQUEST_DELAY, () -> client.write(COLLECTION, WriteRequest.ofUpserts(documents.subList(0, 16))));
            for (int thread = 0; thread < searchThreadCount; thread++) {
                SearchRequest search = SearchRequest.of(createText(random, 4))
                        .withFilter(thread % 2 == 0 ? null : new Filter.Equal("priority", thread % 5));
                load.addThread(
                        REQUEST_DELAY,
                        () -> assertThat(client.search(COLLECTION, search).hits())
                                .hasSize(SearchRequest.DEFAULT_LIMIT));
            }
            load.waitForRequests(15);
            List<TidemarkClientException> failures = load.finishRequests();
            assertThat(failures).as("the causes of the failures").allMatch(RequestLoad::isCausedByLoad);
            assertThat(failures).as("failed requests").isEmpty();
        }
    }

    /** Word frequencies follow Zipf's law. */
    private static String createText(Random random, int wordCount) {
        return random.doubles(wordCount)
                .mapToObj(exponent -> "w" + (int) Math.pow(600, exponent))
                .collect(Collectors.joining(" "));
    }
}
