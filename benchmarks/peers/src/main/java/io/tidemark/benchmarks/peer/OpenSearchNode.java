package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One OpenSearch process on loopback, and requests to it. Node 0 is the cluster manager. */
record OpenSearchNode(HttpClient client, int firstPort, int index) {
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    /** @param isPinned false for the load, which may use every core */
    void startProcess(ServerProcesses processes, Path home, Path directory, int heapMebibytes, boolean isPinned)
            throws IOException {
        Path configuration = Files.createDirectories(directory.resolve("config"));
        Files.writeString(
                configuration.resolve("log4j2.properties"), Files.readString(home.resolve("config/log4j2.properties")));
        Files.write(
                configuration.resolve("jvm.options"),
                Files.readAllLines(home.resolve("config/jvm.options")).stream()
                        .filter(line -> !line.matches(".*(Xlog|-Xm[sx]|HeapDump).*"))
                        .toList());
        Files.writeString(configuration.resolve("opensearch.yml"), """
                node.name: node-%d
                node.roles: [%s]
                network.host: 127.0.0.1
                http.port: %d
                transport.port: %d
                discovery.seed_hosts: ["127.0.0.1:%d"]
                cluster.initial_cluster_manager_nodes: [node-0]
                path.data: %s
                path.logs: %s
                http.compression: false
                # A check that spans the pause between two runs would time out, and remove the replica.
                monitor.fs.health.enabled: false
                cluster.routing.allocation.disk.threshold_enabled: false
                indices.recovery.max_bytes_per_sec: 0
                indices.memory.index_buffer_size: 30%%
                indices.query.bool.max_clause_count: 16384
                """.formatted(
                        index,
                        index == 0 ? "cluster_manager, data" : "data",
                        getHttpPort(),
                        getHttpPort() + 1,
                        firstPort + 1,
                        directory.resolve("data"),
                        directory.resolve("logs")));
        Path temporaryDirectory = Files.createDirectories(directory.resolve("tmp"));
        processes.grantDirectory(directory);
        String javaOptions = "-Xms%dm -Xmx%dm -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch";
        processes.startServer(
                List.of("bash", home.resolve("bin/opensearch").toString()),
                Map.of(
                        "OPENSEARCH_JAVA_HOME", System.getProperty("java.home"),
                        "OPENSEARCH_PATH_CONF", configuration.toString(),
                        "OPENSEARCH_TMPDIR", temporaryDirectory.toString(),
                        "OPENSEARCH_JAVA_OPTS", javaOptions.replace("%d", Integer.toString(heapMebibytes))),
                isPinned);
    }

    private int getHttpPort() {
        return firstPort + 2 * index;
    }

    /** @param conditions parameters of {@code _cluster/health} */
    void waitForHealth(ServerProcesses processes, String conditions) {
        ManagedCluster.waitUntil("OpenSearch health " + conditions, STARTUP_TIMEOUT, () -> {
            processes.checkServersAlive();
            try {
                sendRequest("GET", "/_cluster/health?timeout=1s&" + conditions, "");
                return true;
            } catch (TidemarkClientException _) {
                return false;
            }
        });
    }

    JsonNode sendRequest(String method, String path, String body) {
        return sendRequest(method, path, body, REQUEST_TIMEOUT);
    }

    JsonNode sendRequest(String method, String path, String body, Duration timeout) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getHttpPort() + path))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body.getBytes(StandardCharsets.UTF_8)))
                .timeout(timeout)
                .build();
        try {
            HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
            JsonNode json = Json.MAPPER.readTree(response.body());
            if (response.statusCode() >= 300) {
                throw PeerEngine.createRefusal("http_" + response.statusCode(), path + ": " + json, null);
            }
            return json;
        } catch (IOException e) {
            throw PeerEngine.createRefusal("no_response", path + ": " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw PeerEngine.createRefusal("interrupted", path, e);
        }
    }
}
