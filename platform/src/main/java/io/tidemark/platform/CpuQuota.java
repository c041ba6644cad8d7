package io.tidemark.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The CPU limit of a control group (version 2), and the time that all of its processes have used. */
record CpuQuota(double cpuCount, long usageMicros) {
    private static final Pattern GROUP_PATH = Pattern.compile("^0::/(.*)", Pattern.MULTILINE);
    private static final Pattern QUOTA_AND_PERIOD = Pattern.compile("^(\\d+) (\\d+)");
    private static final Pattern USAGE = Pattern.compile("^usage_usec (\\d+)", Pattern.MULTILINE);

    /**
     * Returns the limits of a process's group and of its ancestors, such as a container's and its pod's.
     *
     * @param processGroups the content of {@code /proc/self/cgroup}
     */
    static List<CpuQuota> readQuotas(Path mountPoint, String processGroups) throws IOException {
        List<CpuQuota> quotas = new ArrayList<>();
        Matcher path = GROUP_PATH.matcher(processGroups);
        for (Path group = path.find() ? mountPoint.resolve(path.group(1)) : null;
                group != null && group.startsWith(mountPoint);
                group = group.getParent()) {
            // A group has this file only if its CPU controller is enabled.
            if (Files.exists(group.resolve("cpu.max"))) {
                Matcher limit = QUOTA_AND_PERIOD.matcher(Files.readString(group.resolve("cpu.max")));
                Matcher usage = USAGE.matcher(Files.readString(group.resolve("cpu.stat")));
                if (limit.find() && usage.find()) {
                    quotas.add(new CpuQuota(
                            Double.parseDouble(limit.group(1)) / Long.parseLong(limit.group(2)),
                            Long.parseLong(usage.group(1))));
                }
            }
        }
        return quotas;
    }
}
