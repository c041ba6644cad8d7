package io.tidemark.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.api.cluster.Role;
import io.tidemark.cli.Main;
import io.tidemark.cli.node.HeapTrimmer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    private static final int CORES_PER_EVENT_LOOP = 16;
    private static final String HOST = "127.0.0.1";

    static List<NodePlan> planNodes(LocalCluster.Options options) throws IOException {
        ShardCountCheck.checkShardCount(options, computeHeapMebibytes(Role.LOG));
        ClusterLayout layout = new ClusterLayout(options.dataDirectory(), options.partitionCount());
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
            if (!ClusterLayout.isPortFree(httpPort)) {
                throw new IOException("Port " + httpPort + " is in use; pass another --port, or --port 0");
            }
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

        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-Xmx" + computeHeapMebibytes(mainRole) + "m");
        int processorCount = computeProcessorCount(mainRole);
        command.add("-XX:ActiveProcessorCount=" + processorCount);
        command.add("-Dio.grpc.netty.shaded.io.netty.eventLoopThreads="
                + Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP));
        if (!needsOptimizingCompiler(mainRole)) {
            command.add("-XX:TieredStopAtLevel=1");
        } else {
            // The default lets one restarted reader's JIT take three of eight cores from the nodes that carry its load.
            command.add("-XX:CICompilerCount=" + Math.max(2, processorCount / 2));
        }
        List<String> inheritedOptions = ManagementFactory.getRuntimeMXBean().getInputArguments();
        // A heap size from the user may be too small for these.
        if (inheritedOptions.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
            command.add("-Xms" + HeapTrimmer.MAX_UNTRIMMED_BYTES);
            if (needsLargeRegions(mainRole)) {
                command.addAll(List.of("-XX:G1HeapRegionSize=8m", "-XX:MaxTenuringThreshold=2"));
            }
        }
        command.addAll(inheritedOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName(), "node"));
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
        settings.forEach((key, value) -> command.add("--set=" + key + "=" + value));
        String scheme = options.credentials() == null ? "http://" : "https://";
        URI url = mainRole == Role.BROKER ? URI.create(scheme + HOST + ":" + httpPort) : null;
        return new NodePlan(name, roleNames, dataDirectory, command, url);
    }

    private static String formatName(Role role, int index) {
        return role.getWireName() + "-" + index;
    }

    /**
     * In small regions, a reader's 2 MiB buffers are humongous and start a marking cycle every few seconds. A small heap
     * cannot afford large regions: it runs out of memory on the largest writes.
     */
    private static boolean needsLargeRegions(Role role) {
        return (role == Role.KEYWORD_READER || role == Role.VECTOR_READER) && computeHeapMebibytes(role) >= 1024;
    }

    /**
     * Readers need C2 for the Vector API. A log node runs much code rarely, so C2 takes minutes to pay off; and on a
     * small machine, compiling in every JVM leaves no CPU for requests.
     */
    private static boolean needsOptimizingCompiler(Role role) {
        return switch (role) {
            case KEYWORD_READER, VECTOR_READER -> true;
            case BROKER, INDEXER -> Runtime.getRuntime().availableProcessors() >= 4;
            case CONTROLLER, LOG -> false;
        };
    }

    /**
     * Thread pools that were each sized for the whole machine would spend their time on wake-ups, and the vector lane
     * would form smaller batches.
     */
    private static int computeProcessorCount(Role role) {
        int divisor = switch (role) {
            case CONTROLLER, LOG, BROKER -> 8;
            case INDEXER -> 4;
            case KEYWORD_READER, VECTOR_READER -> 2;
        };
        // With one thread, a cold broker collapses under load.
        return Math.max(2, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), divisor));
    }

    /** The nodes share one machine, and the page cache needs the rest of its memory for segments. */
    private static long computeHeapMebibytes(Role role) {
        long memoryMebibytes =
                ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize() >> 20;
        return role == Role.INDEXER
                ? Math.clamp(memoryMebibytes / 8, 768, 8192)
                : Math.clamp(memoryMebibytes / 20, 448, 2048);
    }
}
