package io.tidemark.reader.rpc;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The share of its cores that this process has recently used. Not thread-safe. */
final class CpuUsage {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    /** Coarse, because each change of the progress costs a message to every broker. */
    private static final int PERCENT_STEP = 10;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private long sampleNanos = System.nanoTime();
    private long sampledCpuNanos = system.getProcessCpuTime();
    private int percent;

    int samplePercent(long nowNanos) {
        long elapsedNanos = nowNanos - sampleNanos;
        if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
            long cpuNanos = system.getProcessCpuTime();
            percent = PERCENT_STEP
                    * Math.round(100f / PERCENT_STEP * (cpuNanos - sampledCpuNanos) / elapsedNanos / coreCount);
            sampleNanos = nowNanos;
            sampledCpuNanos = cpuNanos;
        }
        return percent;
    }
}
