package io.tidemark.platform;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** The cores that this process may run on, and the time that all processes have used on them. */
record CpuUsage(int coreCount, long busyNanos) {
    private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";
    private static final String CORE_PREFIX = "cpu";
    /** The columns user, nice, system, irq and softirq. */
    private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);

    private static final long TICK_NANOS = 10_000_000;

    /** Returns no usage on a system without Linux's {@code /proc}. */
    static CpuUsage readUsage() {
        try {
            return parseUsage(
                    Files.readAllLines(Path.of("/proc/self/status")), Files.readAllLines(Path.of("/proc/stat")));
        } catch (IOException _) {
            return new CpuUsage(0, 0);
        }
    }

    static CpuUsage parseUsage(List<String> statusLines, List<String> statLines) {
        BitSet cores = new BitSet();
        statusLines.stream()
                .filter(line -> line.startsWith(AFFINITY_PREFIX))
                .flatMap(line -> Splitter.on(',').trimResults().splitToStream(line.substring(AFFINITY_PREFIX.length())))
                .map(Splitter.on('-')::splitToList)
                .forEach(range -> cores.set(Integer.parseInt(range.getFirst()), Integer.parseInt(range.getLast()) + 1));
        long tickCount = statLines.stream()
                .map(Splitter.on(' ')::splitToList)
                .filter(columns -> columns.getFirst().matches(CORE_PREFIX + "\\d+")
                        && cores.get(Integer.parseInt(columns.getFirst().substring(CORE_PREFIX.length()))))
                .flatMap(columns -> BUSY_COLUMNS.stream().map(columns::get))
                .mapToLong(Long::parseLong)
                .sum();
        return new CpuUsage(cores.cardinality(), tickCount * TICK_NANOS);
    }
}
