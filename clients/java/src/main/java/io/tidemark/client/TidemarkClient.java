package io.tidemark.client;

import io.tidemark.client.BrokerTransport.Call;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A thread-safe client of one cluster. Every call throws {@link TidemarkClientException} when it fails.
 *
 * <pre>{@code
 * try (TidemarkClient client = new TidemarkClient(List.of(URI.create("http://127.0.0.1:7700")))) {
 *     client.createCollection("tickets");
 *     client.write("tickets", WriteRequest.ofUpserts(List.of(new Document("t-1", "Refund"))));
 *     SearchResponse page = client.search("tickets", SearchRequest.of("refund")); // sees the write
 * }
 * }</pre>
 */
public final class TidemarkClient implements AutoCloseable {
    private static final int DEFAULT_READ_TIMEOUT_MS = 1000;
    private static final int REINDEX_STEP_TIMEOUT_MS = 30_000;
    private static final int DEFAULT_SCAN_TIMEOUT_MS = 10_000;
    private static final int OTHER_TIMEOUT_MS = 30_000;

    private static final int MAX_PUBLICATION_COUNT = 3;

    private record PinRequest(
            long ttlMs, @Nullable Long snapshotTs, @Nullable Boolean holdChanges) {}

    private record ReplicaCounts(
            @Nullable Integer keyword, @Nullable Integer vector) {}

    private record PinList(List<Pin> pins) {}

    private final BrokerTransport transport;
    private final WriteSender writes;
    private final boolean readsOwnWrites;
    private final FeedEpochs feedEpochs = new FeedEpochs();
    private final CommitTracker commits = new CommitTracker();

    public TidemarkClient(List<URI> brokers) {
        this(brokers, ClientOptions.DEFAULT);
    }

    public TidemarkClient(List<URI> brokers, ClientOptions options) {
        transport = new BrokerTransport(brokers, options);
        writes = new WriteSender(transport, options);
        readsOwnWrites = options.readYourWrites();
    }

    /** Creates a collection that spans all partitions; succeeds if it exists with these settings. */
    public void createCollection(String collection) {
        createCollection(collection, CollectionSettings.DEFAULT);
    }

    /** Creates a collection that spans {@code partitionCount} partitions; succeeds if it exists with these settings. */
    public void createCollection(String collection, int partitionCount) {
        createCollection(collection, CollectionSettings.DEFAULT.withPartitions(partitionCount));
    }

    /** Creates a collection; succeeds if it exists with these settings. */
    public void createCollection(String collection, CollectionSettings settings) {
        writes.commitState("PUT", formatPath(collection, ""), settings, "partitions", JsonNode.class);
    }

    public CollectionInfo getCollection(String collection) {
        return executeRepeatable("GET", formatPath(collection, ""), null, "partitions", CollectionInfo.class);
    }

    /** Returns every collection that the key covers, by name. It needs no reader, so each count and snapshot is 0. */
    public Map<String, CollectionInfo> listCollections() {
        Map<String, CollectionInfo> collectionsByName = new LinkedHashMap<>();
        for (String after = ""; after != null; ) {
            JsonNode page = executeRepeatable(
                    "GET", "/v1/collections?limit=1000&after=" + after, null, "collections", JsonNode.class);
            for (JsonNode collection : page.required("collections")) {
                collectionsByName.put(
                        collection.required("name").stringValue(),
                        Json.MAPPER.treeToValue(collection, CollectionInfo.class));
            }
            after = page.required("next_after").stringValue(null);
        }
        return collectionsByName;
    }

    public CollectionUsage getUsage(String collection) {
        return executeRepeatable("GET", formatPath(collection, "/usage"), null, "search_count", CollectionUsage.class);
    }

    /** Returns the usage of every collection that the key covers, by name. */
    public List<CollectionUsage> listUsage() {
        List<CollectionUsage> usages = new ArrayList<>();
        for (String after = ""; after != null; ) {
            UsagePage page = executeRepeatable("GET", "/v1/usage?after=" + after, null, "collections", UsagePage.class);
            usages.addAll(page.collections());
            after = page.nextAfter();
        }
        return usages;
    }

    record UsagePage(
            List<CollectionUsage> collections, @Nullable String nextAfter) {}

    /** Drops a collection. Like a write, it is not repeated when its outcome is unknown. */
    public void deleteCollection(String collection) {
        String path = formatPath(collection, "");
        writes.commitCollectionChange("POST", path + "/drop", null, List.of(path));
    }

