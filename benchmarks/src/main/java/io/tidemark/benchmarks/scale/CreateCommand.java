package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "create",
        description = "Creates the collections. Run it once, before the load.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CreateCommand implements Runnable {
    private static final int WAVE_GROWTH_DIVISOR = 8;
    private static final int MAX_PARALLELISM = 512;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private WorkloadOptions options;

    @Option(names = "--documents-per-partition", paramLabel = "N", description = "The sizing rule for collections.")
    private int documentsPerPartition = TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION;

    /** Collections get partitions in order of creation, so only those of similar size are created concurrently. */
    @Override
    public void run() {
        List<Workload.CollectionLine> collections = options.createWorkload(0).listCollections();
        try (TidemarkClient client = brokers.createClient(ClientOptions.DEFAULT)) {
            int clusterPartitionCount =
                    client.getStatusJson().required("partition_count").asInt();
            for (int start = 0, end; start < collections.size(); start = end) {
                end = Math.min(
                        collections.size(), start + Math.max(options.getTenantsPerRank(), start / WAVE_GROWTH_DIVISOR));
                try (BoundedExecutor executor = new BoundedExecutor(MAX_PARALLELISM)) {
                    for (Workload.CollectionLine line : collections.subList(start, end)) {
                        int partitionCount = Math.clamp(
                                TidemarkEngine.computePartitionCount(
                                        line.expectedDocumentCount(), documentsPerPartition),
                                1,
                                clusterPartitionCount);
                        executor.submitTask(() -> client.createCollection(
                                line.collection(), TidemarkEngine.SETTINGS.withPartitions(partitionCount)));
                    }
                }
            }
        }
    }
}
