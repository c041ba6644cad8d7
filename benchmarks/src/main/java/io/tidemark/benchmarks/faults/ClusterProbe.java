package io.tidemark.benchmarks.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Observes a cluster through {@code /v1/status}, {@code /readyz} and the nodes' logs. */
public final class ClusterProbe implements AutoCloseable {
    private static final Pattern LEADER_LINE = Pattern.compile("Leading (\\S+) in term (\\d+)");
    private static final Pattern JOIN_LINE = Pattern.compile("(?:Leading|Following) (\\S+) in term");
    private static final int PROBE_TIMEOUT_MS = 1_000;

    private final ManagedCluster cluster;
    private final TidemarkClient client;

    private record Leader(String nodeName, long term) {}

    public ClusterProbe(ManagedCluster cluster) {
        this.cluster = cluster;
        // Broker faults hit the first one, where a probe would hang.
        this.client = new TidemarkClient(List.of(cluster.getBrokers().getLast()), ClientOptions.DEFAULT);
    }

    /** Returns the name of the node that led each Raft group in its highest term. */
    public Map<String, String> findLeaders() {
        Map<String, Leader> leaders = new HashMap<>();
        for (String name : cluster.listNodeNames("log")) {
            LEADER_LINE
                    .matcher(readLog(name))
                    .results()
                    .forEach(line -> leaders.merge(
                            line.group(1),
                            new Leader(name, Long.parseLong(line.group(2))),
                            (left, right) -> left.term() > right.term() ? left : right));
        }
        return leaders.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().nodeName()));
    }

    String findNode(Target target) {
        Map<String, String> leaders = findLeaders();
        return switch (target) {
            case CONTROLLER_LEADER -> Objects.requireNonNull(leaders.get("controller"));
            case SHARD_LEADER -> Objects.requireNonNull(leaders.get("log-0"));
            case LOG_FOLLOWER ->
                Collections.min(
                        cluster.listNodeNames("log"),
                        Comparator.comparingInt(name -> Collections.frequency(leaders.values(), name)));
            case INDEXER, CLUSTER -> "indexer-0";
            case KEYWORD_READER -> "keyword-reader-0";
            case VECTOR_READER -> "vector-reader-0";
            case BROKER -> "broker-0";
        };
    }

    long getLatestTs() {
        return client.getStatusJson().required("latest_ts").longValue();
    }

    /**
     * Returns true if the node does its job again: a broker is ready, a reader serves every partition at {@code
     * minimumTs}, a log node has caught up in every Raft group since its start, and any node sends heartbeats.
     */
    boolean hasRejoined(String name, long minimumTs) {
        List<String> roles = cluster.getNode(name).roles();
        if (!cluster.isAlive(name)) {
            throw new IllegalStateException(name + " has exited; see " + cluster.getLogFile(name));
        }
        if (roles.contains("broker")) {
            return isReady(
                    cluster.getBrokers().get(cluster.listNodeNames("broker").indexOf(name)));
        }
        if (roles.contains("log") && countJoinedGroups(name) < findLeaders().size()) {
            return false;
        }
        boolean isReader = roles.getFirst().endsWith("-reader");
        return matchesStatus(status -> status.required("nodes")
                .valueStream()
                .filter(node -> node.required("name").stringValue().equals(name))
                .anyMatch(node -> node.required("alive").booleanValue()
                        && (!isReader || servesAllPartitions(status, node, minimumTs))));
    }

    private static boolean servesAllPartitions(JsonNode status, JsonNode node, long minimumTs) {
        return node.required("served_partition_count").equals(status.required("partition_count"))
                && node.required("applied_ts").longValue() >= minimumTs;
    }

    boolean hasFlushed(long minimumTs) {
        return matchesStatus(status -> status.required("partitions")
                .valueStream()
                .allMatch(partition -> partition.required("flushed_ts").longValue() >= minimumTs));
    }

    private boolean matchesStatus(Predicate<JsonNode> condition) {
        try {
            return condition.test(client.getStatusJson());
        } catch (TidemarkClientException _) {
            return false;
        }
    }

    private long countJoinedGroups(String name) {
        String log = readLog(name);
        int startOffset = log.lastIndexOf(
                "Starting " + name + " with pid " + cluster.getNode(name).pid());
        return startOffset < 0
                ? 0
                : JOIN_LINE
                        .matcher(log.substring(startOffset))
                        .results()
                        .map(line -> line.group(1))
                        .distinct()
                        .count();
    }

    private static boolean isReady(URI broker) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) broker.resolve("/readyz").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(PROBE_TIMEOUT_MS);
            connection.setReadTimeout(PROBE_TIMEOUT_MS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException _) {
            return false;
        }
    }

    private String readLog(String name) {
        try {
            return new String(Files.readAllBytes(cluster.getLogFile(name)), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
