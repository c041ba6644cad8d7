package io.tidemark.benchmarks.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Divides the CPUs that this process may use between the cluster and the replayer. It needs Linux and {@code taskset}. */
public final class CpuAssignment {
    private static final Pattern CPU_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

    private CpuAssignment() {}

    /** Confines this process to the other CPUs, and returns the first {@code coreCount} in the syntax of {@code taskset}. */
    public static String reserveClusterCpus(int coreCount) throws IOException {
        List<String> cpus = listAllowedCpus();
        if (coreCount < 1 || coreCount >= cpus.size()) {
            throw new IllegalArgumentException("--cluster-cores is " + coreCount + ", but must be from 1 to "
                    + (cpus.size() - 1) + ", so that the replayer has one of the " + cpus.size() + " available CPUs");
        }
        String replayerCpus = String.join(",", cpus.subList(coreCount, cpus.size()));
        String pid = Long.toString(ProcessHandle.current().pid());
        Process taskset = new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", replayerCpus, pid)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (taskset.onExit().join().exitValue() != 0) {
            throw new IOException("taskset cannot confine the replayer to CPUs " + replayerCpus);
        }
        return String.join(",", cpus.subList(0, coreCount));
    }

    private static List<String> listAllowedCpus() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> CPU_RANGE.matcher(line).results())
                .flatMapToInt(range -> IntStream.rangeClosed(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(range.group(range.group(2) == null ? 1 : 2))))
                .mapToObj(Integer::toString)
                .toList();
    }
}
