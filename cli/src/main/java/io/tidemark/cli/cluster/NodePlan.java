package io.tidemark.cli.cluster;

import io.tidemark.api.cluster.Role;
import io.tidemark.server.JvmOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The command line of one node of a local cluster. {@code url} is set for a broker. */
record NodePlan(
        String name,
        List<String> roles,
        Path dataDirectory,
        List<String> command,
        @Nullable URI url) {
    private static final String HOST = "127.0.0.1";

    static List<NodePlan> planNodes(LocalCluster.Options options) throws IOException {
        ShardCountCheck.checkShardCount(
                options, JvmOptions.forThisMachine(Set.of(Role.LOG), true).computeMaxHeapMebibytes());
        ClusterLayout layout = new ClusterLayout(options.dataDirectory(), options.partitionCount(), false);
        List<NodePlan> plans = new ArrayList<>();
        for (int index = 0; index < options.logNodeCount(); index++) {
            plans.add(
                    index < LocalCluster.CONTROLLER_COUNT
                            ? planNode(options, layout, index, 0, Role.CONTROLLER, Role.LOG)
                            : planNode(options, layout, index, 0, Role.LOG));
        }
        plans.add(planNode(options, layout, 0, 0, Role.INDEXER));
        for (int index = 0; index < options.replicaCount(); index++) {
            plans.add(planNode(options, layout, index, 0, Role.KEYWORD_READER));
            plans.add(planNode(options, layout, index, 0, Role.VECTOR_READER));
            int httpPort = options.port() == 0 ? layout.allocatePort() : options.port() + index;
            ClusterLayout.checkHttpPortFree(httpPort);
            plans.add(planNode(options, layout, index, httpPort, Role.BROKER));
        }
        layout.saveLayout();
        return plans;
    }

    private static NodePlan planNode(
            LocalCluster.Options options, ClusterLayout layout, int index, int httpPort, Role... roles) {
        Role mainRole = roles[roles.length - 1];
        String name = formatName(mainRole, index);
        Path dataDirectory = options.dataDirectory().resolve("nodes").resolve(name);
        List<String> roleNames = List.of(roles).stream().map(Role::getWireName).toList();
        List<String> controllers = IntStream.range(0, LocalCluster.CONTROLLER_COUNT)
                .mapToObj(logIndex -> HOST + ":" + layout.getRpcPort(formatName(Role.LOG, logIndex)))
                .toList();

        List<String> inheritedOptions = ManagementFactory.getRuntimeMXBean().getInputArguments();
        List<String> command = new ArrayList<>(
                listJavaCommand(JvmOptions.forThisMachine(Set.of(roles), true).listOptions(inheritedOptions)));
        command.add("node");
        command.add("--name=" + name);
        command.add("--roles=" + String.join(",", roleNames));
        command.add("--shared-cores");
        command.add("--rpc-port=" + layout.getRpcPort(name));
        command.add("--controllers=" + String.join(",", controllers));
        command.add("--data-directory=" + dataDirectory);
        command.add("--object-store=" + options.dataDirectory().resolve("objects"));
        command.add("--partitions=" + options.partitionCount());
        if (mainRole == Role.BROKER) {
            command.add("--port=" + httpPort);
        }
        if (options.credentials() != null) {
            command.add("--credentials=" + options.credentials());
        }
        TreeMap<String, String> settings = new TreeMap<>(options.settings());
        settings.putIfAbsent("replica_count", Integer.toString(options.replicaCount()));
        if (options.logNodeCount() > LocalCluster.CONTROLLER_COUNT) {
            settings.putIfAbsent("initial_log_node_count", Integer.toString(options.logNodeCount()));
        }
        settings.forEach((key, value) -> command.add("--set=" + key + "=" + value));
        String scheme = options.credentials() == null ? "http://" : "https://";
        URI url = mainRole == Role.BROKER ? URI.create(scheme + HOST + ":" + httpPort) : null;
        return new NodePlan(name, roleNames, dataDirectory, command, url);
    }

    /** Returns the command that runs the CLI with {@code leadingOptions} and then this JVM's options. */
    static List<String> listJavaCommand(List<String> leadingOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(leadingOptions);
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), "io.tidemark.cli.Main"));
        return command;
    }

    private static String formatName(Role role, int index) {
        return role.getWireName() + "-" + index;
    }
}
