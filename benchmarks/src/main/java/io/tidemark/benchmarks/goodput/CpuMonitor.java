package io.tidemark.benchmarks.goodput;

import io.tidemark.client.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the CPU time of this process and of a local cluster's processes, by role. */
public final class CpuMonitor {

    private record ClusterFile(List<Node> nodes) {}

    private record Node(List<String> roles, long pid) {}

    private final Map<Long, String> rolesByPid = new HashMap<>();

    /** @param clusterFile the {@code cluster.json} that {@code cluster up} wrote, or null for this process alone */
    public CpuMonitor(@Nullable Path clusterFile) {
        rolesByPid.put(ProcessHandle.current().pid(), "replayer");
        if (clusterFile != null) {
            Json.MAPPER
                    .readValue(clusterFile, ClusterFile.class)
                    .nodes()
                    .forEach(node -> rolesByPid.put(node.pid(), String.join("+", node.roles())));
        }
    }

    /** Returns the CPU time of each process that is alive. */
    public Map<Long, Duration> readCpuTimes() {
        Map<Long, Duration> times = new HashMap<>();
        for (long pid : rolesByPid.keySet()) {
            ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(time -> times.put(pid, time));
        }
        return times;
    }

    /** Returns the CPU seconds of each role since {@code startTimes} were read. */
    public Map<String, Double> computeSecondsByRole(Map<Long, Duration> startTimes) {
        Map<String, Long> millisByRole = new TreeMap<>();
        readCpuTimes()
                .forEach((pid, time) -> millisByRole.merge(
                        Objects.requireNonNull(rolesByPid.get(pid)),
                        time.minus(startTimes.getOrDefault(pid, time)).toMillis(),
                        Long::sum));
        Map<String, Double> secondsByRole = new TreeMap<>();
        millisByRole.forEach((role, millis) -> secondsByRole.put(role, millis / 1000.0));
        return secondsByRole;
    }
}
