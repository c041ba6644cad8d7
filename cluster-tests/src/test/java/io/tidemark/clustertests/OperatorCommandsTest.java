package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with six log nodes whose start took 11 minutes by its clock, and whose second broker was removed. */
class OperatorCommandsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static LocalCluster.Node removedBroker;
    private static TidemarkClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        AtomicInteger readCount = new AtomicInteger();
        cluster = LocalCluster.start(
                new LocalCluster.Options(directory.resolve("cluster"), 0, 1, 2, 6, Map.of()),
                () -> readCount.incrementAndGet() <= 2
                        ? 0
                        : Duration.ofMinutes(11).toNanos());
        client = TestClients.createRetryingClient(List.of(cluster.getBrokers().getFirst()));
        removedBroker = cluster.getDescriptor().nodes().getLast();
        ProcessHandle process = ProcessHandle.of(removedBroker.pid()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void everyLogNodeHasAShard() {
        assertThat(client.getStatusJson().required("nodes_without_raft_group")).isEmpty();
    }

    @Test
    void aDrainedBrokerDoesNotDelayWaitHealthy() {
        CommandResult.runCommand(cluster.getBrokers().getFirst(), "drain", removedBroker.name())
                .requireSuccess();
        CommandResult.runCommand(cluster.getBrokers().getFirst(), "wait-healthy", "--timeout-seconds=120")
                .requireSuccess();
    }

    @Test
    void aBrokerStartsWhileItsIndexerWaitsForTheStore() throws Exception {
        try (Socket refusingSocket = new Socket();
                TidemarkClient restarted =
                        new TidemarkClient(List.of(cluster.getBrokers().getLast()))) {
            refusingSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Process process = startRemovedBroker(
                    Map.of(
                            "AWS_ENDPOINT_URL",
                            "http://127.0.0.1:" + refusingSocket.getLocalPort(),
                            "AWS_REGION",
                            "us-east-1",
                            "AWS_ACCESS_KEY_ID",
                            "test",
                            "AWS_SECRET_ACCESS_KEY",
                            "test"),
                    "--roles=indexer,broker",
                    "--object-store=s3://tidemark/test");
            try {
                await().atMost(TIMEOUT)
                        .ignoreException(TidemarkClientException.class)
                        .untilAsserted(restarted::getStatusJson);
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aBrokerRefusesADiskWithALogShard() throws Exception {
        Path disk = directory.resolve("log-disk");
        Path segment = Files.createFile(Files.createDirectories(disk.resolve("raft/log-0/group/current"))
                .resolve("log_inprogress_0"));
        Process process = startRemovedBroker(Map.of(), "--data-directory=" + disk);
        try {
            assertThat(process.waitFor(TIMEOUT)).isTrue();
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(directory.resolve("broker.log")).content().contains("holds a log shard");
        assertThat(segment).exists();
    }

    private static Process startRemovedBroker(Map<String, String> environment, String... options) throws IOException {
        List<String> command = new ArrayList<>(removedBroker.command());
        for (String option : options) {
            String prefix = option.substring(0, option.indexOf('=') + 1);
            command.replaceAll(argument -> argument.startsWith(prefix) ? option : argument);
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("broker.log").toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(environment);
        return builder.start();
    }
}
