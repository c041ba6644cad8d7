package io.tidemark.benchmarks.peer;

import io.tidemark.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A peer's processes, which end on close or when the JVM exits. Peers refuse to run as root, so root becomes nobody. */
final class ServerProcesses implements AutoCloseable {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path logFile;
    private final List<String> pinningPrefix;
    private final List<Process> servers = new CopyOnWriteArrayList<>();

    ServerProcesses(Path logFile, List<String> pinningPrefix) {
        this.logFile = logFile;
        this.pinningPrefix = List.copyOf(pinningPrefix);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Creates {@code directory} if needed, and lets the servers write to everything in it. */
    void grantDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        if (IS_ROOT) {
            runCommand(List.of("chown", "-R", "nobody", directory.toString()));
        }
    }

    void startServer(List<String> command, Map<String, String> environment, boolean isPinned) throws IOException {
        List<String> prefixed = new ArrayList<>(isPinned ? pinningPrefix : List.of());
        prefixed.addAll(dropPrivileges(command));
        ProcessBuilder builder = createBuilder(prefixed);
        builder.environment().putAll(environment);
        servers.add(builder.start());
    }

    static List<String> dropPrivileges(List<String> command) {
        Stream<String> prefix =
                IS_ROOT ? Stream.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups") : Stream.of();
        return Stream.concat(prefix, command.stream()).toList();
    }

    void runCommand(List<String> command) {
        try {
            Process process = createBuilder(command).start();
            if (awaitExit(process) != 0) {
                throw new IllegalStateException(command + " failed; see " + logFile);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int awaitExit(Process process) {
        return process.onExit()
                .orTimeout(COMMAND_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join()
                .exitValue();
    }

    private ProcessBuilder createBuilder(List<String> command) {
        return new ProcessBuilder(command)
                .directory(logFile.toFile().getAbsoluteFile().getParentFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    }

    void checkServersAlive() {
        if (!servers.stream().allMatch(Process::isAlive)) {
            throw new IllegalStateException("a server has exited; see " + logFile);
        }
    }

    List<Long> listPids() {
        return servers.stream()
                .flatMap(server -> Stream.concat(Stream.of(server.toHandle()), server.descendants()))
                .map(ProcessHandle::pid)
                .toList();
    }

    /** Writes the processes in the format of {@code cluster.json}, for the CPU monitor. */
    void writeDescriptor(Path file, String role) {
        List<Map<String, Object>> nodes = listPids().stream()
                .map(pid -> Map.<String, Object>of("roles", List.of(role), "pid", pid))
                .toList();
        Json.MAPPER.writeValue(file, Map.of("nodes", nodes));
    }

    /** A short-lived child may have exited since it was listed, so the status of {@code kill} is ignored. */
    void sendSignal(String signal) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\" || true", "sh"));
        listPids().forEach(pid -> command.add(pid.toString()));
        runCommand(command);
    }

    /** Sends SIGTERM and waits for a clean shutdown. */
    void stopServers() {
        servers.forEach(Process::destroy);
        servers.forEach(server -> {
            int _ = awaitExit(server);
        });
        servers.clear();
    }

    @Override
    public void close() {
        listPids().forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
        stopServers();
    }
}
