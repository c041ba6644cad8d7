package io.tidemark.cli.cluster;

import io.tidemark.api.cluster.Role;
import io.tidemark.node.LogShardCapacity;
import io.tidemark.node.Settings;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.stream.IntStream;

/** Refuses a {@code log_shard_count} that the log nodes of a local cluster have no memory for. */
final class ShardCountCheck {
    private static final int MEMBERS_PER_SHARD = 3;

    private ShardCountCheck() {}

    static void checkShardCount(LocalCluster.Options options, long defaultHeapMebibytes) {
        boolean isHeapInherited = ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .anyMatch(option -> option.startsWith("-Xmx") || option.startsWith("-XX:MaxHeapSize="));
        long heapBytes = isHeapInherited ? Runtime.getRuntime().maxMemory() : defaultHeapMebibytes << 20;
        int maxShardCount = IntStream.range(0, options.logNodeCount())
                        .map(index -> LogShardCapacity.computeMaxShardCount(
                                heapBytes,
                                index < LocalCluster.CONTROLLER_COUNT
                                        ? Set.of(Role.CONTROLLER, Role.LOG)
                                        : Set.of(Role.LOG)))
                        .sum()
                / MEMBERS_PER_SHARD;
        int shardCount = Settings.parseOverrides(options.settings()).logShardCount();
        if (shardCount > maxShardCount) {
            throw new IllegalArgumentException("log_shard_count is " + shardCount + ", but log nodes with a heap of "
                    + (heapBytes >> 20) + " MiB have memory for " + maxShardCount + " shards. "
                    + LogShardCapacity.ADVICE
                    + "; raise it in TIDEMARK_JAVA_OPTS");
        }
    }
}
