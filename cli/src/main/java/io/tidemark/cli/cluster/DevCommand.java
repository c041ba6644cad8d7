package io.tidemark.cli.cluster;

import io.tidemark.api.Limits;
import io.tidemark.api.cluster.Role;
import io.tidemark.node.NodeAddresses;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.server.DataDirectory;
import io.tidemark.server.ProcessExit;
import io.tidemark.server.RunningNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code tidemark dev}: two ordinary nodes in this process, because a node serves one lane. The controller and the log are
 * Raft groups of one member. See {@code journal/dev-mode.md}.
 */
@Command(name = "dev", description = "Serves the whole API from one small process, for laptops and CI.")
public final class DevCommand implements Callable<Integer> {
    static final String MAIN_NODE_NAME = "dev";
    private static final String VECTOR_NODE_NAME = "dev-vector";
    private static final String HOST = "127.0.0.1";
    private static final Map<String, String> FIXED_SETTINGS =
            Map.of("replica_count", "1", "initial_log_node_count", "1");
    private static final Map<String, String> DEFAULT_SETTINGS =
            Map.of("log_shard_count", "1", "index_memory_mib", "64");

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description = "Created, or reopened with its data. Default: ${DEFAULT-VALUE}.")
    private Path dataDirectory = Path.of("tidemark-data");

    @Option(names = "--port", paramLabel = "PORT", description = "0 picks a free port. Default: ${DEFAULT-VALUE}.")
    private int port = 7700;

    @Option(
            names = "--partitions",
            paramLabel = "COUNT",
            description = "As DIR was created. Default: ${DEFAULT-VALUE}.")
    private int partitionCount = 8;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; see docs/configuration.md.")
    private Map<String, String> overrides = new HashMap<>();

    @Override
    public Integer call() throws Exception {
        LocalCluster.Options.checkRange("--port", port, 0, 65_535);
        LocalCluster.Options.checkRange("--partitions", partitionCount, 1, Limits.MAX_PARTITION_COUNT);
        Settings settings = parseSettings();
        ClusterLayout.checkHttpPortFree(port);
        dataDirectory = dataDirectory.toAbsolutePath();
        try (DataDirectory _ = DataDirectory.lockDirectory(dataDirectory)) {
            ClusterLayout layout = new ClusterLayout(dataDirectory, partitionCount, true);
            Path descriptorPath = dataDirectory.resolve(LocalCluster.DESCRIPTOR_NAME);
            Files.deleteIfExists(descriptorPath);
            port = port == 0 ? layout.allocatePort() : port;
            List<NodeConfig> configs = List.of(
                    createConfig(
                            layout,
                            settings,
                            MAIN_NODE_NAME,
                            Set.of(Role.CONTROLLER, Role.LOG, Role.INDEXER, Role.KEYWORD_READER, Role.BROKER)),
                    createConfig(layout, settings, VECTOR_NODE_NAME, Set.of(Role.VECTOR_READER)));
            layout.saveLayout();
            OldGenerationLimiter.start();
            List<RunningNode> nodes = startNodes(configs);
            URI url = URI.create("http://" + HOST + ":" + port);
            waitUntilReady(nodes);
            JsonFiles.writeAtomically(descriptorPath, describeProcess(url));
            System.out.println("Tidemark is serving at " + url + "; its data is in " + dataDirectory);
            Thread.currentThread().join();
        }
        return 0;
    }

    private Settings parseSettings() {
        Map<String, String> values = new HashMap<>(DEFAULT_SETTINGS);
        values.putAll(overrides);
        FIXED_SETTINGS.forEach((key, value) -> {
            if (!value.equals(values.computeIfAbsent(key, _ -> value))) {
                throw new IllegalArgumentException(key + " is always " + value + " in `tidemark dev`, but --set has "
                        + values.get(key) + "; use `tidemark cluster up` for replicas");
            }
        });
        return Settings.parseOverrides(values);
    }

    private NodeConfig createConfig(ClusterLayout layout, Settings settings, String name, Set<Role> roles)
            throws IOException {
        int rpcPort = layout.getRpcPort(name);
        if (!ClusterLayout.isPortFree(rpcPort)) {
            throw new IOException("Port " + rpcPort + " is in use, but the data in " + dataDirectory
                    + " names it as an RPC address; stop the program that listens on it");
        }
        return new NodeConfig(
                name,
                roles,
                "",
                HOST,
                rpcPort,
                port,
                Files.createDirectories(dataDirectory.resolve("nodes").resolve(name)),
                List.of(NodeAddresses.formatAddress(HOST, layout.getRpcPort(MAIN_NODE_NAME))),
                dataDirectory.resolve("objects").toString(),
                partitionCount,
                settings);
    }

    /** The nodes start concurrently, because the broker waits for both readers. A failure stops the process. */
    private static List<RunningNode> startNodes(List<NodeConfig> configs) throws IOException {
        ProcessExit.installHandlers();
        List<CompletableFuture<RunningNode>> starts = new ArrayList<>();
        for (NodeConfig config : configs) {
            NodeContext context = new NodeContext(config);
            starts.add(RunningNode.startStandalone(context));
        }
        return starts.stream().map(CompletableFuture::join).toList();
    }

    /** Has no timeout, because a migration or a repair can take any time. */
    private static void waitUntilReady(List<RunningNode> nodes) throws InterruptedException {
        while (!nodes.stream().allMatch(RunningNode::isReady)) {
            Thread.sleep(20);
        }
    }

    private LocalCluster.Descriptor describeProcess(URI url) {
        List<String> command = new ArrayList<>(NodePlan.listJavaCommand(List.of()));
        command.addAll(List.of(
                "dev", "--data-directory=" + dataDirectory, "--port=" + port, "--partitions=" + partitionCount));
        overrides.forEach((key, value) -> command.add("--set=" + key + "=" + value));
        return new LocalCluster.Descriptor(
                List.of(url),
                List.of(new LocalCluster.Node(
                        MAIN_NODE_NAME,
                        Stream.of(Role.values()).map(Role::getWireName).toList(),
                        ProcessHandle.current().pid(),
                        command,
                        dataDirectory.resolve("nodes").toString())));
    }
}