    /**
     * Gives {@code source} the name {@code collection} at one timestamp, which it returns, and drops the collection that had
     * that name. Like a write, it is not repeated when its outcome is unknown.
     */
    public long replaceCollection(String collection, String source) {
        return replaceCollection(collection, source, ReplaceCondition.NONE);
    }

    /** As {@link #replaceCollection}, but repeated after an unknown outcome: a broker recognizes a published hidden source. */
    public long publishHiddenCollection(String collection, String hiddenName, ReplaceCondition condition) {
        TidemarkClientException unknownOutcome = null;
        for (int count = 1; ; count++) {
            try {
                return replaceCollection(collection, hiddenName, condition);
            } catch (TidemarkClientException e) {
                unknownOutcome = e.isOutcomeUnknown() ? e : unknownOutcome;
                if (!e.isOutcomeUnknown() || count == MAX_PUBLICATION_COUNT) {
                    // A transient refusal says nothing about an earlier request.
                    throw unknownOutcome != null && e.getError().retryable() ? unknownOutcome : e;
                }
            }
        }
    }

    /** Fails with {@code collection_exists} unless {@code condition} holds at the returned timestamp. */
    public long replaceCollection(String collection, String source, ReplaceCondition condition) {
        ObjectNode body = Json.MAPPER.valueToTree(condition);
        long publishedTs = writes.commitCollectionChange(
                "POST",
                formatPath(collection, "/replace"),
                body.put("source", source),
                List.of(formatPath(collection, ""), formatPath(source, "")));
        if (readsOwnWrites) {
            commits.recordCommit(collection, publishedTs);
        }
        return publishedTs;
    }

    /**
     * Creates a collection that stays invisible until it is published as {@code collection}.
     *
     * @param origin where the documents come from; {@link CollectionInfo#origin} returns it
     */
    public HiddenCollection createHiddenCollection(
            String collection, CollectionSettings settings, @Nullable String origin) {
        ObjectNode body = Json.MAPPER.valueToTree(settings);
        body.put("ttl_ms", HiddenCollection.TTL.toMillis()).put("origin", origin);
        // A retry may leave a second, empty collection, which ends with its lease.
        JsonNode created =
                executeRepeatable("POST", formatPath(collection, "/hidden"), body, "partitions", JsonNode.class);
        return new HiddenCollection(this, collection, created.required("name").stringValue());
    }

    void renewHiddenCollection(String hiddenName) {
        executeRepeatable(
                "POST",
                formatPath(hiddenName, "/renew"),
                Map.of("ttl_ms", HiddenCollection.TTL.toMillis()),
                "partitions",
                JsonNode.class);
    }

    /**
     * Commits {@code request} atomically and returns its commit timestamp. After a failure, {@link
     * TidemarkClientException#isOutcomeUnknown} tells whether it may have committed, or may still commit until {@link
     * ApiError#commitDeadlineTs}. A later write of one of its ids waits for that timestamp.
     */
    public long write(String collection, WriteRequest request) {
        return commitWrite(collection, request, null);
    }

    /** Fails with {@code collection_not_found} unless the collection has this {@link CollectionInfo#identityTs} at the commit. */
    public long write(String collection, WriteRequest request, long ifIdentityTs) {
        return commitWrite(collection, request, ifIdentityTs);
    }

    private long commitWrite(String collection, WriteRequest request, @Nullable Long ifIdentityTs) {
        long earlierTs = commits.getLastCommitTs(collection);
        long commitTs = writes.commitWrite(formatPath(collection, ""), request, ifIdentityTs);
        if (readsOwnWrites) {
            commits.recordWrite(collection, earlierTs, commitTs);
        }
        return commitTs;
    }

    /** Returns one page of hits. */
    public SearchResponse search(String collection, SearchRequest request) {
        return executeSearch(collection, request, SearchResponse.class);
    }

    /** Returns the page as the broker sent it. A {@link Hit} does not tell an absent text from an empty one. */
    public JsonNode searchJson(String collection, SearchRequest request) {
        byte[] body = executeSearch(collection, request, byte[].class);
        JsonNode response = Json.MAPPER.readTree(body);
        if (response.hasNonNull("facets")) {
            restoreExactBounds(response.get("facets"), body);
        }
        return response;
    }

