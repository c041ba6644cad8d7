package io.tidemark.benchmarks.peer;

import com.google.common.base.CharMatcher;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOUtils;
import tools.jackson.databind.JsonNode;

/** Two OpenSearch nodes: node 0 holds the primary of the only shard, and node 1 its replica. */
final class OpenSearchDatabase implements PeerDatabase {
    static final String INDEX_PATH = "/documents";
    static final Map<String, String> DEFAULT_SETTINGS = Map.of(
            "index.m",
            "32",
            "index.ef_construction",
            "100",
            "index.min_repeat_count",
            "8",
            "index.vector_type",
            "float",
            "index.replication",
            "SEGMENT",
            "index.segment_count",
            "1",
            "concurrent_segment_search",
            "none",
            "refresh_interval_ms",
            "1000",
            "batch_delay_ms",
            "30",
            "port",
            "12200");

    private static final int MAX_EFFORT = 12_800;
    private static final Duration MERGE_TIMEOUT = Duration.ofHours(6);

    private final Path directory;
    private final ServerProcesses processes;
    private final PeerSettings settings;
    private final int heapMebibytes;
    private volatile OpenSearchRequests requests;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<OpenSearchNode> nodes;
    private final AtomicLong acknowledgedTs = new AtomicLong();
    private final AtomicIntegerArray inFlightCounts = new AtomicIntegerArray(2);
    private final OpenSearchVisibility visibility;

    OpenSearchDatabase(Path directory, ServerProcesses processes, PeerSettings settings, int memoryGibibytes) {
        this.directory = directory;
        this.processes = processes;
        this.settings = settings;
        // The two heaps take a sixth of the memory; the index is memory-mapped.
        heapMebibytes = memoryGibibytes * 1024 / 12;
        requests = new OpenSearchRequests(settings, RepeatedTexts.NONE, /* isAscii= */ true);
        int port = settings.getInteger("port");
        nodes = List.of(new OpenSearchNode(client, port, 0), new OpenSearchNode(client, port, 1));
        Duration refreshInterval = Duration.ofMillis(settings.getInteger("refresh_interval_ms"));
        visibility = new OpenSearchVisibility(nodes.get(0), nodes.get(1), acknowledgedTs, refreshInterval);
    }

    private OpenSearchNode getPrimary() {
        return nodes.getFirst();
    }

    private Path getHome() {
        return directory.resolve("installation/libexec/opensearch");
    }

    @Override
    public void inspectDocuments(List<Document> documents) {
        int minRepeatCount = settings.getInteger("index.min_repeat_count");
        requests = new OpenSearchRequests(
                settings,
                new RepeatedTexts(documents.stream().map(Document::text), minRepeatCount),
                documents.stream().map(Document::text).allMatch(CharMatcher.ascii()::matchesAllOf));
    }

    @Override
    public void startLoad(Path imageDirectory) throws IOException {
        getPrimary().startProcess(processes, getHome(), imageDirectory, 2 * heapMebibytes, false);
        getPrimary().waitForHealth(processes, "wait_for_nodes=1");
        // A transient setting: only the load's merges build graphs on all cores.
        int threadCount = Math.min(32, Runtime.getRuntime().availableProcessors());
        getPrimary()
                .sendRequest(
                        "PUT",
                        "/_cluster/settings",
                        "{\"transient\":{\"knn.algo_param.index_thread_qty\":" + threadCount + "}}");
        getPrimary().sendRequest("PUT", INDEX_PATH, requests.formatIndexDefinition());
    }

    @Override
    public void finishLoad() {
        String mergePath = INDEX_PATH + "/_forcemerge?max_num_segments=" + settings.getInteger("index.segment_count");
        getPrimary().sendRequest("POST", INDEX_PATH + "/_refresh", "", MERGE_TIMEOUT);
        getPrimary().sendRequest("POST", mergePath, "", MERGE_TIMEOUT);
        getPrimary().sendRequest("POST", INDEX_PATH + "/_refresh", "");
        getPrimary().sendRequest("POST", INDEX_PATH + "/_flush", "");
        processes.stopServers();
    }

    @Override
    public void startCopies(Path imageDirectory) throws IOException {
        IOUtils.rm(directory.resolve("node-0"), directory.resolve("node-1"));
        processes.runCommand(List.of(
                "cp",
                "-a",
                imageDirectory.toString(),
                directory.resolve("node-0").toString()));
        for (OpenSearchNode node : nodes) {
            node.startProcess(processes, getHome(), directory.resolve("node-" + node.index()), heapMebibytes, true);
        }
        getPrimary().waitForHealth(processes, "wait_for_nodes=2&wait_for_status=green&wait_for_active_shards=1");
        Map<String, ?> indexSettings = Map.of(
                "number_of_replicas",
                1,
                "search.concurrent_segment_search.mode",
                settings.getString("concurrent_segment_search"));
        getPrimary().sendRequest("PUT", INDEX_PATH + "/_settings", Json.MAPPER.writeValueAsString(indexSettings));
        getPrimary().waitForHealth(processes, "wait_for_status=green&wait_for_active_shards=2");
        // The plugin initializes its query parser lazily, and concurrent first queries can fail.
        Query firstQuery = new Query("first", SearchMode.HYBRID, null, 1, EffortTable.DEFAULT_EFFORT, 0);
        nodes.forEach(node -> searchCopy(node.index(), firstQuery));
        acknowledgedTs.set(PeerSystem.LOAD_TS);
        visibility.startTimers();
    }

