package io.tidemark.cli.cluster;

import io.tidemark.api.Limits;
import io.tidemark.client.ClientOptions;
import io.tidemark.node.Settings;
import io.tidemark.platform.ChildProcesses;
import io.tidemark.security.NodeCredentials;
import io.tidemark.server.DataDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Starts the nodes of a cluster as child processes, and kills them when it is closed or the JVM exits. */
public final class LocalCluster implements AutoCloseable {
    public static final int CONTROLLER_COUNT = 3;
    static final String LOG_DIRECTORY = "logs";
    static final String DESCRIPTOR_NAME = "cluster.json";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(15);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    /**
     * @param port the first broker's port, or 0 for free ports
     * @param credentials the nodes' credentials directory, or null for neither TLS nor API keys
     */
    public record Options(
            Path dataDirectory,
            int port,
            int partitionCount,
            int replicaCount,
            int logNodeCount,
            Map<String, String> settings,
            @Nullable Path credentials) {
        public Options(
                Path dataDirectory,
                int port,
                int partitionCount,
                int replicaCount,
                int logNodeCount,
                Map<String, String> settings) {
            this(dataDirectory, port, partitionCount, replicaCount, logNodeCount, settings, null);
        }

        public Options {
            credentials = credentials == null ? null : credentials.toAbsolutePath();
            dataDirectory = dataDirectory.toAbsolutePath();
            settings = Map.copyOf(settings);
            checkRange("--replicas", replicaCount, 1, 16);
            checkRange("--log-nodes", logNodeCount, CONTROLLER_COUNT, 16);
            checkRange("--port", port, 0, 65_536 - replicaCount);
            checkRange("--partitions", partitionCount, 1, Limits.MAX_PARTITION_COUNT);
            Settings _ = Settings.parseOverrides(settings);
        }

        static void checkRange(String name, int value, int minimum, int maximum) {
            if (value < minimum || value > maximum) {
                throw new IllegalArgumentException(
                        name + " must be from " + minimum + " to " + maximum + ", but is " + value);
            }
        }
    }

    /** The content of {@code cluster.json}. */
    public record Descriptor(List<URI> brokers, List<Node> nodes) {}

    public record Node(String name, List<String> roles, long pid, List<String> command, String dataDirectory) {}

    private final Path dataDirectory;
    private final DataDirectory lock;
    private final List<NodePlan> plans = new ArrayList<>();
    private final List<Process> processes = new ArrayList<>();
    private final List<StartupLog> logs = new ArrayList<>();
    private volatile boolean isClosed;

    private LocalCluster(Path dataDirectory) throws IOException {
        this.dataDirectory = dataDirectory;
        this.lock = DataDirectory.lockDirectory(dataDirectory);
    }

    /** Returns once every broker is ready and {@code cluster.json} is written. */
    public static LocalCluster start(Options options) throws IOException, InterruptedException {
        return start(options, System::nanoTime);
    }