    /** An interval's bound can have more digits than a float64. Other decimals stay float64, which has a negative zero. */
    private static void restoreExactBounds(JsonNode facets, byte[] body) {
        JsonNode exactFacets = Json.MAPPER
                .reader()
                .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .readTree(body)
                .get("facets");
        facets.forEachEntry((field, counts) -> {
            for (int index = 0; index < counts.size(); index++) {
                JsonNode rounded = counts.get(index).path("value");
                JsonNode exact = exactFacets.get(field).get(index).path("value");
                if (rounded.isDouble()
                        && !FacetValueDeserializer.isExact(rounded.doubleValue(), exact.decimalValue())) {
                    ((ObjectNode) counts.get(index)).set("value", exact);
                }
            }
        });
    }

    private <T> T executeSearch(String collection, SearchRequest request, Class<T> responseType) {
        int timeoutMs = Objects.requireNonNullElse(request.timeoutMs(), DEFAULT_READ_TIMEOUT_MS);
        long minTs = raiseMinTs(collection, request.minTs(), request.snapshotTs(), request.cursor());
        Call call = new Call(
                "POST",
                formatPath(collection, "/search"),
                minTs == 0 ? request : request.withMinTs(minTs),
                timeoutMs,
                true,
                "snapshot_ts");
        return executeRead(collection, minTs, call, responseType);
    }

    /** Returns the pages of a search, all at one snapshot. Each page is fetched when the iteration reaches it. */
    public Iterable<SearchResponse> searchPages(String collection, SearchRequest request) {
        return PageIterator.iteratePages(
                request.cursor(), cursor -> search(collection, request.withCursor(cursor)), SearchResponse::nextCursor);
    }

    /** Returns the hits of all pages of a search. The stream is lazy, so {@code limit} stops the fetching. */
    public Stream<Hit> streamHits(String collection, SearchRequest request) {
        return StreamSupport.stream(searchPages(collection, request).spliterator(), false)
                .flatMap(page -> page.hits().stream());
    }

    public GetResponse getDocuments(String collection, GetRequest request) {
        long minTs = raiseMinTs(collection, request.minTs(), request.snapshotTs(), null);
        return executeRead(
                collection,
                minTs,
                new Call(
                        "POST",
                        formatPath(collection, "/get"),
                        minTs == 0 ? request : request.withMinTs(minTs),
                        Objects.requireNonNullElse(request.timeoutMs(), DEFAULT_READ_TIMEOUT_MS),
                        true,
                        "snapshot_ts"),
                GetResponse.class);
    }

    /** Returns one page of all documents. */
    public ScanResponse scan(String collection, ScanRequest request) {
        long minTs = raiseMinTs(collection, request.minTs(), request.snapshotTs(), request.cursor());
        return executeRead(
                collection,
                minTs,
                new Call(
                        "POST",
                        formatPath(collection, "/scan"),
                        minTs == 0 ? request : request.withMinTs(minTs),
                        Objects.requireNonNullElse(request.timeoutMs(), DEFAULT_SCAN_TIMEOUT_MS),
                        true,
                        "snapshot_ts"),
                ScanResponse.class);
    }

    /** Returns the pages of a scan, all at one snapshot. A scan that outlasts the snapshot retention needs a pin. */
    public Iterable<ScanResponse> scanPages(String collection, ScanRequest request) {
        return PageIterator.iteratePages(
                request.cursor(), cursor -> scan(collection, request.withCursor(cursor)), ScanResponse::nextCursor);
    }

    /**
     * If a restore has undone the commit at {@code addedMinTs}, one read reports that, and later ones no longer ask for it.
     *
     * @param addedMinTs the result of {@link #raiseMinTs}
     */
    private <T> T executeRead(String collection, long addedMinTs, Call call, Class<T> responseType) {
        try {
            return transport.executeCall(call, responseType);
        } catch (TidemarkClientException failure) {
            String message = failure.getError().message();
            if (message.startsWith("min_ts ")
                    && (failure.getCode().equals("snapshot_expired") || message.contains("has not issued it"))) {
                commits.forgetCommit(collection, addedMinTs);
            }
            throw failure;
        }
    }

    /** Returns the {@code min_ts} that makes a read see this client's writes, or 0 to send the read unchanged. */
    private long raiseMinTs(
            String collection, @Nullable Long minTs, @Nullable Long snapshotTs, @Nullable String cursor) {
        long commitTs = commits.getLastCommitTs(collection);
        return snapshotTs != null || cursor != null || (minTs != null && minTs >= commitTs) ? 0 : commitTs;
    }

