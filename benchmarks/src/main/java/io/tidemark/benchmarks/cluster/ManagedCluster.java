package io.tidemark.benchmarks.cluster;

import io.tidemark.client.Json;
import io.tidemark.platform.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A {@code tidemark cluster up} process and its nodes, which all end on close or when the JVM exits. Thread-safe. */
public final class ManagedCluster implements AutoCloseable {
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    // Below the ephemeral ranges, so that no outgoing connection takes the port of a stopped node.
    private static final int FIRST_PORT = 8000;
    private static final int END_PORT = 10_000;

    private record Descriptor(List<URI> brokers, List<ClusterNode> nodes) {}

    private final Path directory;
    private final List<String> commandPrefix;
    private final List<Process> processes = new ArrayList<>();
    private final Map<String, ClusterNode> nodes = new LinkedHashMap<>();
    private final List<URI> brokers = new ArrayList<>();
    /** Unlike a pid, a handle never refers to a later process. */
    private final Map<String, ProcessHandle> handlesByName = new HashMap<>();

    private ManagedCluster(Path directory, List<String> commandPrefix) {
        this.directory = directory.toAbsolutePath();
        this.commandPrefix = List.copyOf(commandPrefix);
    }

    /**
     * Returns once the cluster serves.
     *
     * @param launcher the path of {@code bin/tidemark}
     * @param arguments further arguments of {@code cluster up}, such as {@code --partitions=200}
     * @param commandPrefix a command that execs each process, such as {@code taskset -c 0-5}; may be empty
     */
    public static ManagedCluster start(
            Path launcher, Path directory, List<String> arguments, List<String> commandPrefix) throws IOException {
        ManagedCluster cluster = new ManagedCluster(directory, commandPrefix);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        try {
            cluster.startLauncher(launcher, arguments);
            return cluster;
        } catch (IOException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    private void startLauncher(Path launcher, List<String> arguments) throws IOException {
        Files.createDirectories(directory.resolve("logs"));
        Files.deleteIfExists(getDescriptorFile());
        List<String> command = new ArrayList<>(
                List.of(launcher.toString(), "cluster", "up", "--port=0", "--data-directory=" + directory));
        command.addAll(arguments);
        Process process = startProcess("launcher", command);
        waitUntil("cluster.json", STARTUP_TIMEOUT, () -> Files.exists(getDescriptorFile()) || !process.isAlive());
        if (!process.isAlive()) {
            throw new IOException("cluster up failed: " + Files.readString(getLogFile("launcher")));
        }
        Descriptor descriptor = Json.MAPPER.readValue(getDescriptorFile(), Descriptor.class);
        synchronized (this) {
            brokers.addAll(descriptor.brokers());
            descriptor.nodes().forEach(this::registerNode);
        }
    }

    /** Polls {@code condition}, and throws {@link IllegalStateException} if it is still false after {@code timeout}. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("timed out after " + timeout.toSeconds() + " s: " + description);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns {@code cluster.json}, which this class rewrites whenever it starts a node. */
    public Path getDescriptorFile() {
        return directory.resolve("cluster.json");
    }

    public synchronized List<URI> getBrokers() {
        return List.copyOf(brokers);
    }

    public synchronized List<ClusterNode> listNodes() {
        return List.copyOf(nodes.values());
    }

    public List<String> listNodeNames(String role) {
        return listNodes().stream()
                .filter(node -> node.roles().contains(role))
                .map(ClusterNode::name)
                .toList();
    }

    public synchronized ClusterNode getNode(String name) {
        return Objects.requireNonNull(nodes.get(name), () -> "no node is named " + name);
    }

    public boolean isAlive(String name) {
        return findRunningProcess(name).isPresent();
    }

    private synchronized Optional<ProcessHandle> findRunningProcess(String name) {
        return Optional.ofNullable(handlesByName.get(getNode(name).name())).filter(ProcessHandle::isAlive);
    }

    private synchronized void registerNode(ClusterNode node) {
        nodes.put(node.name(), node);
        ProcessHandle.of(node.pid()).ifPresent(handle -> handlesByName.put(node.name(), handle));
    }

    /** Sends SIGKILL and waits for the process to end. */
    public void killNode(String name) {
        findRunningProcess(name).ifPresent(ProcessHandle::destroyForcibly);
        waitUntil("the exit of " + name, EXIT_TIMEOUT, () -> !isAlive(name));
    }

    /** Sends SIGTERM and waits for the process to end. */
    public void stopNode(String name) {
        findRunningProcess(name).ifPresent(ProcessHandle::destroy);
        waitUntil("the exit of " + name, EXIT_TIMEOUT, () -> !isAlive(name));
    }

    public void pauseNodes(List<String> names) {
        sendSignal("STOP", names);
    }

    public void resumeNodes(List<String> names) {
        sendSignal("CONT", names);
    }

    /** Kills the node if it runs, and starts it again without waiting until it serves. */
    public void restartNode(String name) {
        killNode(name);
        ClusterNode node = getNode(name);
        startNode(name, node.roles(), node.command(), node.dataDirectory());
    }

    /** As {@link #restartNode}, with the node confined to {@code cpus} and its thread pools sized for them. */
    public void restartNodeOnCpus(String name, String cpus) {
        killNode(name);
        ClusterNode node = getNode(name);
        List<String> command = new ArrayList<>(List.of("taskset", "-c", cpus));
        command.addAll(node.command());
        command.removeIf(
                argument -> argument.startsWith("-XX:ActiveProcessorCount=") || argument.equals("--shared-cores"));
        startNode(name, node.roles(), command, node.dataDirectory());
    }

    /** Starts another reader, indexer or broker with the options of the first one, and returns its name. */
    public synchronized String addNode(String role) {
        ClusterNode template = getNode(role + "-0");
        String name = role + "-" + listNodeNames(role).size();
        String dataDirectory =
                Path.of(template.dataDirectory()).resolveSibling(name).toString();
        List<String> command = new ArrayList<>(template.command());
        setOption(command, "--name=", name);
        setOption(command, "--data-directory=", dataDirectory);
        setOption(command, "--rpc-port=", Integer.toString(findFreePort()));
        if (role.equals("broker")) {
            int port = findFreePort();
            setOption(command, "--port=", Integer.toString(port));
            brokers.add(URI.create("http://127.0.0.1:" + port));
        }
        startNode(name, template.roles(), command, dataDirectory);
        return name;
    }

    private static void setOption(List<String> command, String prefix, String value) {
        command.replaceAll(argument -> argument.startsWith(prefix) ? prefix + value : argument);
    }

    private int findFreePort() {
        for (int attempt = FIRST_PORT; attempt < END_PORT; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
            boolean isAssigned = listNodes().stream()
                    .flatMap(node -> node.command().stream())
                    .anyMatch(argument -> argument.endsWith("port=" + port));
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                if (!isAssigned) {
                    return socket.getLocalPort();
                }
            } catch (IOException _) {
                // The port is in use.
            }
        }
        throw new IllegalStateException("no loopback port from " + FIRST_PORT + " to " + END_PORT + " is free");
    }

    private synchronized void startNode(String name, List<String> roles, List<String> command, String dataDirectory) {
        registerNode(new ClusterNode(name, roles, startProcess(name, command).pid(), command, dataDirectory));
        Json.MAPPER.writeValue(getDescriptorFile(), new Descriptor(brokers, listNodes()));
    }

    private synchronized Process startProcess(String name, List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(commandPrefix.stream(), command.stream()).toList())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()));
        // These options size the benchmark's own JVM; every node would inherit them.
        builder.environment().remove("TIDEMARK_JAVA_OPTS");
        try {
            processes.add(builder.start());
            return processes.getLast();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path getLogFile(String name) {
        return directory.resolve("logs").resolve(name + ".log");
    }

    private void sendSignal(String signal, List<String> names) {
        Signals.sendSignal(
                signal, names.stream().map(name -> getNode(name).pid()).toList());
    }

    @Override
    public synchronized void close() {
        ChildProcesses.killProcesses(processes);
        processes.clear();
    }
}