    @Override
    public long writeChanges(List<Change> changes) {
        String path = INDEX_PATH + "/_bulk?filter_path=errors,items.*.error";
        JsonNode response = getPrimary().sendRequest("POST", path, requests.formatBulk(changes));
        if (response.path("errors").asBoolean()) {
            throw PeerEngine.createRefusal(
                    "bulk_failed", response.at("/items/0").toString(), null);
        }
        return acknowledgedTs.incrementAndGet();
    }

    /** A {@code min_ts} query refreshes the primary; any other goes to the less busy copy. */
    @Override
    public Lanes searchLanes(Query query) {
        visibility.refreshThrough(query.minTs());
        int copyIndex =
                visibility.getVisibleTs(1) >= query.minTs() && inFlightCounts.get(1) <= inFlightCounts.get(0) ? 1 : 0;
        inFlightCounts.incrementAndGet(copyIndex);
        try {
            return searchCopy(copyIndex, query);
        } finally {
            inFlightCounts.decrementAndGet(copyIndex);
        }
    }

    private Lanes searchCopy(int copyIndex, Query query) {
        long visibleTs = visibility.getVisibleTs(copyIndex);
        boolean hasKeywordLane = query.mode() != SearchMode.VECTOR;
        boolean hasVectorLane = query.mode() != SearchMode.KEYWORD;
        String body = (hasKeywordLane
                        ? OpenSearchRequests.formatLane(requests.createKeywordQuery(query), query.depth(), "_local")
                        : "")
                + (hasVectorLane
                        ? OpenSearchRequests.formatLane(requests.createVectorQuery(query), query.depth(), "_local")
                        : "");
        String path = INDEX_PATH + "/_msearch?filter_path=responses.status,responses.error,"
                + "responses.hits.hits.fields,responses.hits.hits._score";
        JsonNode responses =
                nodes.get(copyIndex).sendRequest("POST", path, body).path("responses");
        List<Match> vector = hasVectorLane ? parseMatches(responses.get(responses.size() - 1)) : List.of();
        return new Lanes(
                visibleTs,
                copyIndex,
                hasKeywordLane ? parseMatches(responses.get(0)) : List.of(),
                vector.stream()
                        .map(match -> new Match(match.number(), requests.toCosine(match.score())))
                        .toList());
    }

    private static List<Match> parseMatches(JsonNode response) {
        if (response.has("error")) {
            throw PeerEngine.createRefusal(
                    "search_failed", response.get("error").toString(), null);
        }
        // The marker document has no number, and an exact search can return it.
        return response.at("/hits/hits")
                .valueStream()
                .filter(hit -> hit.has("fields"))
                .map(hit -> new Match(
                        hit.get("fields").get("number").get(0).intValue(),
                        hit.get("_score").floatValue()))
                .toList();
    }

    @Override
    public Map<Integer, String> fetchTexts(int copyIndex, List<Integer> numbers) {
        String path = INDEX_PATH + "/_mget?realtime=false&preference=_local&filter_path=docs._id,docs._source";
        String body = Json.MAPPER.writeValueAsString(
                Map.of("ids", numbers.stream().map(String::valueOf).toList()));
        Map<Integer, String> texts = new HashMap<>();
        for (JsonNode document :
                nodes.get(copyIndex).sendRequest("POST", path, body).path("docs")) {
            if (document.has("_source")) {
                texts.put(
                        document.get("_id").asInt(),
                        document.at("/_source/text").stringValue());
            }
        }
        return texts;
    }

    @Override
    public ClusterStatus getStatus() {
        String path = INDEX_PATH + "/_stats/merge,segments?filter_path=_all.primaries.merges.total,"
                + "_all.primaries.segments.count";
        JsonNode statistics = getPrimary().sendRequest("GET", path, "").at("/_all/primaries");
        return new ClusterStatus(
                0,
                0,
                0,
                statistics.at("/segments/count").asLong(0),
                statistics.at("/merges/total").asLong(0),
                0);
    }

    @Override
    public int getMaxEffort() {
        return MAX_EFFORT;
    }

    @Override
    public void close() {
        visibility.close();
        client.shutdownNow();
    }
}