    /**
     * Returns about {@code limit} write requests that committed after {@code afterTs}. If that is the end of a recent page of
     * this client, the request also has that page's epoch id.
     */
    public ChangesResponse getChanges(String collection, long afterTs, int limit) {
        return getChanges(collection, afterTs, null, limit);
    }

    /**
     * Continues from a stored position, which gets {@code snapshot_expired} if the cluster's history lacks it.
     *
     * @param epochId that of the page which {@code afterTs} comes from
     */
    public ChangesResponse getChanges(String collection, long afterTs, @Nullable String epochId, int limit) {
        ChangesResponse page = executeRepeatable(
                "GET", formatChangesPath(collection, afterTs, epochId, limit), null, "changes", ChangesResponse.class);
        feedEpochs.recordPage(page);
        return page;
    }

    /** Throws what {@link #getChanges} would throw for {@code afterTs}, without the download of a change. */
    public void checkChangesReadable(String collection, long afterTs) {
        var _ = executeRepeatable(
                "HEAD", formatChangesPath(collection, afterTs, null, 1), null, "changes", JsonNode.class);
    }

    private String formatChangesPath(String collection, long afterTs, @Nullable String epochId, int limit) {
        String path = formatPath(collection, "/changes?after_ts=" + afterTs + "&limit=" + limit);
        String knownEpochId = epochId != null ? epochId : feedEpochs.findEpochId(afterTs);
        return knownEpochId == null
                ? path
                : path + "&epoch_id=" + URLEncoder.encode(knownEpochId, StandardCharsets.UTF_8);
    }

    /** Pins a snapshot that has every acknowledged write. A retry may leave a second pin, which ends with its TTL. */
    public Pin createPin(Duration ttl) {
        return executeRepeatable("POST", "/v1/pins", new PinRequest(ttl.toMillis(), null, null), "pin_id", Pin.class);
    }

    /** Pins the snapshot at {@code snapshotTs}, which must still be retained. */
    public Pin createPin(Duration ttl, long snapshotTs) {
        return executeRepeatable(
                "POST", "/v1/pins", new PinRequest(ttl.toMillis(), snapshotTs, null), "pin_id", Pin.class);
    }

    /** As {@link #createPin(Duration)}, but also keeps the changes after the snapshot, up to {@code max_pinned_log_mib}. */
    public Pin createPinHoldingChanges(Duration ttl) {
        return executeRepeatable("POST", "/v1/pins", new PinRequest(ttl.toMillis(), null, true), "pin_id", Pin.class);
    }

    /** Pins the snapshot at {@code snapshotTs} and the changes after it, which must both still be retained. */
    public Pin createPinHoldingChanges(Duration ttl, long snapshotTs) {
        return executeRepeatable(
                "POST", "/v1/pins", new PinRequest(ttl.toMillis(), snapshotTs, true), "pin_id", Pin.class);
    }

    /** Makes the pin expire {@code ttl} from now. */
    public Pin renewPin(String pinId, Duration ttl) {
        return writes.commitState(
                "PUT",
                "/v1/pins/" + encodeSegment(pinId),
                new PinRequest(ttl.toMillis(), null, null),
                "pin_id",
                Pin.class);
    }

    public void releasePin(String pinId) {
        writes.commitState("DELETE", "/v1/pins/" + encodeSegment(pinId), null, "pin_id", JsonNode.class);
    }

    public List<Pin> listPins() {
        return executeRepeatable("GET", "/v1/pins", null, "pins", PinList.class).pins();
    }

    /** Starts to erase everything deleted from a live or dropped collection. A retry may start a second purge. */
    public Purge startPurge(String collection) {
        return executeRepeatable("POST", "/v1/admin/purges", Map.of("collection", collection), "purge_ts", Purge.class);
    }

    public PurgeStatus getPurge(long purgeTs) {
        return executeRepeatable("GET", "/v1/admin/purges/" + purgeTs, null, "purge_ts", PurgeStatus.class);
    }

    /** Starts a flush of every partition through the returned timestamp, which follows all acknowledged writes. */
    public long requestFlush() {
        return executeRepeatable("POST", "/v1/admin/flush", Map.of(), "flush_ts", JsonNode.class)
                .required("flush_ts")
                .asLong();
    }

