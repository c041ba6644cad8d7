package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A controller and a broker, as real processes on loopback addresses other than 127.0.0.1. */
class NodeAddressTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private String javaOptions = "";

    @AfterEach
    void killNodes() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void nodesAcceptEverySpellingOfAnIpv6Address() throws IOException {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "IPv6 is disabled");
        List<Integer> ports = findFreePorts();
        startNode("controller", "0:0:0:0:0:0:0:1", ports.get(0), "--controllers=[::1]:" + ports.get(0));
        startNode("broker", "[::1]", ports.get(1), "--controllers=[0::1]:" + ports.get(0), "--port=" + ports.get(2));

        try (TidemarkClient client = new TidemarkClient(List.of(URI.create("http://[::1]:" + ports.get(2))))) {
            awaitController(client);
            assertThat(client.getStatusJson().toString()).contains("[::1]:" + ports.get(1));
        }
    }

    @Test
    void aNodeIsFoundAtItsNewIpAddress() throws Exception {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 controller.test\n");
        // These stand for the default caching of the JVM and of gRPC, stretched beyond the test's timeout.
        javaOptions =
                "-Djdk.net.hosts.file=" + hostsFile + " -Dsun.net.inetaddr.ttl=3600 -Dnetworkaddress.cache.ttl=3600";
        List<Integer> ports = findFreePorts();
        String controllers = "--controllers=controller.test:" + ports.get(0);
        Process controller = startNode("controller", "controller.test", ports.get(0), controllers);
        startNode("broker", "127.0.0.1", ports.get(1), controllers, "--port=" + ports.get(2));

        try (TidemarkClient client = new TidemarkClient(List.of(URI.create("http://127.0.0.1:" + ports.get(2))))) {
            awaitController(client);
            controller.destroyForcibly().waitFor();
            Files.writeString(hostsFile, "127.0.0.3 controller.test\n");
            startNode("controller", "controller.test", ports.get(0), controllers);

            awaitController(client);
        }
    }

    private static void awaitController(TidemarkClient client) {
        await().atMost(TIMEOUT)
                .ignoreException(TidemarkClientException.class)
                .untilAsserted(
                        () -> assertThat(client.getStatusJson().get("latest_ts").asLong())
                                .isPositive());
    }

    private Process startNode(String role, String host, int rpcPort, String... options) throws IOException {
        Path launcher = TestLauncher.writeScript(Files.createTempDirectory(directory, role));
        List<String> command = new ArrayList<>(List.of(
                launcher.toString(),
                "node",
                "--roles=" + role,
                "--host=" + host,
                "--rpc-port=" + rpcPort,
                "--data-directory=" + directory.resolve(role)));
        command.addAll(List.of(options));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(launcher.resolveSibling("output.log").toFile());
        builder.environment().put("JDK_JAVA_OPTIONS", "-Xmx256m -XX:TieredStopAtLevel=1 " + javaOptions);
        processes.add(builder.start());
        return processes.getLast();
    }

    private static List<Integer> findFreePorts() throws IOException {
        return List.of(ReservedPorts.reservePort(), ReservedPorts.reservePort(), ReservedPorts.reservePort());
    }
}
