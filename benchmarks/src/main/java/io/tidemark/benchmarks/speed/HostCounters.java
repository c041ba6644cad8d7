package io.tidemark.benchmarks.speed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Linux's CPU counters at one moment, in ticks of 10 ms.
 *
 * @param stealTicks the time for which the hypervisor did not run a CPU that had work
 */
record HostCounters(long busyTicks, long stealTicks, Map<Path, Long> compilerTicksByThread) {
    private static final double TICKS_PER_SECOND = 100;
    private static final int STEAL_COLUMN = 8;

    static HostCounters readCounters(List<String> cpus, List<Long> pids) {
        long busyTicks = 0;
        long stealTicks = 0;
        for (String line : readLines("/proc/stat")) {
            String[] columns = line.split(" +", -1);
            if (line.startsWith("cpu") && cpus.contains(columns[0].substring("cpu".length()))) {
                // The columns user, nice, system, irq and softirq.
                busyTicks += sumColumns(columns, 1, 2, 3, 6, 7);
                stealTicks += sumColumns(columns, STEAL_COLUMN);
            }
        }
        Map<Path, Long> compilerTicks = new HashMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
                threads.forEach(thread -> addCompilerTicks(thread, compilerTicks));
            } catch (IOException e) {
                throw new UncheckedIOException("the node with pid " + pid + " has exited", e);
            }
        }
        return new HostCounters(busyTicks, stealTicks, compilerTicks);
    }

    private static void addCompilerTicks(Path thread, Map<Path, Long> ticksByThread) {
        try {
            String stat = Files.readString(thread.resolve("stat"));
            if (stat.contains("CompilerThre")) {
                // The columns utime and stime, counted from the end of the thread's name.
                ticksByThread.put(
                        thread, sumColumns(stat.substring(stat.lastIndexOf(')')).split(" ", -1), 12, 13));
            }
        } catch (IOException _) {
            // The thread has exited.
        }
    }

    /** Returns the model's name and numbers, and whether it has AVX-512 VBMI, on which the vector lane's cost depends. */
    static String describeCpu() {
        Map<String, String> fields = new HashMap<>();
        for (String line : readLines("/proc/cpuinfo")) {
            String[] parts = line.split("\\s*:\\s*", 2);
            fields.putIfAbsent(parts[0], parts[parts.length - 1]);
        }
        return "%s (family %s, model %s, %s)"
                .formatted(
                        fields.getOrDefault("model name", System.getProperty("os.arch")),
                        fields.getOrDefault("cpu family", "unknown"),
                        fields.getOrDefault("model", "unknown"),
                        fields.getOrDefault("flags", "").contains("avx512vbmi") ? "VBMI" : "no VBMI");
    }

    /** Returns the stolen share of the time since {@code start} in which the CPUs had work. */
    double computeStealPercent(HostCounters start) {
        long stolenTicks = stealTicks - start.stealTicks;
        return 100.0 * stolenTicks / Math.max(1, stolenTicks + busyTicks - start.busyTicks);
    }

    /** Returns a lower bound, because a JVM ends its idle compiler threads. */
    double computeCompilerSeconds(HostCounters start) {
        return compilerTicksByThread.entrySet().stream()
                        .mapToLong(entry ->
                                entry.getValue() - start.compilerTicksByThread.getOrDefault(entry.getKey(), 0L))
                        .sum()
                / TICKS_PER_SECOND;
    }

    private static long sumColumns(String[] columns, int... indexes) {
        return IntStream.of(indexes)
                .mapToLong(index -> Long.parseLong(columns[index]))
                .sum();
    }

    private static List<String> readLines(String file) {
        try {
            return Files.readAllLines(Path.of(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
