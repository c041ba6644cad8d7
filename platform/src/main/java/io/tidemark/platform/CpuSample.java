package io.tidemark.platform;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The cumulative clock ticks of the CPUs that this process may run on.
 *
 * @param processTicks the part of {@code totalTicks} that this process has used
 */
public record CpuSample(int cpuCount, long totalTicks, long idleTicks, long processTicks) {
    private static final Pattern CPU_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");
    private static final Pattern CPU_NAME = Pattern.compile("cpu\\d+");
    private static final Splitter FIELD_SPLITTER = Splitter.on(' ').omitEmptyStrings();

    // Indexes in a line of /proc/stat. The later fields are stolen time, and parts of the user time.
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;
    private static final int SOFT_IRQ_FIELD = 7;

    // Indexes in /proc/self/stat, after the command's name.
    private static final int USER_TIME_FIELD = 11;
    private static final int SYSTEM_TIME_FIELD = 12;

    /** Returns no sample on a system without Linux's {@code /proc}. */
    public static Optional<CpuSample> readSample() {
        try {
            return Optional.of(
                    parseSample(readProcFile("self/status"), readProcFile("stat"), readProcFile("self/stat")));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static String readProcFile(String name) throws IOException {
        return Files.readString(Path.of("/proc", name), StandardCharsets.ISO_8859_1);
    }

    static CpuSample parseSample(String processStatus, String systemStat, String processStat) {
        BitSet allowedCpus = new BitSet();
        processStatus
                .lines()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> CPU_RANGE.matcher(line).results())
                .forEach(range -> allowedCpus.set(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)) + 1));
        int cpuCount = 0;
        long totalTicks = 0;
        long idleTicks = 0;
        for (String line :
                systemStat.lines().filter(line -> line.startsWith("cpu")).toList()) {
            List<String> fields = FIELD_SPLITTER.splitToList(line);
            String name = fields.getFirst();
            if (CPU_NAME.matcher(name).matches() && allowedCpus.get(Integer.parseInt(name.substring("cpu".length())))) {
                cpuCount++;
                totalTicks += sumFields(fields, 1, SOFT_IRQ_FIELD);
                idleTicks += sumFields(fields, IDLE_FIELD, IO_WAIT_FIELD);
            }
        }
        List<String> processFields =
                FIELD_SPLITTER.splitToList(processStat.substring(processStat.lastIndexOf(')') + 1));
        return new CpuSample(
                cpuCount, totalTicks, idleTicks, sumFields(processFields, USER_TIME_FIELD, SYSTEM_TIME_FIELD));
    }

    private static long sumFields(List<String> fields, int firstIndex, int lastIndex) {
        return fields.subList(firstIndex, lastIndex + 1).stream()
                .mapToLong(Long::parseLong)
                .sum();
    }

    /** Returns the mean number of idle CPUs since {@code earlier}. */
    public double computeIdleCpuCount(CpuSample earlier) {
        return convertToCpuCount(idleTicks - earlier.idleTicks, earlier);
    }

    /** Returns the mean number of CPUs that other processes have used since {@code earlier}. */
    public double computeOtherProcessCpuCount(CpuSample earlier) {
        return cpuCount
                - convertToCpuCount(idleTicks - earlier.idleTicks + processTicks - earlier.processTicks, earlier);
    }

    private double convertToCpuCount(long ticks, CpuSample earlier) {
        return cpuCount * Math.clamp((double) ticks / Math.max(1, totalTicks - earlier.totalTicks), 0, 1);
    }
}
