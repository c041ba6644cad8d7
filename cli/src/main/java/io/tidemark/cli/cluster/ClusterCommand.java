package io.tidemark.cli.cluster;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark cluster}. */
@Command(name = "cluster", description = "Runs a whole cluster on this machine.")
public final class ClusterCommand {
    @Command(name = "up", description = "Starts every node as its own process on loopback, and runs until SIGTERM.")
    int startCluster(
            @Option(
                            names = "--data-directory",
                            required = true,
                            paramLabel = "DIR",
                            description = "Created, or reopened with its data.")
                    Path dataDirectory,
            @Option(
                            names = "--port",
                            defaultValue = "7700",
                            paramLabel = "PORT",
                            description = "The first broker's port; 0 picks free ports. Default: 7700.")
                    int port,
            @Option(
                            names = "--partitions",
                            defaultValue = "8",
                            paramLabel = "COUNT",
                            description = "Fixed when DIR is created. Default: 8.")
                    int partitionCount,
            @Option(
                            names = "--replicas",
                            defaultValue = "2",
                            paramLabel = "COUNT",
                            description = "Readers in each lane, and brokers. Default: 2.")
                    int replicaCount,
            @Option(
                            names = "--log-nodes",
                            defaultValue = "3",
                            paramLabel = "COUNT",
                            description = "Log nodes; the first three are also the controller. Default: 3.")
                    int logNodeCount,
            @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; see docs/configuration.md.")
                    @Nullable
                    Map<String, String> settings,
            @Option(
                            names = "--credentials",
                            paramLabel = "DIR",
                            description =
                                    "The directory 'node' of `tidemark credentials create`; turns on TLS and API keys.")
                    @Nullable
                    Path credentials)
            throws Exception {
        LocalCluster.Options options = new LocalCluster.Options(
                dataDirectory,
                port,
                partitionCount,
                replicaCount,
                logNodeCount,
                settings == null ? new HashMap<>() : settings,
                credentials);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            System.out.println("Tidemark is serving at " + cluster.getBrokers() + "; node logs are in "
                    + dataDirectory.resolve(LocalCluster.LOG_DIRECTORY));
            cluster.reportExits(System.err::println);
            Thread.currentThread().join();
        }
        return 0;
    }
}
