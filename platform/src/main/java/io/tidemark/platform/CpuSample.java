package io.tidemark.platform;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The cumulative clock ticks of the CPUs that this process may run on, or of a CPU quota.
 *
 * @param processTicks the part of {@code totalTicks} that this process has used
 */
public record CpuSample(double cpuCount, long totalTicks, long idleTicks, long processTicks) {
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

    private static final long MICROS_PER_TICK = 10_000;

    /** Samples the allowed CPUs, and then each quota that applies. Returns none on a system without Linux's {@code /proc}. */
    public static List<CpuSample> readSamples() {
        try {
            CpuSample machine =
                    parseSample(readProcFile("self/status"), readProcFile("stat"), readProcFile("self/stat"));
            List<CpuQuota> quotas = CpuQuota.readQuotas(Path.of("/sys/fs/cgroup"), readProcFile("self/cgroup"));
            return Stream.concat(Stream.of(machine), quotas.stream().map(machine::applyQuota))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    /** Returns the sample of a machine that has only the quota's CPU time, and runs only its group's processes. */
    CpuSample applyQuota(CpuQuota quota) {
        long quotaTicks = Math.round(totalTicks * quota.cpuCount() / cpuCount);
        return new CpuSample(
                quota.cpuCount(), quotaTicks, quotaTicks - quota.usageMicros() / MICROS_PER_TICK, processTicks);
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
