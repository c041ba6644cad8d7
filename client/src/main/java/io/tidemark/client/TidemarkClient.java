package io.tidemark.client;

import io.tidemark.client.BrokerTransport.Call;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A thread-safe client of one cluster. Every call throws {@link TidemarkClientException} when it fails.
 *
 * <pre>{@code
 * try (TidemarkClient client = new TidemarkClient(List.of(URI.create("http://127.0.0.1:7700")))) {
 *     client.createCollection("tickets");
 *     long commitTs = client.write("tickets", WriteRequest.ofUpserts(List.of(new Document("t-1", "Refund"))));
 *     SearchResponse page = client.search("tickets", SearchRequest.of("refund").withMinTs(commitTs));
 * }
 * }</pre>
 */
public final class TidemarkClient implements AutoCloseable {
    private static final int DEFAULT_SEARCH_TIMEOUT_MS = 1000;
    private static final int DEFAULT_WRITE_TIMEOUT_MS = 5000;
    private static final int OTHER_TIMEOUT_MS = 30_000;

    private record WriteResponse(long commitTs) {}

    private final BrokerTransport transport;

    public TidemarkClient(List<URI> brokers) {
        this(brokers, ClientOptions.DEFAULT);
    }

    public TidemarkClient(List<URI> brokers, ClientOptions options) {
        transport = new BrokerTransport(brokers, options);
    }

    /** Creates a collection that spans all partitions; succeeds if it exists with these settings. */
    public void createCollection(String collection) {
        executeRepeatable("PUT", formatPath(collection, ""), Map.of(), JsonNode.class);
    }

    /** Creates a collection that spans {@code partitionCount} partitions; succeeds if it exists with these settings. */
    public void createCollection(String collection, int partitionCount) {
        executeRepeatable("PUT", formatPath(collection, ""), Map.of("partitions", partitionCount), JsonNode.class);
    }

    public CollectionInfo getCollection(String collection) {
        return executeRepeatable("GET", formatPath(collection, ""), null, CollectionInfo.class);
    }

    /** Drops a collection. Like a write, it is not repeated when its outcome is unknown. */
    public void deleteCollection(String collection) {
        transport.executeCall(
                new Call("DELETE", formatPath(collection, ""), null, OTHER_TIMEOUT_MS, false), JsonNode.class);
    }

    /**
     * Commits {@code request} atomically and returns its commit timestamp. After a failure, {@link
     * TidemarkClientException#isOutcomeUnknown} tells whether it may have committed.
     */
    public long write(String collection, WriteRequest request) {
        int timeoutMs = Objects.requireNonNullElse(request.timeoutMs(), DEFAULT_WRITE_TIMEOUT_MS);
        Call call = new Call("POST", formatPath(collection, "/write"), request, timeoutMs, false);
        return transport.executeCall(call, WriteResponse.class).commitTs();
    }

    /** Returns one page of hits. */
    public SearchResponse search(String collection, SearchRequest request) {
        int timeoutMs = Objects.requireNonNullElse(request.timeoutMs(), DEFAULT_SEARCH_TIMEOUT_MS);
        Call call = new Call("POST", formatPath(collection, "/search"), request, timeoutMs, true);
        return transport.executeCall(call, SearchResponse.class);
    }

    /** Returns the pages of a search, all at one snapshot. Each page is fetched when the iteration reaches it. */
    public Iterable<SearchResponse> searchPages(String collection, SearchRequest request) {
        return () -> new Iterator<>() {
            private @Nullable SearchRequest nextRequest = request;

            @Override
            public boolean hasNext() {
                return nextRequest != null;
            }

            @Override
            public SearchResponse next() {
                if (nextRequest == null) {
                    throw new NoSuchElementException("the last page has been returned");
                }
                SearchResponse page = search(collection, nextRequest);
                nextRequest = page.nextCursor() == null ? null : request.withCursor(page.nextCursor());
                return page;
            }
        };
    }

    public GetResponse getDocuments(String collection, GetRequest request) {
        return executeRepeatable("POST", formatPath(collection, "/get"), request, GetResponse.class);
    }

    /** Returns about {@code limit} write requests that committed after {@code afterTs}. */
    public ChangesResponse getChanges(String collection, long afterTs, int limit) {
        String path = formatPath(collection, "/changes?after_ts=" + afterTs + "&limit=" + limit);
        return executeRepeatable("GET", path, null, ChangesResponse.class);
    }

    /** Pauses or resumes flushes and merges. */
    public void setIndexingPaused(boolean paused) {
        executeRepeatable("POST", "/v1/admin/indexing", Map.of("paused", paused), JsonNode.class);
    }

    public ClusterStatus getStatus() {
        return Json.MAPPER.treeToValue(getStatusJson(), ClusterStatus.class);
    }

    /** Returns the whole status document, including the diagnostic fields that {@link ClusterStatus} omits. */
    public JsonNode getStatusJson() {
        return executeRepeatable("GET", "/v1/status", null, JsonNode.class);
    }

    private <T> T executeRepeatable(String method, String path, @Nullable Object body, Class<T> responseType) {
        return transport.executeCall(new Call(method, path, body, OTHER_TIMEOUT_MS, true), responseType);
    }

    private static String formatPath(String collection, String suffix) {
        return "/v1/collections/"
                + URLEncoder.encode(collection, StandardCharsets.UTF_8).replace("+", "%20") + suffix;
    }

    /** Closes the idle connections now, and the others when their calls end. */
    @Override
    public void close() {
        transport.close();
    }
}
