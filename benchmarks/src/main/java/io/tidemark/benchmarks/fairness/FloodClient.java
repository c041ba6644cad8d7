package io.tidemark.benchmarks.fairness;

import com.google.common.base.Splitter;
import io.tidemark.api.Limits;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Loads collections, and sends the requests of each {@link FloodKind}. Thread-safe. */
final class FloodClient implements AutoCloseable {
    private static final int COLLECTION_COUNT = 8;
    private static final String MAIN_COLLECTION = formatCollection(0);
    private static final String IMPORT_COLLECTION = "import";
    private static final int WRITE_DOCUMENT_COUNT = 1_000;
    private static final int BATCH_REQUEST_COUNT = 256;
    private static final int PHRASE_BATCH_BYTES = 14_000_000;
    private static final int SAMPLED_DOCUMENT_COUNT = 5_000;
    private static final SearchRequest FACET_SEARCH = SearchRequest.of("")
            .withMode(SearchMode.KEYWORD)
            .withMatch(MatchMode.FILTER)
            .withCount(true)
            .withFacets(List.of("status", "tags", "assignee_id"));

    private final List<URI> brokers;
    private final TidemarkClient client;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Tenant tenant;

    /** The words of some documents, in their order, so that common words are frequent in phrases. */
    private final List<String> words;

    private final SearchRequest longSearch;
    private final AtomicInteger nextImportedTicket = new AtomicInteger();

    FloodClient(List<URI> brokers, Tenant tenant) {
        this.brokers = brokers;
        this.tenant = tenant;
        client = new TidemarkClient(brokers, ClientOptions.NO_RETRIES);
        Splitter splitter = Splitter.onPattern("[^a-z]+").omitEmptyStrings();
        words = tenant.generateInitialTickets(0, SAMPLED_DOCUMENT_COUNT).stream()
                .flatMap(document -> splitter.splitToStream(document.text().toLowerCase(Locale.ROOT)))
                .toList();
        longSearch = SearchRequest.of(
                words.stream().distinct().limit(Limits.MAX_QUERY_TOKEN_COUNT).collect(Collectors.joining(" ")));
    }

    /** The first collection gets {@code documentCount} documents, and the other seven an eighth of that each. */
    void loadFloodedCollections(int documentCount) {
        client.createCollection(IMPORT_COLLECTION, TidemarkEngine.SETTINGS);
        for (int index = 0; index < COLLECTION_COUNT; index++) {
            loadCollection(formatCollection(index), index == 0 ? documentCount : documentCount / COLLECTION_COUNT);
        }
    }

    void loadCollection(String name, int documentCount) {
        TidemarkEngine engine = new TidemarkEngine(client, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION);
        engine.createCollection(new Workload.CollectionLine(name, documentCount));
        Loader loader = new Loader(engine, new ReplayListener() {}, 1);
        try (BoundedExecutor executor = new BoundedExecutor(FloodKind.IMPORT.clientCount)) {
            for (int ticket = 0; ticket < documentCount; ticket += WRITE_DOCUMENT_COUNT) {
                int start = ticket;
                int end = Math.min(documentCount, ticket + WRITE_DOCUMENT_COUNT);
                executor.submitTask(() -> loader.writeBatch(name, tenant.generateInitialTickets(start, end)));
            }
        }
    }

    /** Returns the number of searches that were answered, or of documents that were written. */
    long sendRequest(FloodKind kind, RandomGenerator random) {
        try {
            return switch (kind) {
                case NONE -> 0;
                case FOUR_FACET_CLIENTS, FACETS -> sendSearch(FACET_SEARCH);
                case PHRASES -> sendSearch(createPhraseSearch(1, random));
                case EXACT -> sendSearch(SearchRequest.of(pickWordPair(random)).withExact(true));
                case LONG_QUERIES -> sendSearch(longSearch);
                case SLOW_BATCHES ->
                    sendBatch(
                            random,
                            index -> formatBatchItem(
                                    formatCollection(index % COLLECTION_COUNT),
                                    random.nextBoolean() ? FACET_SEARCH : createPhraseSearch(1, random)));
                case PHRASE_BATCHES ->
                    sendBatch(
                            random,
                            _ -> formatBatchItem(
                                    MAIN_COLLECTION,
                                    createPhraseSearch(PHRASE_BATCH_BYTES / BATCH_REQUEST_COUNT, random)));
                case IMPORT -> importDocuments();
            };
        } catch (TidemarkClientException e) {
            if (e.getError().retryable() || e.isOutcomeUnknown()) {
                return 0;
            }
            throw e;
        }
    }

    private long sendSearch(SearchRequest request) {
        client.search(MAIN_COLLECTION, request);
        return 1;
    }

    private long importDocuments() {
        int start = nextImportedTicket.getAndAdd(WRITE_DOCUMENT_COUNT);
        client.write(
                IMPORT_COLLECTION,
                WriteRequest.ofUpserts(tenant.generateInitialTickets(start, start + WRITE_DOCUMENT_COUNT)));
        return WRITE_DOCUMENT_COUNT;
    }

    private long sendBatch(RandomGenerator random, IntFunction<String> itemFormatter) {
        String body =
                IntStream.range(0, BATCH_REQUEST_COUNT).mapToObj(itemFormatter).collect(Collectors.joining());
        HttpRequest request = HttpRequest.newBuilder(
                        brokers.get(random.nextInt(brokers.size())).resolve("/v1/batch"))
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join()
                .body()
                .lines()
                .filter(line -> line.endsWith(",\"status\":200}"))
                .count();
    }

    private static String formatBatchItem(String collection, SearchRequest request) {
        return Json.MAPPER.writeValueAsString(Map.of("path", "/v1/collections/" + collection + "/search")) + "\n"
                + Json.MAPPER.writeValueAsString(request.withTimeoutMs(Limits.MAX_TIMEOUT_MS)) + "\n";
    }

    private SearchRequest createPhraseSearch(int minJsonBytes, RandomGenerator random) {
        StringBuilder query = new StringBuilder();
        for (int escapeCount = 0; query.length() + escapeCount < minJsonBytes; escapeCount += 2) {
            query.append('"').append(pickWordPair(random)).append("\" ");
        }
        return SearchRequest.of(query.toString()).withPhrases(true);
    }

    private String pickWordPair(RandomGenerator random) {
        int start = random.nextInt(words.size() - 1);
        return words.get(start) + " " + words.get(start + 1);
    }

    private static String formatCollection(int index) {
        return "flood-" + index;
    }

    @Override
    public void close() {
        client.close();
        httpClient.close();
    }
}