    /** Records a finished backup for the cluster's status and metrics. */
    public void reportBackup(long snapshotTs) {
        executeRepeatable(
                "POST", "/v1/admin/backups", Map.of("snapshot_ts", snapshotTs), "snapshot_ts", JsonNode.class);
    }

    /** Sends a request of the workers of {@code tidemark bulk-load}. Its format is not a stable interface. */
    public JsonNode updateLoad(JsonNode request) {
        return executeRepeatable("POST", "/v1/admin/loads", request, "status", JsonNode.class);
    }

    /** Sends one step of {@code tidemark reindex}. Its format is not part of the API. */
    public JsonNode advanceReindex(String copy, long afterTs, int operationCount) {
        return transport.executeCall(
                new Call(
                        "POST",
                        "/v1/admin/reindex",
                        Map.of("copy", copy, "after_ts", afterTs, "operation_count", operationCount),
                        REINDEX_STEP_TIMEOUT_MS,
                        true,
                        "through_ts"),
                JsonNode.class);
    }

    /** Pauses or resumes flushes and merges. */
    public void setIndexingPaused(boolean paused) {
        writes.commitState("POST", "/v1/admin/indexing", Map.of("paused", paused), "paused", JsonNode.class);
    }

    /** Starts moving a node's partitions to other nodes, or lets it take partitions again. */
    public void setNodeDraining(String node, boolean draining) {
        writes.commitState(
                "POST", "/v1/admin/drain", Map.of("node", node, "draining", draining), "draining", JsonNode.class);
    }

    /** Sets the readers that each partition has in each lane. Null keeps a lane's count. */
    public void setReplicaCounts(@Nullable Integer keywordCount, @Nullable Integer vectorCount) {
        writes.commitState(
                "POST", "/v1/admin/replicas", new ReplicaCounts(keywordCount, vectorCount), "keyword", JsonNode.class);
    }

    public void setLogShardCount(int shardCount) {
        writes.commitState("POST", "/v1/admin/log-shards", Map.of("count", shardCount), "count", JsonNode.class);
    }

    /** Raises the cluster's partition count. Existing collections keep their partitions. */
    public void setPartitionCount(int partitionCount) {
        writes.commitState("POST", "/v1/admin/partitions", Map.of("count", partitionCount), "count", JsonNode.class);
    }

    /**
     * Starts moving a controller or log node's Raft memberships to another node, unless that has started before.
     *
     * @return the names of the groups in which the replacement is incomplete
     */
    public List<String> replaceMember(String oldAddress, String newAddress) {
        return writes.commitState(
                        "POST",
                        "/v1/admin/replace-member",
                        Map.of("old", oldAddress, "new", newAddress),
                        "pending_groups",
                        JsonNode.class)
                .required("pending_groups")
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
    }

    public List<SegmentLoss> listLosses() {
        return executeRepeatable("GET", "/v1/admin/losses", null, "losses", SegmentLoss.Listing.class)
                .losses();
    }

    public ClusterStatus getStatus() {
        return Json.MAPPER.treeToValue(getStatusJson(), ClusterStatus.class);
    }

    /** Returns the whole status document, including the diagnostic fields that {@link ClusterStatus} omits. */
    public JsonNode getStatusJson() {
        return executeRepeatable("GET", "/v1/status", null, "watermark_ts", JsonNode.class);
    }

    /** Throws unless the broker can answer searches. */
    void checkReady() {
        JsonNode status = executeRepeatable("GET", "/readyz", null, "status", JsonNode.class)
                .get("status");
        if (!status.asString("").equals("ready")) {
            throw BrokerTransport.createFailure(
                    200,
                    ApiError.NO_RESPONSE,
                    "/readyz returned the status " + status + ", which no broker sends",
                    null);
        }
    }

    private <T> T executeRepeatable(
            String method, String path, @Nullable Object body, String requiredField, Class<T> responseType) {
        return transport.executeCall(new Call(method, path, body, OTHER_TIMEOUT_MS, true, requiredField), responseType);
    }

    private static String formatPath(String collection, String suffix) {
        return "/v1/collections/" + encodeSegment(collection) + suffix;
    }

    private static String encodeSegment(String segment) {
        return URLEncoder.encode(segment, StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("%7E", "~");
    }

    /** Closes the idle connections now, and the others when their calls end. */
    @Override
    public void close() {
        transport.close();
    }
}