    /** @param nanoClock times the progress reports */
    public static LocalCluster start(Options options, LongSupplier nanoClock) throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(options.dataDirectory());
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::killNodes));
        try {
            SSLContext tlsContext = options.credentials() == null
                    ? null
                    : ClientOptions.DEFAULT
                            .withCaFile(NodeCredentials.getAuthorityPath(options.credentials()))
                            .sslContext();
            Path descriptorPath = options.dataDirectory().resolve(DESCRIPTOR_NAME);
            Files.deleteIfExists(descriptorPath);
            cluster.startNodes(NodePlan.planNodes(options));
            cluster.waitUntilReady(tlsContext, nanoClock);
            JsonFiles.writeAtomically(descriptorPath, cluster.getDescriptor());
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    public List<URI> getBrokers() {
        return plans.stream().map(NodePlan::url).filter(Objects::nonNull).toList();
    }

    public Descriptor getDescriptor() {
        List<Node> nodes = new ArrayList<>();
        for (int index = 0; index < plans.size(); index++) {
            NodePlan plan = plans.get(index);
            nodes.add(new Node(
                    plan.name(),
                    plan.roles(),
                    processes.get(index).pid(),
                    plan.command(),
                    plan.dataDirectory().toString()));
        }
        return new Descriptor(getBrokers(), nodes);
    }

    private synchronized void startNodes(List<NodePlan> nodePlans) throws IOException {
        if (isClosed) {
            throw new IOException("The cluster was stopped while it was starting");
        }
        Files.createDirectories(dataDirectory.resolve(LOG_DIRECTORY));
        for (NodePlan plan : nodePlans) {
            StartupLog log = new StartupLog(dataDirectory.resolve(LOG_DIRECTORY).resolve(plan.name() + ".log"));
            processes.add(new ProcessBuilder(plan.command())
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(log.getPath().toFile()))
                    .start());
            plans.add(plan);
            logs.add(log);
        }
    }

    /** Has no timeout: a migration or a repair can take any time, and the other partitions serve meanwhile. */
    private void waitUntilReady(@Nullable SSLContext tlsContext, LongSupplier nanoClock)
            throws IOException, InterruptedException {
        long nextReportNanos = nanoClock.getAsLong() + REPORT_INTERVAL.toNanos();
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        try (HttpClient client = (tlsContext == null ? builder : builder.sslContext(tlsContext)).build()) {
            for (URI broker : getBrokers()) {
                // A broker can be ready without the indexer or a second replica.
                while (!logs.stream().allMatch(StartupLog::isRunning) || !isReady(client, broker)) {
                    Thread.sleep(POLL_INTERVAL);
                    checkProcesses();
                    if (nanoClock.getAsLong() - nextReportNanos > 0) {
                        nextReportNanos = nanoClock.getAsLong() + REPORT_INTERVAL.toNanos();
                        reportProblems();
                    }
                }
            }
        }
    }

    private static boolean isReady(HttpClient client, URI broker) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(broker.resolve("/readyz"))
                .timeout(PROBE_TIMEOUT)
                .build();
        try {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException notListening) {
            return false;
        }
    }

    private void checkProcesses() throws IOException {
        for (int index = 0; index < plans.size(); index++) {
            String name = plans.get(index).name();
            StartupLog log = logs.get(index);
            boolean isAlive = processes.get(index).isAlive();
            log.readNewLines();
            if (!isAlive) {
                throw new IOException(describeExit(index) + log.formatLastLines());
            }
            if (log.findFormatProblem() != null) {
                throw new IOException(name + " cannot read the data in " + dataDirectory
                        + "; use the release that wrote it, and see CHANGELOG.md\n  " + log.findFormatProblem());
            }
        }
    }

    /** Passes one message to {@code listener} for each node that exits before the cluster stops. */
    public void reportExits(Consumer<String> listener) {
        IntStream.range(0, processes.size()).forEach(index -> {
            var _ = processes.get(index).onExit().thenRun(() -> {
                if (!isClosed) {
                    listener.accept(describeExit(index));
                }
            });
        });
    }

    private String describeExit(int index) {
        return plans.get(index).name() + " exited with status "
                + processes.get(index).exitValue() + "; see " + logs.get(index).getPath();
    }

    private void reportProblems() {
        System.err.println("Waiting for the cluster; node logs are in " + dataDirectory.resolve(LOG_DIRECTORY));
        for (int index = 0; index < plans.size(); index++) {
            String problem = logs.get(index).takeLatestProblem();
            if (problem != null) {
                System.err.println("  " + plans.get(index).name() + ": " + problem);
            }
        }
    }

    /** Nodes are crash-only, and SIGKILL also ends a paused one. */
    private synchronized void killNodes() {
        isClosed = true;
        ChildProcesses.killProcesses(processes);
    }

    @Override
    public void close() throws IOException {
        killNodes();
        lock.close();
    }
}
